package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Quota;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The control log loses its end, with the record that created a dataset, and an operator lets it go on. */
class ResumptionTest {
    private final FakeCluster cluster = new FakeCluster();
    private final List<String> controllers = List.copyOf(cluster.controllers.keySet());
    private long kept;
    private long quota;

    @BeforeEach
    void createDataset() {
        kept = cluster.state().getNextOffset();
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1))));
        cluster.loop.runFor(10_000);
        cluster.lastSeen = Lineage.position(cluster.state());
    }

    private void loseTheEnd() {
        cluster.log.truncate(Topic.CONTROL, 0, kept);
        cluster.loop.runFor(10_000);
        assertThat(cluster.controllers.values()).noneMatch(Controller::ready);
    }

    private void override(List<String> names) {
        Call call =
                Call.newBuilder().setOverrideGuard(Nothing.getDefaultInstance()).build();
        names.forEach(name -> cluster.call(name + ":1", call, 1_000));
        cluster.loop.runFor(20_000);
    }

    private void assertAllGoOn() {
        cluster.run(command().setSetQuota(Quota.newBuilder().setKeysPerSecond(++quota)));
        cluster.loop.runFor(10_000);
        assertThat(cluster.controllers.values()).allMatch(Controller::ready);
        assertThat(States.healthyRegions(cluster.state())).hasSize(3);
        assertThat(cluster.dataset().getQuota().getKeysPerSecond()).isEqualTo(quota);
        for (FakeCluster.FakeServer server : cluster.servers.values()) {
            assertThat(server.follower.logLost()).isEmpty();
            assertSame(server.follower.state());
        }
        cluster.controllers.values().forEach(controller -> assertSame(controller.state()));
    }

    private void assertSame(ClusterState state) {
        assertThat(state.getDatasetsOrThrow(DATASET)).isEqualTo(cluster.dataset());
        assertThat(state.getClaimsList()).isEqualTo(cluster.state().getClaimsList());
        assertThat(state.getResumedOffset()).isEqualTo(cluster.state().getResumedOffset());
    }

    @Test
    void allControllersAtOnceAgreeAndSoDoThoseThatStartLater() {
        for (int loss = 0; loss < 2; loss++) {
            loseTheEnd();
            override(controllers);
            assertAllGoOn();
            controllers.forEach(cluster::startController);
            cluster.loop.runFor(10_000);
            kept = cluster.state().getNextOffset();
            assertAllGoOn();
        }
    }

    @Test
    void controllersThatHaveRestartedTakeTheServersState() {
        loseTheEnd();
        controllers.forEach(cluster::startController);
        cluster.loop.runFor(10_000);
        override(List.of("west-c1"));
        assertAllGoOn();
    }

    @Test
    void aServerThatWasAddedLaterMayHoldTheOnlyCopyOfAChange() {
        List<String> listed = List.copyOf(cluster.servers.keySet());
        cluster.addServer("east-added", "east");
        cluster.loop.runFor(2_000);
        cluster.paused.addAll(listed);
        cluster.loop.runFor(1_000);
        cluster.run(command().setSetQuota(Quota.newBuilder().setKeysPerSecond(77)));
        cluster.loop.runFor(2_000);
        loseTheEnd();
        controllers.forEach(cluster::startController);
        cluster.paused.clear();
        cluster.loop.runFor(10_000);
        override(controllers);
        assertThat(cluster.dataset().getQuota().getKeysPerSecond()).isEqualTo(77);
        assertAllGoOn();
    }

    @Test
    void itWaitsForMostServers() {
        loseTheEnd();
        cluster.servers.keySet().stream()
                .filter(name -> !name.startsWith("east"))
                .forEach(cluster.paused::add);
        override(controllers);
        assertThat(cluster.controllers.values()).noneMatch(Controller::ready);
        cluster.paused.clear();
        cluster.loop.runFor(20_000);
        assertAllGoOn();
    }

    @Test
    void oneControllersDoubtDoesNotReplaceAStateThatIsLive() {
        cluster.lastSeen = cluster.lastSeen.toBuilder().setNextOffset(1_000_000).build();
        cluster.startController("west-c1");
        cluster.loop.runFor(5_000);
        override(controllers);
        assertThat(cluster.state().getResumedOffset()).isZero();
        assertThat(cluster.state().getNextOffset()).isLessThan(1_000);
    }

    /** They have no note of what they had read, and other records fill the lost offsets before any claim. */
    @Test
    void aLossThatNoControllerNoticesIsSeenByTheServersAndCanBeOverridden() {
        long read = cluster.state().getNextOffset();
        cluster.controllers.values().forEach(Controller::close);
        cluster.loop.runFor(1_000);
        cluster.log.truncate(Topic.CONTROL, 0, kept);
        for (long offset = kept; offset < read + 20; offset++) {
            cluster.join(cluster.admin.append(Topic.CONTROL, 0, ControlFold.NO_CHANGE.toByteArray()));
        }
        cluster.lastSeen = LogPosition.getDefaultInstance();
        controllers.forEach(cluster::startController);
        cluster.loop.runFor(20_000);
        assertThat(cluster.servers.values())
                .as("servers that see the loss")
                .allMatch(server -> server.follower.logLost().isPresent());
        override(controllers);
        assertAllGoOn();
    }
}
