package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.layer.CheckpointRows;
import dev.tarn.server.replication.Replay.Change;
import dev.tarn.server.replication.Replay.Write;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowCursor;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.memory.Arenas;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two replicas take random writes of every kind from the log and from each other, through compaction, pushes,
 * checkpoints, trims, torn files and rebuilds. After each step they must read as the {@link Replay} does.
 */
class StreamModelTest {
    private static final String SCHEMA = """
            {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
              {"name": "t", "type": "long", "default": 0}, {"name": "n", "type": "long", "default": 0},
              {"name": "text", "type": "string", "default": ""},
              {"name": "recent", "type": {"type": "array", "items": "long"}, "default": []}]}""";
    private static final Map<String, Object> DEFAULTS = Map.of("t", 0L, "n", 0L, "text", "", "recent", List.of());
    private static final List<String> KEYS = List.of("a", "b", "c", "d");
    private static final long TICK_MS = Limits.ID_WINDOW_MS / 30;
    private static final Sizes SIZES = new Sizes(1024, 256, 256);

    @TempDir
    Path dir;

    private final List<Write> log = new ArrayList<>();
    private final List<LogRecord> records = new ArrayList<>();
    private final List<Version> versions = new ArrayList<>();
    private final List<Base> bases = new ArrayList<>();
    private final List<Replica> replicas = new ArrayList<>();
    private Random random;
    private Dataset dataset;
    private DatasetCodec codec;
    private Replay replay;
    private long nowMs = 100 * TICK_MS;
    private int trim;
    private int ids;
    private boolean stepping;
    /** By so much the append times are ahead of the true time, by which the {@link Replay} goes. */
    private long skippedMs;

