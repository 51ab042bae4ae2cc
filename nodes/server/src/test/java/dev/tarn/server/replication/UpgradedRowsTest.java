package dev.tarn.server.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.LogRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.control.States;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.replica.ReplicaId;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.rows.RowReader;
import dev.tarn.server.space.ServerDisk;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.base.Base;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;
import dev.tarn.store.stream.StreamStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Rows that 0.1.0 stored must read after the upgrade as they did before. The fixtures' README says what they hold. */
class UpgradedRowsTest {
    private static final byte[] KEY = "1".getBytes(UTF_8);

    @TempDir
    Path dir;

    private ServerDisk disk;

    @BeforeEach
    void open() throws IOException {
        Path original = Path.of("src", "test", "resources", "format-1", "misread");
        Path copy = dir.resolve("server");
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, copy.resolve(original.relativize(path)));
            }
        }
        disk = ServerDisk.open(copy, "6e700ced-bcee-4f31-a87a-de4b7346163d", "east-server-1");
    }

    @AfterEach
    void close() {
        disk.close();
    }

    @Test
    void aValueThatHadExpiredStaysExpired() {
        Dataset flags = disk.savedState().getDatasetsOrThrow("flags");
        Version checkpoint = States.currentVersion(flags);

        try (Base base = Base.open(disk.baseDir(new ReplicaId(flags.getId(), 0), checkpoint.getPushId()))) {
            Push push = States.push(flags, checkpoint.getPushId()).orElseThrow();
            assertThat(read(flags, Beneath.of(push, 0, base, checkpoint.getCut(0)), List.of()))
                    .as("the expired key")
                    .isEqualTo("absent");
        }
    }

    @Test
    void anAdditionToARenamedFieldBuildsOnItsLastValue() {
        Dataset renamed = disk.savedState().getDatasetsOrThrow("renamed");
        StreamRecord.Builder add = StreamRecord.newBuilder()
                .setKey(ByteString.copyFrom(KEY))
                .setAdd(DatasetCodec.of(renamed).updates().amounts(Map.of("visits", 1)))
                .setSchemaFingerprint(KeyHash.of(renamed.getSchemas(1).getBytes(UTF_8)));

        String row = read(
                renamed,
                Beneath.of(null, 0),
                List.of(add.setFormat(StreamRecords.formatOf(add)).build()));

        assertThat(row).as("100 and 1").isEqualTo("{\"visits\": 101}");
    }

    private String read(Dataset dataset, Beneath beneath, List<StreamRecord> later) {
        try (StreamStore stream = StreamStore.open(disk.streamDir(new ReplicaId(dataset.getId(), 0)), 1 << 20);
                DeltaStore deltas = DeltaStore.open(dir.resolve("deltas"), stream, beneath, Sizes.DEFAULT)) {
            assertThat(stream.state().position()).as("the store's position").isPositive();
            StreamWriter writer = new StreamWriter(stream, () -> dataset, 1 << 20);
            writer.attach(deltas);
            for (StreamRecord record : later) {
                LogRecord logged = new LogRecord(stream.state().position(), 1, 1, record.toByteArray());
                assertThat(writer.write(List.of(logged), new RecordScreen(dataset, 0), true)
                                .skipped())
                        .isEmpty();
            }
            DatasetCodec codec = DatasetCodec.of(dataset);
            byte[] value = new RowReader(deltas.layers(), codec, ColdPagePolicy.MAP)
                    .read(KEY)
                    .value();
            return value == null ? "absent" : codec.values().toRecord(value).toString();
        }
    }
}
