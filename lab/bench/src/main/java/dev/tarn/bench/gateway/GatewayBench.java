package dev.tarn.bench.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.Lists;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.RecordCorpus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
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
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Times the same calls through the Java client, HTTP and the Redis protocol, one request at a time. */
public final class GatewayBench {
    static final String FIELD = "tag";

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
                "microseconds             Java: p50    p99 HTTP: p50    p99    CPU Redis: p50    p99    CPU";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-24s %9d %6d %9d %6d %6d %10d %6d %6d",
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

    /** How a dataset is filled. */
    private enum Data {
        BYTES,
        RECORDS,
        /** Records, each with one field set since the push. */
        UPDATED,
        /** Records, compressed. */
        ZSTD
    }

    enum Call {
        GET,
        /** Gets the field {@link #FIELD} alone. */
        SELECT,
        /** Sets that field. */
        SET
    }

    private record Shape(Call call, Data data, int valueBytes, int batchKeys) {
        String dataset() {
            return data.name().toLowerCase(Locale.ROOT) + "-" + valueBytes;
        }

        String name() {
            return (call + " " + data).toLowerCase(Locale.ROOT) + " " + batchKeys + "x" + valueBytes / 1024 + "KB";
        }

        long leastBytes() {
            return (long) batchKeys * (call == Call.GET ? valueBytes : 1);
        }
    }

    private interface Client {
        /** The bytes that came back. */
        long send(Call call, String dataset, List<String> keys) throws IOException;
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
        List<Shape> shapes = shapes();
        NodeConfig node = gateway.getFirst().config();
        List<Row> rows = new ArrayList<>();
        try (TarnClient client = TarnClient.connect(cluster.config(), REGION);
                Caller http = new Caller(node, node.port());
                Caller redis = new Caller(node, node.redisPort())) {
            Set<String> filled = new HashSet<>();
            for (Shape shape : shapes) {
                if (filled.add(shape.dataset())) {
                    fill(client, shape);
                }
            }
            for (String pass : List.of("Warming up", "Measuring")) {
                progress.accept(pass);
                rows.clear();
                for (Shape shape : shapes) {
                    Client java = (_, _, keys) -> throughJava(client, shape, keys);
                    rows.add(new Row(
                            shape.name(),
                            time(shape, java, each),
                            time(shape, http::http, each),
                            time(shape, redis::redis, each)));
                }
            }
        }
        return rows;
    }

    private static List<Shape> shapes() {
        List<Shape> shapes = new ArrayList<>();
        for (Data data : List.of(Data.BYTES, Data.RECORDS)) {
            for (int valueBytes : List.of(SMALL_BYTES, LARGE_BYTES)) {
                shapes.add(new Shape(Call.GET, data, valueBytes, 1));
                shapes.add(new Shape(Call.GET, data, valueBytes, 100));
            }
        }
        shapes.add(new Shape(Call.SELECT, Data.RECORDS, LARGE_BYTES, 100));
        for (Data data : List.of(Data.UPDATED, Data.ZSTD)) {
            shapes.add(new Shape(Call.GET, data, LARGE_BYTES, 100));
            shapes.add(new Shape(Call.SELECT, data, LARGE_BYTES, 100));
        }
        shapes.add(new Shape(Call.SET, Data.UPDATED, LARGE_BYTES, 1));
        return shapes;
    }

    private void fill(TarnClient client, Shape shape) {
        int dimensions = Math.min(shape.valueBytes() / 2 / Float.BYTES, MAX_DIMENSIONS);
        RecordCorpus corpus = new RecordCorpus(shape.valueBytes(), dimensions, 1);
        try (TarnTarget target = new TarnTarget(cluster.config(), REGION, shape.dataset(), 0, List.of())) {
            if (shape.data() == Data.BYTES) {
                target.create(0);
                target.push(KEYS, number -> corpus.value(number, 1), false);
            } else {
                corpus.load(target, KEYS, shape.data() == Data.ZSTD);
            }
        }
        if (shape.data() == Data.UPDATED) {
            set(client.records(shape.dataset()), keys(LongStream.range(0, KEYS)));
        }
    }

    /** Records are decoded, as a caller would have them. */
    private static long throughJava(TarnClient client, Shape shape, List<String> keys) {
        RecordDataset records = client.records(shape.dataset());
        List<?> values = switch (shape.call()) {
            case GET ->
                shape.data() == Data.BYTES
                        ? client.raw(shape.dataset())
                                .getAll(Lists.transform(keys, key -> key.getBytes(US_ASCII)))
                                .values()
                        : records.getAll(keys).values();
            case SELECT -> records.select(FIELD).getAll(keys).values();
            case SET -> set(records, keys);
        };
        return values.stream().filter(Objects::nonNull).count() * shape.valueBytes();
    }

    private static List<RecordWrite> set(RecordDataset records, List<String> keys) {
        List<RecordWrite> writes = keys.stream()
                .map(key -> RecordWrite.set(key, Map.of(FIELD, 2L)))
                .toList();
        records.write(writes);
        return writes;
    }

    private static List<String> keys(LongStream numbers) {
        return numbers.mapToObj(number -> new String(Corpus.key(number), US_ASCII))
                .toList();
    }

    private Timing time(Shape shape, Client client, Duration duration) throws IOException {
        Histogram micros = new Histogram(3);
        long cpuBefore = Cpu.nanosOf(gateway);
        for (long end = System.nanoTime() + duration.toNanos(); System.nanoTime() < end; ) {
            List<String> keys = keys(random.longs(shape.batchKeys(), 0, KEYS));
            long start = System.nanoTime();
            long bytes = client.send(shape.call(), shape.dataset(), keys);
            micros.recordValue((System.nanoTime() - start) / 1000);
            if (bytes < shape.leastBytes()) {
                throw new TarnException(ErrorCode.CORRUPT, "An answer for " + shape.name() + " lacks values");
            }
        }
        long cpuMicros = (Cpu.nanosOf(gateway) - cpuBefore) / 1000 / micros.getTotalCount();
        return new Timing(micros.getValueAtPercentile(50), micros.getValueAtPercentile(99), cpuMicros);
    }
}
