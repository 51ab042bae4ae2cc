package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.BaseReply;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.OffsetBlock;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.generic.GenericRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What earlier releases wrote must still be read whole. Each fixture's README says what it holds. */
class ReleasedFormatsTest {
    private static final Path FIXTURES = Path.of("src", "test", "resources");
    private static final int SEGMENT_BYTES = 1 << 20;
    private static final List<String> ROWS = List.of(
            "{\"name\": \"pushed\", \"size\": 1}",
            "{\"name\": \"streamed\", \"size\": 20}",
            "absent",
            "{\"name\": \"updated\", \"size\": 40}");

    @TempDir
    Path dir;

    @ParameterizedTest
    @CsvSource("format-1, 1843403b-8cf1-4536-a086-a8b3466582ae, east-server-2")
    void aServersDirectoryOpensWhole(String release, String cluster, String node) throws IOException {
        Path original = FIXTURES.resolve(release).resolve("server");
        Path copy = dir.resolve("server");
        List<Path> paths = copy(original, copy);

        try (ServerDisk disk = ServerDisk.open(copy, cluster, node)) {
            Dataset members = disk.savedState().getDatasetsOrThrow("members");
            ReplicaId id = new ReplicaId(members.getId(), 0);
            try (StreamStore stream = StreamStore.open(disk.streamDir(id), SEGMENT_BYTES);
                    Base base = Base.open(
                            disk.baseDir(id, States.currentVersion(members).getPushId()))) {
                assertThat(read(members, stream, base, GenericRecord::toString)).isEqualTo(ROWS);
            }
        }
        assertThat(paths)
                .as("all but the stream's segments, which are rewritten")
                .filteredOn(path -> Files.isRegularFile(original.resolve(path))
                        && !path.toString().endsWith(".seg"))
                .allSatisfy(path -> assertThat(copy.resolve(path)).hasSameBinaryContentAs(original.resolve(path)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            updated      | 1 10, 21 22, 30 0, 40 0
            expiring     | 1 10, 21 22, absent, 40 0
            checkpointed | absent, 2 2, 9 8, absent""")
    void composedEntriesAndUnfinishedRowsReadAsBeforeEvenAfterACrashInTheRewrite(String name, String rows)
            throws IOException {
        Dataset dataset = copyUpdates(name);
        Path home = dir.resolve("server/replicas/%016x-0".formatted(dataset.getId()));
        Path stream = home.resolve("stream");
        Files.write(Files.createDirectory(stream.resolve("upgrade.tmp")).resolve("draft.seg"), new byte[9]);
        Files.write(stream.resolve("0000000000000000005-1000000000002.seg"), new byte[9]);
        Path pushed = home.resolve(
                "base-%016x".formatted(States.currentVersion(dataset).getPushId()));
        for (int start = 0; start < 2; start++) {
            try (StreamStore store = StreamStore.open(stream, SEGMENT_BYTES);
                    Base base = Base.open(pushed)) {
                assertThat(read(dataset, store, base, row -> row.get("x") + " " + row.get("y")))
                        .containsExactly(rows.split(", "));
            }
        }
    }

    @Test
    void aStoreThatTookAnExpiryForADeleteIsKeptUntilItIsFetchedAgain() throws IOException {
        Path stream = dir.resolve("server/replicas/%016x-0/stream"
                .formatted(copyUpdates("expired").getId()));
        for (int start = 0; start < 2; start++) {
            try (StreamStore store = StreamStore.open(stream, SEGMENT_BYTES)) {
                assertThat(store.wasRewrittenInexactly()).isTrue();
                assertThat(store.readChunk(0, SEGMENT_BYTES).entries())
                        .as("the first set has expired")
                        .map(StreamEntry::kind)
                        .containsExactly(StreamEntry.Kind.DELETE, StreamEntry.Kind.UPDATE);
            }
        }
    }

    @Test
    void aCheckpointWithATotalForEachSchemaGoesOnWithTheStream() throws IOException {
        copy(FIXTURES.resolve("format-2/merged"), dir.resolve("server"));
        try (ServerDisk disk =
                ServerDisk.open(dir.resolve("server"), "944334d0-2809-4bd4-9742-fea439516d6c", "central-server-1")) {
            Dataset dataset = disk.savedState().getDatasetsOrThrow("merged");
            ReplicaId id = new ReplicaId(dataset.getId(), 0);
            Push push = States.push(dataset, 0xf1a44b671952ea91L).orElseThrow();
            DatasetCodec codec = DatasetCodec.of(dataset);
            try (StreamStore stream = StreamStore.open(disk.streamDir(id), SEGMENT_BYTES);
                    Base base = Base.open(disk.baseDir(id, push.getOver()));
                    Base rows = Base.open(disk.baseDir(id, push.getId()));
                    DeltaStore deltas = DeltaStore.open(
                            dir.resolve("deltas"),
                            stream,
                            new Beneath(base, new Checkpoint(rows, push.getId()), push.getCut(0), Long.MIN_VALUE),
                            Sizes.DEFAULT)) {
                BareReplica.attach(new StreamWriter(stream, () -> dataset, SEGMENT_BYTES), deltas);
                RowReader reader = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP);
                assertThat(Stream.of("pushed", "started")
                                .map(key -> codec.values()
                                        .toRecord(
                                                reader.read(key.getBytes(UTF_8)).value()))
                                .map(GenericRecord::toString))
                        .containsExactly(
                                "{\"n\": 8, \"x\": 2.0, \"credits\": 1, \"seen\": [0, 1, 2, 3, 4, 5, 6]}",
                                "{\"n\": 3, \"x\": 1.5, \"credits\": 100, \"seen\": [1, 2, 3, 4, 5, 6]}");
            }
        }
    }

    private Dataset copyUpdates(String dataset) throws IOException {
        copy(FIXTURES.resolve("format-1/updates"), dir.resolve("server"));
        try (ServerDisk disk =
                ServerDisk.open(dir.resolve("server"), "f78709e3-fb4f-404f-b19b-d35ffb93fadf", "east-server-1")) {
            return disk.savedState().getDatasetsOrThrow(dataset);
        }
    }

    private static List<Path> copy(Path original, Path copy) throws IOException {
        List<Path> paths;
        try (Stream<Path> walk = Files.walk(original)) {
            paths = walk.map(original::relativize).toList();
        }
        for (Path path : paths) {
            Files.copy(original.resolve(path), copy.resolve(path));
        }
        return paths;
    }

    @ParameterizedTest
    @ValueSource(strings = "format-1")
    void theLogsRebuildTheSameRows(String release) throws IOException {
        assertThat(rebuild(release, GenericRecord::toString)).isEqualTo(ROWS);
    }

    @Test
    void valuesOfMoreItemsThanANewOneMayHaveAreKept() throws IOException {
        assertThat(rebuild("format-1/blanks", row -> size(row.get("nulls")) + " " + size(row.get("empties"))))
                .containsExactly("300000 1", "400000 20000", "300000 300000", "absent");
    }

    private static int size(Object array) {
        return ((List<?>) array).size();
    }

    private List<String> rebuild(String release, Function<GenericRecord, String> show) throws IOException {
        ClusterState state = ControlFold.EMPTY;
        for (LogRecord record : records(release, "control")) {
            state = ControlFold.apply(state, record.offset(), ControlRecord.parseFrom(record.value()))
                    .state();
        }
        Dataset members = state.getDatasetsOrThrow("members");
        BaseReply.Builder blocks = BaseReply.newBuilder();
        for (LogRecord record : records(release, "batch")) {
            blocks.setTo(record.offset() + 1)
                    .addBlocks(OffsetBlock.newBuilder()
                            .setOffset(record.offset())
                            .setBlock(ByteString.copyFrom(record.value())));
        }

        try (StreamStore stream = StreamStore.open(dir.resolve("stream"), SEGMENT_BYTES);
                Base base = Base.open(dir.resolve("base"))) {
            base.append(0, blocks.build());
            base.seal(members.getPushes(0).getManifest(), 0);
            assertThat(new StreamWriter(stream, () -> members, SEGMENT_BYTES)
                            .write(records(release, "stream"), new RecordScreen(members, 0), true))
                    .extracting(StreamWriter.Written::obstacle, StreamWriter.Written::skipped)
                    .containsExactly(StreamWriter.Obstacle.NONE, List.of());
            return read(members, stream, base, show);
        }
    }

    private List<String> read(Dataset members, StreamStore stream, Base base, Function<GenericRecord, String> show) {
        DatasetCodec codec = DatasetCodec.of(members);
        Beneath beneath = Beneath.of(base, States.currentVersion(members).getCut(0));
        try (DeltaStore deltas = DeltaStore.open(dir.resolve("deltas"), stream, beneath, Sizes.DEFAULT)) {
            new StreamWriter(stream, () -> members, SEGMENT_BYTES).attach(deltas);
            RowReader reader = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP);
            return Stream.of("1", "2", "3", "4")
                    .map(key -> Optional.ofNullable(
                                    reader.read(key.getBytes(UTF_8)).value())
                            .map(value -> show.apply(codec.values().toRecord(value)))
                            .orElse("absent"))
                    .toList();
        }
    }

    private static List<LogRecord> records(String release, String log) throws IOException {
        return Files.readAllLines(FIXTURES.resolve(release).resolve(log + ".records")).stream()
                .map(Splitter.on(' ')::splitToList)
                .map(parts -> new LogRecord(
                        Long.parseLong(parts.get(0)),
                        Integer.parseInt(parts.get(1)),
                        Long.parseLong(parts.get(2)),
                        Base64.getDecoder().decode(parts.get(3))))
                .toList();
    }
}
