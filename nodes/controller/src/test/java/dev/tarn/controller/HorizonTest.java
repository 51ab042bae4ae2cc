package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Horizon;
import dev.tarn.proto.Nothing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How the positions that tokens may leave out follow the replicas. */
class HorizonTest {
    private static final int PARTITIONS = 129;

    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void createDataset() {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(PARTITIONS))));
        cluster.run(command().setOpenStream(Nothing.getDefaultInstance()));
    }

    private void reach(long position) {
        cluster.servers.values().forEach(server -> server.standing = replica -> replica.setPosition(position));
    }

    private Horizon horizonAfter(long ms) {
        cluster.loop.runFor(ms);
        return cluster.dataset().getHorizon();
    }

    @Test
    void itTrailsTheReplicasAndNeverGoesBack() {
        reach(100);
        assertThat(horizonAfter(14_000).getPositionsList()).isEmpty();
        Horizon moved = horizonAfter(20_000);
        assertThat(moved.getPositionsList()).hasSize(PARTITIONS).containsOnly(100L);

        reach(40);
        assertThat(horizonAfter(35_000)).isEqualTo(moved);
    }

    @Test
    void itWaitsForAReplicaThatServesButNotForALostRegion() {
        reach(100);
        cluster.servers.get("central-s0").standing = replica -> replica.setPosition(7);
        assertThat(horizonAfter(35_000).getPositionsList()).containsOnly(7L, 100L);

        cluster.pauseRegion("central");
        assertThat(horizonAfter(25_000).getPositionsList()).containsOnly(100L);
    }

    @Test
    void itStartsOverAfterAnAcceptedLoss() {
        reach(100);
        Horizon before = horizonAfter(35_000);
        cluster.run(command().setAcceptLoss(Nothing.getDefaultInstance()));
        reach(60);
        Horizon after = horizonAfter(35_000);
        assertThat(after.getResetOffset()).isGreaterThan(before.getOffset());
        assertThat(after.getPositionsList()).containsOnly(60L);
    }
}
