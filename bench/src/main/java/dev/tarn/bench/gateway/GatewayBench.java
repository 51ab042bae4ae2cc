package dev.tarn.bench.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.RecordCorpus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** Times the same gets through the Java client, HTTP and the Redis protocol, one request at a time. */
public final class GatewayBench {
    private static final String REGION = Layout.REGIONS.getFirst();
    private static final int KEYS = 2000;
    private static final int SMALL_BYTES = 1024;
    private static final int LARGE_BYTES = 15 * 1024;
    private static final int MAX_DIMENSIONS = 256;

    /**
     * What one kind of request took.
     *
     * @param gatewayCpuMicros for each request
     */
    public record Timing(long p50Micros, long p99Micros, long gatewayCpuMicros) {}

    public record Row(String shape, Timing java, Timing http, Timing redis) {
        public static final String HEADING =
                "microseconds      Java: p50    p99 HTTP: p50    p99    CPU Redis: p50    p99    CPU";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-17s %9d %6d %9d %6d %6d %10d %6d %6d",
                    shape,
                    java.p50Micros(),
                    java.p99Micros(),
                    http.p50Micros(),
                    http.p99Micros(),
                    http.gatewayCpuMicros(),
                    redis.p50Micros(),
                    redis.p99Micros(),
                    redis.gatewayCpuMicros());
        }
    }

    private record Shape(boolean records, int valueBytes, int batchKeys) {
        String dataset() {
            return (records ? "records-" : "bytes-") + valueBytes;
        }

        String name() {
            return (records ? "records " : "bytes ") + batchKeys + "x" + valueBytes / 1024 + "KB";
        }
    }

    private interface Get {
        /** The bytes that came back. */
        long call(String dataset, List<String> keys) throws IOException;
    }

    private final LocalCluster cluster;
    private final List<LocalNode> gateway;
    private final SplittableRandom random = new SplittableRandom(1);

    public GatewayBench(LocalCluster cluster) {
        this.cluster = cluster;
        gateway = List.of(cluster.node(
                cluster.config().nodes(Role.GATEWAY, REGION).getFirst().name()));
    }

    /** Goes through all shapes twice, with so much time for each figure. The first pass only warms up. */
    public List<Row> run(Duration each, Consumer<String> progress) throws IOException {
        List<Shape> shapes = load();
        NodeConfig node = gateway.getFirst().config();
        List<Row> rows = new ArrayList<>();
        try (TarnClient client = TarnClient.connect(cluster.config(), REGION);
                Caller http = new Caller(node, node.port());
                Caller redis = new Caller(node, node.redisPort())) {
            for (String pass : List.of("Warming up", "Measuring")) {
                progress.accept(pass);
                rows.clear();
                for (Shape shape : shapes) {
                    Get java = (dataset, keys) -> javaGet(client, shape, keys);
                    rows.add(new Row(
                            shape.name(),
                            time(shape, java, each),
                            time(shape, http::httpGet, each),
                            time(shape, redis::redisGet, each)));
                }
            }
        }
        return rows;
    }

    private List<Shape> load() {
        List<Shape> shapes = new ArrayList<>();
        for (boolean records : List.of(false, true)) {
            for (int valueBytes : List.of(SMALL_BYTES, LARGE_BYTES)) {
                Shape one = new Shape(records, valueBytes, 1);
                fill(one);
                shapes.addAll(List.of(one, new Shape(records, valueBytes, 100)));
            }
        }
        return shapes;
    }

    private void fill(Shape shape) {
        int dimensions = Math.min(shape.valueBytes() / 2 / Float.BYTES, MAX_DIMENSIONS);
        RecordCorpus corpus = new RecordCorpus(shape.valueBytes(), dimensions, 1);
        try (TarnTarget target = new TarnTarget(cluster.config(), REGION, shape.dataset(), 0, List.of())) {
            if (shape.records()) {
                corpus.load(target, KEYS);
            } else {
                target.create(0);
                target.push(KEYS, number -> corpus.value(number, 1));
            }
        }
    }

    /** Records are decoded, as a caller would have them. */
    private static long javaGet(TarnClient client, Shape shape, List<String> keys) {
        List<?> values = shape.records()
                ? client.records(shape.dataset()).getAll(keys).values()
                : client.raw(shape.dataset())
                        .getAll(Lists.transform(keys, key -> key.getBytes(US_ASCII)))
                        .values();
        return values.stream().filter(Objects::nonNull).count() * shape.valueBytes();
    }

    private Timing time(Shape shape, Get get, Duration duration) throws IOException {
        Histogram micros = new Histogram(3);
        long cpuBefore = Cpu.nanosOf(gateway);
        for (long end = System.nanoTime() + duration.toNanos(); System.nanoTime() < end; ) {
            List<String> keys = random.longs(shape.batchKeys(), 0, KEYS)
                    .mapToObj(number -> new String(Corpus.key(number), US_ASCII))
                    .toList();
            long start = System.nanoTime();
            long bytes = get.call(shape.dataset(), keys);
            micros.recordValue((System.nanoTime() - start) / 1000);
            if (bytes < (long) shape.batchKeys() * shape.valueBytes()) {
                throw new TarnException(ErrorCode.CORRUPT, "An answer for " + shape.name() + " lacks values");
            }
        }
        long cpuMicros = (Cpu.nanosOf(gateway) - cpuBefore) / 1000 / micros.getTotalCount();
        return new Timing(micros.getValueAtPercentile(50), micros.getValueAtPercentile(99), cpuMicros);
    }
}
