package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Generation;
import org.junit.jupiter.api.Test;

class LastReleasesStateTest {
    /** W522. */
    @Test
    void anEmbeddedReaderCantTakeARestoredVersionWithoutRowsForLoaded() {
        Dataset.Builder restored = Dataset.newBuilder();
        restored.addVersionsBuilder().setPushId(7);
        restored.addPushesBuilder()
                .setId(7)
                .setRestoredDeltas(8)
                .getManifestBuilder()
                .addPartitionsBuilder();
        Dataset seen = OldPrograms.asSeenByLastRelease(ClusterState.newBuilder()
                        .putDatasets("d", restored.build())
                        .build())
                .getDatasetsOrThrow("d");

        var named = States.push(seen, seen.getVersions(0).getPushId()).orElseThrow();
        assertThat(named.getId()).isNotEqualTo(7);
        assertThat(named.getManifest().getPartitions(0).getEndOffset()).isPositive();
    }

    @Test
    void itRefusesWritesOnceALossIsAccepted() {
        Dataset lost = Dataset.newBuilder()
                .addGenerations(Generation.getDefaultInstance())
                .build();
        ClusterState state = ClusterState.newBuilder()
                .putDatasets("lost", lost)
                .putDatasets("whole", Dataset.getDefaultInstance())
                .build();
        ClusterState seen = OldPrograms.asSeenByLastRelease(state);

        assertThat(WriteRefusals.of(seen, "lost").orElseThrow()).hasMessageContaining("Upgrade");
        assertThat(WriteRefusals.of(seen, "whole")).isEmpty();
    }
}
