package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET;
import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.Trouble;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.WriteRefusals;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What controllers make of servers that are short of room, have halted a replica, or share a name. */
class ShortagesTest {
    private final FakeCluster cluster = new FakeCluster();
    private final VirtualLoop loop = cluster.loop;

    @BeforeEach
    void createDataset() {
        long offset = cluster.run(command().setCreateDataset(CreateDataset.getDefaultInstance()));
        loop.runUntil(500, () -> States.served(cluster.state(), DATASET_ID, offset));
    }

    @Test
    void writesStopOnceADatasetHasOutgrownMostRegions() {
        report("east", replica -> replica.setOutgrown("disk"));
        assertThat(refusal()).isEmpty();
        report("west", replica -> replica.setOutgrown("memory"));
        assertThat(refusal()).get().asString().contains("disk and memory in east, west");
        assertThat(States.healthyRegions(cluster.state())).hasSize(3);
        report("west", replica -> replica);
        assertThat(refusal()).isEmpty();
    }

    @Test
    void writesThatOutrunCompactionAreRefusedWithThatCause() {
        report("east", replica -> replica.setOutgrown(WriteRefusals.COMPACTION));
        report("west", replica -> replica.setOutgrown(WriteRefusals.COMPACTION));
        assertThat(refusal()).get().asString().contains("compaction in east, west", "Write more slowly");
    }

    @Test
    void oneFullServerLosesItsReplicasAndItsRegionStaysHealthy() {
        report("east-s0", replica -> replica.setOutOfRoom(true).setOutgrown("disk"));
        assertThat(States.healthy(cluster.state(), "east")).isTrue();
        loop.runUntil(
                200_000,
                () -> cluster.lines("east").stream()
                        .noneMatch(line -> line.getReplicasList().contains("east-s0")));
        assertThat(cluster.lines("east")).allMatch(line -> line.getReplicasCount() == 3);
    }

    @Test
    void aPushOutlivesOneFullRegionButNotTwo() {
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(1)));
        report("east", replica -> replica.setOutOfRoom(true));
        assertThat(States.healthyRegions(cluster.state())).containsExactly("central", "west");
        assertThat(cluster.dataset().getPushes(0).getStage()).isEqualTo(Push.Stage.WRITING);

        report("west", replica -> replica.setOutOfRoom(true));
        assertThat(cluster.dataset().getPushes(0).getFailure().getMessage()).contains("east, west have no room");
    }

    @Test
    void aPushIsAbortedOnceOnePrefixTakesMoreDiskThanItLeaves() {
        DatasetSpec.Builder spec = DatasetSpec.newBuilder()
                .addAllKeyColumns(List.of("member", "item"))
                .setPlacingColumns(1);
        Command.Builder placed = Command.newBuilder().setDataset("placed").setDatasetId(78);
        cluster.run(placed.setCreateDataset(CreateDataset.newBuilder().setSpec(spec)));
        cluster.run(placed.setBeginPush(BeginPush.newBuilder().setPushId(1)));
        Supplier<Push> push = () -> cluster.state().getDatasetsOrThrow("placed").getPushes(0);
        long free = 1 << 30;

        report("", replica -> replica.putPushBytes(1, 2 * free));
        assertThat(push.get().getStage()).as("Large and even").isEqualTo(Push.Stage.WRITING);
        report("", replica -> replica.putPushBytes(1, replica.getPartition() == 5 ? free / 2 : 1));
        assertThat(push.get().getStage()).as("Uneven and small").isEqualTo(Push.Stage.WRITING);

        report("", replica -> replica.putPushBytes(1, replica.getPartition() == 5 ? 2 * free : 1));
        assertThat(push.get().getFailure().getMessage())
                .contains("One value of member has too many rows", "Partition 5 has reached 2048 MiB");
        assertThat(States.healthyRegions(cluster.state())).hasSize(3);
    }

    @Test
    void aReplicaThatHoldsWhatTheLogLostStopsWritesAndIsShown() {
        report("west-s1", replica -> replica.setHalted(true).setLogLost(true).setTrouble("Gone"));
        assertThat(refusal()).get().asString().contains("lost records that replicas in west hold");
        assertThat(cluster.controllers.get("west-c0").report().getTroublesList())
                .isNotEmpty()
                .allSatisfy(
                        trouble -> assertThat(List.of(trouble.getServer(), trouble.getDataset(), trouble.getCause()))
                                .containsExactly("west-s1", DATASET, "Gone"));
    }

    @Test
    void theFirstProcessKeepsANameUntilItFallsSilent() {
        Call second = Call.newBuilder()
                .setReport(ServerReport.newBuilder()
                        .setServer(Servers.named(cluster.state(), "east-s0"))
                        .setPosition(Lineage.position(cluster.state()))
                        .setProcessId(2))
                .build();
        assertThatThrownBy(() -> cluster.join(cluster.call("east-c0:1", second, 1_000)))
                .hasMessageContaining("Another server named east-s0");
        cluster.paused.add("east-s0");
        loop.runFor(1_500);
        assertThat(cluster.join(cluster.call("east-c0:1", second, 1_000)).hasDone())
                .isTrue();
    }

    @Test
    void manyTroublesOfOneDatasetHideNoOthers() {
        for (int id = 100; id < 103; id++) {
            cluster.run(command()
                    .setDataset("other" + id)
                    .setDatasetId(id)
                    .setCreateDataset(CreateDataset.newBuilder()
                            .setSpec(DatasetSpec.newBuilder().setPartitions(12))));
        }
        loop.runFor(3_000);
        report("west", replica -> replica.setTrouble("Stuck"));

        assertThat(cluster.controllers.get("west-c0").report().getTroublesList())
                .hasSizeLessThan(24)
                .extracting(Trouble::getDataset)
                .contains(DATASET, "other100", "other101", "other102");
    }

    private void report(String servers, UnaryOperator<ReplicaReport.Builder> standing) {
        cluster.servers.forEach((name, server) -> {
            if (name.startsWith(servers)) {
                server.standing = standing;
            }
        });
        loop.runFor(3_000);
    }

    private Optional<String> refusal() {
        return WriteRefusals.of(cluster.state(), DATASET).map(TarnException::getMessage);
    }
}
