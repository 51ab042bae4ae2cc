package dev.tarn.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.DiskReport;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Region;
import dev.tarn.proto.Resends;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostOffsetsTest {
    private static final StreamRecord WRITE =
            StreamRecord.newBuilder().setDelete(true).build();
    private static final StreamRecord HEARTBEAT =
            StreamRecord.newBuilder().setHeartbeat(true).build();
    private static final ClusterState CUT_AT_TEN = ClusterState.newBuilder()
            .putDatasets(
                    "d",
                    Dataset.newBuilder()
                            .setId(1)
                            .setSpec(DatasetSpec.newBuilder().setPartitions(1))
                            .addVersions(Version.newBuilder().addCut(10).addMinPosition(10))
                            .build())
            .build();

    private final KafkaLayout layout = new KafkaLayout(LogNodes.cluster(Path.of("unused"), 12000, 3));
    private final TopicPartition stream = new TopicPartition(layout.name(Topic.stream(1)), 0);
    private ClusterState state = CUT_AT_TEN;
    private long nowMs = 100;
    private long provenMs = 100;
    private Disk disk;
    private NotedHeartbeats noted;
    private LostOffsets lost;

    @BeforeEach
    void start(@TempDir Path root) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(root, 12000, 3);
        NodeConfig node = cluster.nodes().getFirst();
        Files.createDirectories(Path.of(node.dir()));
        disk = Disk.open(cluster.id(), node, new KafkaFiles(cluster, node));
        noted = new NotedHeartbeats(layout, disk);
        lost = new LostOffsets(layout, () -> state, noted, () -> nowMs, (_, afterMs) -> provenMs > afterMs);
    }

    @Test
    void onlyHeartbeatsGoBelowACut() {
        assertThat(objection(9, WRITE)).isPresent();
        assertThat(objection(9, HEARTBEAT)).isEmpty();
        assertThat(objection(10, WRITE)).isEmpty();
    }

    @Test
    void aLeaderThatMayHaveBeenDeposedHasTheWriteTriedAgain() {
        assertThat(objection(9, WRITE)).containsInstanceOf(RetriableException.class);
        nowMs = 500;
        assertThat(objection(9, WRITE)).containsInstanceOf(RetriableException.class);
        provenMs = 400;
        assertThat(objection(9, WRITE)).containsInstanceOf(PolicyViolationException.class);
    }

    @Test
    void aWriterThatAsksIsToldOfALossThatItHasMissed() {
        StreamRecord knowsNone = HEARTBEAT.toBuilder().setLossesAccepted(0).build();
        StreamRecord knowsOne = HEARTBEAT.toBuilder().setLossesAccepted(1).build();
        assertThat(objection(10, knowsNone)).isEmpty();

        Dataset accepted =
                state.getDatasetsOrThrow("d").toBuilder().setLossesAccepted(1).build();
        state = state.toBuilder().putDatasets("d", accepted).build();
        assertThat(objection(10, WRITE, knowsNone)).containsInstanceOf(PolicyViolationException.class);
        assertThat(objection(10, WRITE, HEARTBEAT, knowsOne)).isEmpty();

        Region.Builder halted = Region.newBuilder().setTerm(1);
        halted.getProgressBuilder().addLostDatasets(1);
        state = state.toBuilder().putRegions("east", halted.build()).build();
        assertThat(objection(10, knowsOne)).isPresent();
        assertThat(objection(10, knowsOne.toBuilder().setAcceptsLoss(true).build()))
                .isEmpty();
    }

    @Test
    void alsoByANodeThatHasOnlyCopiedTheAcceptance(@TempDir Path own, @TempDir Path empty) throws IOException {
        StreamRecord knowsNone = HEARTBEAT.toBuilder().setLossesAccepted(0).build();
        StreamRecord knowsOne = HEARTBEAT.toBuilder().setLossesAccepted(1).build();
        start(own);
        noted.note(stream, batch(knowsOne));
        assertThat(objection(10, knowsNone)).isEmpty();

        noted.note(
                stream,
                batch(HEARTBEAT, knowsOne.toBuilder().setAcceptsLoss(true).build()));
        assertThat(objection(10, knowsNone)).containsInstanceOf(PolicyViolationException.class);

        start(own);
        state = ClusterState.getDefaultInstance();
        assertThat(objection(10, knowsNone)).as("after a restart").isPresent();
        assertThat(objection(10, WRITE, knowsOne)).isEmpty();

        DiskReport peer = disk.report("log1", 0).build();
        start(empty);
        noted.learn(peer);
        assertThat(objection(10, knowsNone)).as("on a new disk").isPresent();
    }

    @Test
    void aWriteUnderAFailedPushsSchemaIsNotSaved() {
        Dataset.Builder dataset =
                state.getDatasetsOrThrow("d").toBuilder().addSchemas("shown").addSchemas("failed");
        StreamRecord old = WRITE.toBuilder()
                .setSchemaFingerprint(KeyHash.of("failed".getBytes(UTF_8)))
                .build();
        StreamRecord sound = WRITE.toBuilder()
                .setSchemaFingerprint(KeyHash.of("shown".getBytes(UTF_8)))
                .build();
        state = state.toBuilder()
                .putDatasets("d", dataset.addUnshownSchemas(2).build())
                .build();
        assertThat(objection(10, sound, old)).containsInstanceOf(RetriableException.class);
        assertThat(objection(10, sound, WRITE, HEARTBEAT)).isEmpty();

        state = state.toBuilder()
                .putDatasets("d", dataset.clearUnshownSchemas().build())
                .build();
        assertThat(objection(10, old)).isEmpty();
    }

    /** S1605. */
    @Test
    void aNodeThatHasMissedARestoreTakesNoPlainWrite(@TempDir Path own, @TempDir Path empty) throws IOException {
        StreamRecord announcement = HEARTBEAT.toBuilder().setRestoreSteps(2).build();
        StreamRecord message =
                WRITE.toBuilder().addMarks(Mark.getDefaultInstance()).build();
        start(own);
        assertThat(objection(10, announcement)).containsInstanceOf(RetriableException.class);

        noted.note(stream, batch(announcement));
        start(own);
        assertThat(objection(10, WRITE)).as("after a restart").containsInstanceOf(RetriableException.class);
        assertThat(objection(10, message, HEARTBEAT)).isEmpty();
        DiskReport peer = disk.report("log1", 0).build();
        start(empty);
        noted.learn(peer);
        assertThat(objection(10, WRITE)).as("on a new disk").isPresent();

        Dataset.Builder dataset = state.getDatasetsOrThrow("d").toBuilder().setRestoreSteps(4);
        state = state.toBuilder()
                .putDatasets(
                        "d", dataset.setResends(Resends.getDefaultInstance()).build())
                .build();
        assertThat(objection(10, message, WRITE)).as("while the feeds catch up").isPresent();
        state = state.toBuilder()
                .putDatasets("d", dataset.clearResends().build())
                .build();
        assertThat(objection(10, WRITE, announcement)).isEmpty();
    }

    private Optional<ApiException> objection(long end, StreamRecord... records) {
        return lost.objection(stream, end, batch(records));
    }

    private static MemoryRecords batch(StreamRecord... records) {
        SimpleRecord[] batch = Stream.of(records)
                .map(record -> new SimpleRecord(record.toByteArray()))
                .toArray(SimpleRecord[]::new);
        return MemoryRecords.withRecords(Compression.NONE, batch);
    }
}
