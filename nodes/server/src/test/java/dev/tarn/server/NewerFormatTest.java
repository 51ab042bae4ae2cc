package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.batch.Crc;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.space.ServerDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server meets what a newer release wrote, as after a downgrade. */
class NewerFormatTest {
    private static final String KEY = Rig.keys(1).getFirst();
    private static final int FRAME_HEADER_BYTES = 32;
    private static final int BLOCK_HEADER_BYTES = 28;

    private Rig rig;
    private TestServer b;
    private Path dir;

    @BeforeEach
    void start(@TempDir Path parent) {
        rig = new Rig(parent, DatasetSpec.newBuilder());
        b = rig.server("b");
        dir = Path.of(b.node.dir());
        rig.pushVersion(101, List.of(Map.entry(KEY, "pushed".getBytes(UTF_8))), "a", "b", "c", "w");
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {".seg", "index"})
    void aStoreIsKeptAndNotServed(String name) throws IOException {
        b.stop();
        Path file = b.files(name).getFirst();
        byte[] newer = inFormatThree(Files.readAllBytes(file), FRAME_HEADER_BYTES);
        Files.write(file, newer);
        b.start();
        rig.loop.runFor(10_000);

        assertThat(file).hasBinaryContent(newer);
        assertThat(b.count("corrupt.replicas")).isZero();
        assertThat(b.replica().getServing()).isFalse();
    }

    @Test
    void aSavedStateStopsTheStart() throws IOException {
        b.stop();
        try (ServerDisk disk = ServerDisk.open(dir, rig.cluster.id(), "b")) {
            disk.save(ControlFold.EMPTY.toBuilder().setFormat(2).build());
        }
        assertStartRefused(dir.resolve("control-state.gz"));
    }

    @Test
    void aDirectoryStopsTheStart() throws IOException {
        b.stop();
        assertStartRefused(Files.writeString(dir.resolve("owner"), "format 2, and who knows what\n"));
    }

    @Test
    void aStreamRecordIsNotSkippedWhileTheControlStateMayLackItsFormat() {
        // This is all that a server sees of a newer control record: its state stops being current.
        rig.controllerUp = false;
        rig.loop.runFor(1_000);
        long offset =
                rig.append(Rig.record(KEY).setFormat(StreamRecords.FORMAT + 1).setPut(ByteString.EMPTY));
        rig.loop.runFor(10_000);
        assertThat(rig.replicas()).allSatisfy(server -> {
            assertThat(server.replica().getPosition()).isLessThanOrEqualTo(offset);
            assertThat(server.count("skipped.records")).isZero();
        });
    }

    @Test
    void aBlockFailsItsPushAndNothingElse() {
        BlockBuilder blocks = new BlockBuilder(102);
        blocks.add(KEY.getBytes(UTF_8), new byte[1]);
        Topic topic = Topic.batch(Rig.DATASET, 102);
        rig.await(rig.log.create(topic, 2));
        rig.await(rig.log.append(topic, 0, inFormatThree(blocks.finish(), BLOCK_HEADER_BYTES)));
        rig.change(dataset -> dataset.addPushes(Push.newBuilder()
                .setId(102)
                .setStage(Push.Stage.SEALED)
                .addAllCut(List.of(0L, 0L))
                .setManifest(Manifest.newBuilder()
                        .addAttempts(102)
                        .addPartitions(blocks.totals().toManifest(1))
                        .addPartitions(PartitionManifest.getDefaultInstance()))));

        rig.loop.runUntil(10_000, () -> b.report().getFailedPushesCount() == 1);
        assertThat(b.report().getFailedPushes(0).getFailure().getMessage()).contains("needs a newer release");
        assertThat(b.text(1, KEY)).isEqualTo("pushed");
    }

    private void assertStartRefused(Path file) throws IOException {
        byte[] before = Files.readAllBytes(file);
        assertThatThrownBy(b::start).hasMessageContaining("needs a newer release");
        assertThat(file).hasBinaryContent(before);
    }

    private static byte[] inFormatThree(byte[] bytes, int headerBytes) {
        LittleEndian.putInt(bytes, Integer.BYTES, 3);
        Crc.stamp(bytes, 0, headerBytes);
        return bytes;
    }
}
