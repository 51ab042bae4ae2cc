package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Region;
import dev.tarn.proto.StreamRecord;
import dev.tarn.proto.Version;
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
import org.junit.jupiter.api.Test;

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
    private final LostOffsets lost =
            new LostOffsets(layout, () -> state, () -> nowMs, (_, afterMs) -> provenMs > afterMs);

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

    private Optional<ApiException> objection(long end, StreamRecord... records) {
        SimpleRecord[] batch = Stream.of(records)
                .map(record -> new SimpleRecord(record.toByteArray()))
                .toArray(SimpleRecord[]::new);
        return lost.objection(stream, end, MemoryRecords.withRecords(Compression.NONE, batch));
    }
}
