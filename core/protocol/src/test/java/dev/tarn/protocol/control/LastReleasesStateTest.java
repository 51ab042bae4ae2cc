package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Generation;
import org.junit.jupiter.api.Test;

class LastReleasesStateTest {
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