    /** A checkpoint has the push that it is of. */
    private record Version(int id, Replay.Push push, Beneath beneath, long minPosition) {}

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 30));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void stepsOfTheLogsTimeChangeNoAnswer(int seed) {
        stepping = true;
        everyVersionReadsAsItsWritesReplayed(seed);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyVersionReadsAsItsWritesReplayed(int seed) {
        random = new Random(seed);
        replay = new Replay(log, random.nextInt(3) == 0, !stepping && random.nextInt(3) == 0 ? 12 * TICK_MS : 0);
        dataset = Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .addKeyColumns("id")
                        .setPartitions(1)
                        .setTtlMs(replay.ttlMs())
                        .setOrderBy(replay.ordered() ? Replay.ORDER : ""))
                .addSchemas(SCHEMA)
                .build();
        codec = DatasetCodec.of(dataset);
        versions.add(new Version(0, new Replay.Push(Map.of(), 0, Long.MIN_VALUE), Beneath.of(null, 0), 0));
        assertThat(Arenas.confined(this::run)).as("answers checked").isGreaterThan(200);
    }

    private int run() {
        Stream.of("one", "two").forEach(name -> replicas.add(new Replica(dir.resolve(name))));
        int checked = 0;
        for (int step = 0; step < 300; step++) {
            Replica replica = pick(replicas);
            int dice = random.nextInt(100);
            if (dice < 3) {
                push();
            } else if (dice < 8) {
                checkpoint(replica);
            } else if (dice < 12) {
                replica.crash(random.nextInt(4));
            } else {
                goOn(replica);
            }
            checked += replica.check();
        }
        replicas.forEach(Replica::close);
        bases.forEach(Base::close);
        return checked;
    }

    private void goOn(Replica replica) {
        switch (random.nextInt(4)) {
            case 0 -> IntStream.range(0, random.nextInt(12)).forEach(_ -> write());
            case 1 -> replica.readLog(random.nextInt(60));
            case 2 -> IntStream.range(0, random.nextInt(8)).forEach(_ -> replica.pull(pick(replicas)));
            default -> replica.compact();
        }
    }

    private void write() {
        nowMs += random.nextInt(3) * TICK_MS;
        if (stepping && random.nextInt(20) == 0) {
            long stepMs = random.nextInt(1, 60) * TICK_MS;
            skippedMs += stepMs;
            records.add(new LogRecord(log.size(), 1, nowMs + skippedMs, StreamMarks.step(stepMs)));
            log.add(new Write("", Change.HEARTBEAT, Map.of(), 1, null, "", nowMs));
        }
        Write write = !log.isEmpty() && random.nextInt(7) == 0
                ? log.get(Math.max(0, log.size() - 1 - random.nextInt(50))).againAt(nowMs)
                : newWrite();
        records.add(
                new LogRecord(log.size(), 1, nowMs + skippedMs, encode(write).toByteArray()));
        log.add(write);
    }

    private Write newWrite() {
        Change change =
                random.nextBoolean() ? pick(List.of(Change.values())) : pick(List.of(Change.SET, Change.APPEND));
        Map<String, Object> row = row();
        List<String> names = switch (change) {
            case HEARTBEAT, DELETE -> List.of("t");
            case PUT -> List.copyOf(DEFAULTS.keySet());
            case SET, SET_IF_PRESENT -> List.of("t", pick(List.of("n", "text", "text", "recent")));
            case ADD -> List.of("n");
            case APPEND -> List.of("recent");
        };
        row.keySet().retainAll(names);
        boolean timed = (change == Change.ADD || change == Change.APPEND) && random.nextBoolean();
        return new Write(
                change == Change.HEARTBEAT ? "" : pick(KEYS),
                change,
                row,
                1 + random.nextInt(random.nextBoolean() ? 5 : 40),
                timed ? nowMs - random.nextInt(20) * TICK_MS : null,
                random.nextBoolean() ? "id" + ids++ : "",
                nowMs);
    }

    private Map<String, Object> row() {
        return new HashMap<>(Map.of(
                "t",
                nowMs - random.nextInt(20) * TICK_MS,
                "n",
                random.nextLong(-100, 100),
                "text",
                log.size() + "x".repeat(random.nextInt(40) * (log.size() % 2 == 0 ? 1 : 9)),
                "recent",
                random.longs(random.nextInt(6), 0, 1L << 30).boxed().toList()));
    }

    private StreamRecord encode(Write write) {
        StreamRecord.Builder record = StreamRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(write.key()))
                .setId(write.id())
                .setSchemaFingerprint(KeyHash.of(SCHEMA.getBytes(UTF_8)));
        switch (write.change()) {
            case HEARTBEAT -> record = StreamRecords.HEARTBEAT.toBuilder();
            case PUT -> {
                byte[] row = codec.values().fromJava(write.fields());
                Optional<byte[]> packed = PackedValues.tryPack(row);
                record.setPut(ByteString.copyFrom(packed.orElse(row))).setPacked(packed.isPresent());
            }
            case DELETE -> record.setDelete(true).setOrder((long) write.fields().get("t"));
            case SET -> record.setSet(codec.updates().fromJava(write.fields()));
            case SET_IF_PRESENT ->
                record.setSet(codec.updates().fromJava(write.fields())).setIfPresent(true);
            case ADD -> record.setAdd(codec.updates().amounts(write.fields()));
            case APPEND ->
                record.setAppend(codec.updates().items(write.fields())).setKeepLast(write.keepLast());
        }
        if (write.change() == Change.HEARTBEAT) {
            record.getExpiryBuilder().setUntilMs(write.savedMs()).setRequired(true);
        } else if (log.size() % 2 == 0) {
            record.setExpiry(ExpiryLimit.getDefaultInstance());
        }
        if (write.eventMs() != null) {
            record.setEventMs(write.eventMs());
        }
        return record.setFormat(StreamRecords.formatOf(record)).build();
    }

    private void push() {
        int cut = someCut(log.size());
        Map<String, Map<String, Object>> rows = new HashMap<>();
        KEYS.stream().filter(_ -> random.nextInt(3) > 0).forEach(key -> rows.put(key, row()));
        long asOfMs = random.nextBoolean() && cut < log.size() ? log.get(cut).savedMs() : Long.MIN_VALUE;
        List<byte[][]> stored = new ArrayList<>();
        rows.forEach((key, row) ->
                stored.add(new byte[][] {key.getBytes(UTF_8), codec.values().fromJava(row)}));
        activate(new Replay.Push(rows, cut, asOfMs), new Beneath(base(stored), null, cut, asOfMs), cut);
    }

    /** The stream goes on while it is written. */
    private void checkpoint(Replica replica) {
        Version source = versions.getLast();
        if (!replica.serves(source)) {
            return;
        }
        int cut = someCut((int) replica.stream.state().position());
        long minPosition = replica.stream.state().position() + 1;
        long mark = random.nextLong();
        List<byte[][]> stored = new ArrayList<>();
        try (CheckpointRows rows = replica.writer.checkpoint(replica.layers(source), mark, cut, SIZES)) {
            while (rows.step((key, value) -> stored.add(new byte[][] {key, value}))) {
                if (random.nextInt(4) == 0) {
                    goOn(replica);
                }
            }
        }
        if (replica.serves(source)) {
            Beneath old = source.beneath();
            activate(
                    source.push(),
                    new Beneath(old.base(), new Checkpoint(base(stored), mark), cut, old.eventsFromMs()),
                    minPosition);
        }
    }

    private int someCut(int highest) {
        return random.nextInt((int) versions.getLast().beneath().cut(), highest + 1);
    }

    private void activate(Replay.Push push, Beneath beneath, long minPosition) {
        versions.add(new Version(bases.size(), push, beneath, minPosition));
        if (versions.size() > 2) {
            versions.removeFirst();
        }
        int oldestCut = (int) versions.getFirst().beneath().cut();
        long cutMs = oldestCut < log.size() ? log.get(oldestCut).savedMs() : nowMs;
        while (trim < oldestCut && log.get(trim).savedMs() < cutMs - Limits.ID_WINDOW_MS) {
            trim++;
        }
        replicas.forEach(Replica::followVersions);
    }

    private Base base(List<byte[][]> rows) {
        bases.add(BareReplica.sealedBase(dir.resolve("base-" + bases.size()), rows));
        return bases.getLast();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private String expected(Version version, String key, long position) {
        Map<String, Object> row = replay.read(version.push(), key, position);
        Map<String, Object> whole = new TreeMap<>(DEFAULTS);
        whole.putAll(row == null ? Map.of() : row);
        return row == null ? "absent" : whole.toString();
    }

    private String show(byte @Nullable [] value) {
        if (value == null) {
            return "absent";
        }
        GenericRecord row = codec.values().toRecord(value);
        Map<String, Object> whole = new TreeMap<>();
        DEFAULTS.keySet().forEach(name -> whole.put(name, row.get(name)));
        return whole.toString();
    }

    private final class Replica {
        private final Path home;
        private final Map<Version, DeltaStore> deltas = new LinkedHashMap<>();
        private StreamStore stream;
        private StreamWriter writer;

        Replica(Path home) {
            this.home = home;
            open();
        }

        private void open() {
            stream = StreamStore.open(home, SIZES.segment());
            writer = new StreamWriter(stream, () -> dataset, SIZES.liveChunk());
            followVersions();
        }

        void followVersions() {
            for (Version retired : List.copyOf(deltas.keySet())) {
                if (!versions.contains(retired)) {
                    writer.detach(deltas.get(retired));
                    deltas.remove(retired).store().delete();
                }
            }
            writer.trim(trim);
            versions.forEach(version -> deltas.computeIfAbsent(version, _ -> {
                DeltaStore store =
                        DeltaStore.open(home.resolve("deltas-" + version.id()), stream, version.beneath(), SIZES);
                BareReplica.attach(writer, store);
                return store;
            }));
        }

        void readLog(int count) {
            int from = (int) stream.state().position();
            List<LogRecord> some = records.subList(from, Math.min(records.size(), from + count));
            assertThat(writer.write(some, new RecordScreen(dataset, 0), true).skipped())
                    .isEmpty();
        }

        void pull(Replica source) {
            StreamChunk chunk = source.stream.readChunk(stream.state().position(), random.nextInt(2000));
            if (chunk != null) {
                writer.write(StreamChunk.parse(chunk.encoded()));
            }
        }

        void compact() {
            stream.compact();
            deltas.values().forEach(derived -> derived.store().compact());
        }

        /** With no file torn it is a restart, and with three a lost disk. */
        void crash(int tornFiles) {
            close();
            try (Stream<Path> walk = Files.walk(home)) {
                List<Path> files = walk.filter(Files::isRegularFile).sorted().toList();
                for (int i = 0; i < tornFiles && !files.isEmpty(); i++) {
                    try (RandomAccessFile file =
                            new RandomAccessFile(pick(files).toFile(), "rw")) {
                        file.setLength(random.nextLong(file.length() + 1));
                    }
                }
                if (tornFiles == 3) {
                    MoreFiles.deleteRecursively(home, RecursiveDeleteOption.ALLOW_INSECURE);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            open();
        }

        boolean serves(Version version) {
            return stream.state().complete() && stream.state().position() >= version.minPosition();
        }

        Layers layers(Version version) {
            return deltas.get(version).layers();
        }

        int check() {
            List<Version> served = versions.stream().filter(this::serves).toList();
            long position = stream.state().position();
            for (Version version : served) {
                RowReader reader = new RowReader(layers(version), codec, ColdPagePolicy.MAP);
                List<String> expected = Lists.transform(KEYS, key -> expected(version, key, position));
                assertThat(Lists.transform(
                                KEYS,
                                key -> show(reader.read(key.getBytes(UTF_8)).value())))
                        .as("%s at %d", version, position)
                        .isEqualTo(expected);
                assertThat(scan(version))
                        .as("a scan of %s at %d", version, position)
                        .isEqualTo(expected);
            }
            return served.size() * KEYS.size();
        }

        private List<String> scan(Version version) {
            Map<String, byte[]> rows = new HashMap<>();
            try (RowCursor cursor = writer.snapshot(layers(version))) {
                for (RowCursor.Row row = cursor.next(); row != null; row = cursor.next()) {
                    assertThat(rows.put(new String(row.key(), UTF_8), cursor.value(row)))
                            .isNull();
                }
            }
            assertThat(rows.keySet()).isSubsetOf(KEYS);
            return Lists.transform(KEYS, key -> show(rows.get(key)));
        }

        void close() {
            deltas.values().forEach(DeltaStore::close);
            deltas.clear();
            writer.close();
            stream.close();
        }
    }
}
