package dev.tarn.bench;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.RecordDataset;
import dev.tarn.client.RecordWrite;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.client.WriteResult;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalCluster;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.apache.avro.generic.GenericRecord;

/** The stream's peak with each kind of write, and what a read costs afterwards, beside plain puts. */
public final class MergesBench {
    private static final String REGION = Layout.REGIONS.getFirst();
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "long"},
              {"name": "time", "type": "long", "default": 0}, {"name": "views", "type": "long", "default": 0},
              {"name": "recent", "type": {"type": "array", "items": "long"}, "default": []},
              {"name": "text", "type": "string", "default": ""}]}""";
    private static final String TEXT = "x".repeat(200);
    private static final int KEYS = 20_000;
    private static final int BATCH_WRITES = 1_000;
    private static final int BATCHES_IN_FLIGHT = 32;
    private static final int READ_KEYS = 100;
    private static final int READS_IN_FLIGHT = 8;
    private static final int KEEP_LAST = 20;
    private static final int HOT_KEYS = 10;
    private static final int WRITES_TO_HOT_KEY = 100_000;

    /**
     * The times are those of one region's servers together.
     *
     * @param writesPerSecond until the region shows them all
     * @param writeMicros for a write's three replicas
     * @param readMicros for a key, in batch-gets of 100 if there are so many
     * @param smallReadMicros for a key, in batch-gets of the same 10
     */
    public record Row(
            String writes, long writesPerSecond, double writeMicros, double readMicros, double smallReadMicros) {
        public static final String HEADING =
                "writes               a second  server us a write  server us a key read  of the same 10";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-18s %,10d %18.1f %21.2f %15.2f",
                    writes,
                    writesPerSecond,
                    writeMicros,
                    readMicros,
                    smallReadMicros);
        }
    }

    private enum Kind {
        PUT,
        PUT_WITH_ID,
        ORDERED_PUT,
        SET,
        ADD,
        ADD_WITH_ID,
        APPEND,
        /** So many to each of a few keys that a read would show it if its cost followed their number. */
        ADD_TO_HOT_KEYS;

        RecordWrite write(long key, long number) {
            return switch (this) {
                case PUT, ORDERED_PUT -> RecordWrite.put(key, Map.of("time", number, "views", number, "text", TEXT));
                case PUT_WITH_ID -> PUT.write(key, number).withId("event-" + number);
                case SET -> RecordWrite.set(key, Map.of("views", number));
                case ADD, ADD_TO_HOT_KEYS -> RecordWrite.add(key, Map.of("views", 1));
                case ADD_WITH_ID -> ADD.write(key, number).withId("event-" + number);
                case APPEND -> RecordWrite.append(key, Map.of("recent", List.of(number)), KEEP_LAST);
            };
        }
    }

    private final TarnClient client;
    private final List<LocalNode> servers;
    private final Duration each;
    private final SplittableRandom random = new SplittableRandom(1);

    private MergesBench(TarnClient client, List<LocalNode> servers, Duration each) {
        this.client = client;
        this.servers = servers;
        this.each = each;
    }

    /** Goes through all kinds twice. The first pass only warms up. */
    public static List<Row> run(LocalCluster cluster, Duration each, Consumer<String> progress) {
        TarnTarget.holdValues(false);
        List<LocalNode> servers = cluster.nodes(
                node -> node.role() == Role.SERVER && node.region().equals(REGION));
        List<Row> rows = new ArrayList<>();
        try (TarnClient client = TarnClient.connect(cluster.config(), REGION)) {
            for (String pass : List.of("Warming up", "Measuring")) {
                progress.accept(pass);
                rows.clear();
                for (Kind kind : Kind.values()) {
                    rows.add(new MergesBench(client, servers, each).measure(kind));
                }
            }
        }
        return rows;
    }

    private Row measure(Kind kind) {
        String name = kind.name().toLowerCase(Locale.ROOT);
        DatasetSpec.Builder spec =
                DatasetSpec.newBuilder().setName(name).addKeyColumns("id").setPartitions(6);
        await(client.admin()
                .createDataset(
                        spec.setOrderBy(kind == Kind.ORDERED_PUT ? "time" : "").build(), SCHEMA));
        int keys = kind == Kind.ADD_TO_HOT_KEYS ? HOT_KEYS : KEYS;
        write(name, Kind.PUT, KEYS, number -> number < KEYS);

        long cpuBefore = Cpu.nanosOf(servers);
        long start = System.nanoTime();
        long writes = write(
                name,
                kind,
                keys,
                number -> kind == Kind.ADD_TO_HOT_KEYS
                        ? number < (long) keys * WRITES_TO_HOT_KEY
                        : number < keys || System.nanoTime() - start < each.toNanos());
        long perSecond = Math.round(writes * 1e9 / (System.nanoTime() - start));
        double writeMicros = (Cpu.nanosOf(servers) - cpuBefore) / 1e3 / writes;
        RawDataset raw = client.raw(name);
        Row row = new Row(
                name.replace('_', ' '), perSecond, writeMicros, readMicros(raw, keys), readMicros(raw, HOT_KEYS));
        await(client.admin().deleteDataset(name));
        return row;
    }

    /** To the keys in turn, as fast as the log saves. Returns their number, once the region shows them all. */
    private long write(String name, Kind kind, int keys, LongPredicate more) {
        RecordDataset dataset = client.records(name);
        Session session = Session.implicit();
        Queue<CompletableFuture<WriteResult>> inFlight = new ArrayDeque<>();
        long count = 0;
        for (; more.test(count); count += BATCH_WRITES) {
            inFlight.add(dataset.writeAsync(
                    LongStream.range(count, count + BATCH_WRITES)
                            .mapToObj(number -> kind.write(number % keys, number))
                            .toList(),
                    session));
            if (inFlight.size() == BATCHES_IN_FLIGHT) {
                await(inFlight.remove()).requireSaved();
            }
        }
        inFlight.forEach(batch -> await(batch).requireSaved());
        ReadOptions patient = ReadOptions.in(session).withTimeout(Duration.ofMinutes(5));
        GenericRecord first = dataset.getAll(
                        LongStream.range(0, READ_KEYS).boxed().toList(), patient)
                .values()
                .getFirst();
        boolean adds = kind.name().startsWith("ADD");
        if (first == null || (adds && !first.get("views").equals(Math.ceilDiv(count, keys)))) {
            throw new TarnException(
                    ErrorCode.CORRUPT, "After " + count + " writes, the first key of " + name + " is " + first);
        }
        return count;
    }

    private double readMicros(RawDataset dataset, int keys) {
        int batch = Math.min(keys, READ_KEYS);
        Queue<CompletableFuture<?>> inFlight = new ArrayDeque<>();
        long read = 0;
        long cpuBefore = Cpu.nanosOf(servers);
        for (long end = System.nanoTime() + each.toNanos(); System.nanoTime() < end; read += batch) {
            long first = random.nextInt(keys - batch + 1);
            inFlight.add(dataset.getAllAsync(
                    LongStream.range(first, first + batch)
                            .mapToObj(key -> Long.toString(key).getBytes(StandardCharsets.UTF_8))
                            .toList(),
                    ReadOptions.DEFAULT));
            if (inFlight.size() == READS_IN_FLIGHT) {
                await(inFlight.remove());
            }
        }
        inFlight.forEach(TarnClient::await);
        return (Cpu.nanosOf(servers) - cpuBefore) / 1e3 / read;
    }
}
