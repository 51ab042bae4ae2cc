package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import org.junit.jupiter.api.Test;

class CheckpointerTest {
    @KnownBug(value = "H1941", failsWith = "a checkpoint long before its age")
    void anErasureThatHasBeenPurgedLeavesTheCheckpointAgeAlone() {
        Dataset.Builder dataset = Dataset.newBuilder()
                .setStreamed(true)
                .setSpec(DatasetSpec.newBuilder().setCheckpointMs(3_600_000).setPurgeMs(60_000))
                .addVersions(Version.newBuilder().setBaseHeartbeats(0));
        ClusterState aMinuteLater = ClusterState.newBuilder()
                .setHeartbeats(60_000 / States.HEARTBEAT_MS)
                .build();
        assertThat(Checkpointer.due(aMinuteLater, dataset.build())).isEmpty();

        dataset.getLedgerBuilder().setTopicId(1).setTrimmedThrough(1).setPurgedThrough(1);
        assertThat(Checkpointer.due(aMinuteLater, dataset.build()))
                .as("a checkpoint long before its age")
                .isEmpty();
    }

    @Test
    void otherRecordsOfTheControlLogDontAgeAVersion() {
        Dataset dataset = Dataset.newBuilder()
                .setStreamed(true)
                .setSpec(DatasetSpec.newBuilder().setCheckpointMs(100 * States.HEARTBEAT_MS))
                .addVersions(Version.newBuilder().setActivatedOffset(70).setActivatedHeartbeats(50))
                .build();
        ClusterState.Builder busy =
                ClusterState.newBuilder().setLogId(1).setRaisedFormat(3).setNextOffset(10_000);
        assertThat(Checkpointer.due(busy.setHeartbeats(149).build(), dataset)).isEmpty();
        assertThat(Checkpointer.due(busy.setHeartbeats(150).build(), dataset)).isPresent();
    }
}
