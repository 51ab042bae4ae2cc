package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static dev.tarn.controller.FakeCluster.REGIONS;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.VirtualLoop;
import dev.tarn.proto.AbortCause;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Reply;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Server;
import dev.tarn.proto.SetDrained;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateFollower;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Times here are the virtual loop's, so they don't depend on the machine. */
class ControllerTest {
    private static final int PARTITIONS = 12;
    private static final Topic STREAM = Topic.stream(DATASET_ID);
    private static final String ID = "{'name':'id','type':'long'}";

    private final FakeCluster cluster = new FakeCluster();
    private final VirtualLoop loop = cluster.loop;

    @BeforeEach
    void createDataset() {
        long offset = cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().addKeyColumns("id"))));
        loop.runUntil(500, () -> States.served(cluster.state(), DATASET_ID, offset));
    }

    @Test
    void commandsThatRaceThroughAllControllersEachCountOnce() {
        long before = cluster.dataset().getRenewals();
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
            cluster.controllers
                    .keySet()
                    .forEach(name ->
                            replies.add(cluster.send(name, command().setRenewRevision(Nothing.getDefaultInstance()))));
        }
        cluster.loop.runUntil(2_000, () -> replies.stream().allMatch(CompletableFuture::isDone));
        replies.forEach(cluster::join);
        assertThat(cluster.dataset().getRenewals()).isEqualTo(before + 600);
    }

    @Test
    void swapsAndRollsBackPromptly() {
        assertThat(cluster.dataset().getSpec().getPartitions()).isEqualTo(PARTITIONS);
        push(1);
        awaitVersion(1, 500);
        push(2);
        awaitVersion(2, 500);
        cluster.run(command().setRollBackFrom(2));
        awaitVersion(3, 300);
        assertThat(States.currentVersion(cluster.dataset()).getPushId()).isEqualTo(1);
    }

    @Test
    void theActiveControllerCountsPartitionsAtRisk() {
        Controller east = cluster.controllers.get("east-c0");
        loop.runFor(5_000);
        assertThat(east.report().getEndangeredPartitions()).isZero();

        cluster.paused.addAll(List.of("east-s0", "east-s1", "east-s2"));
        loop.runFor(5_000);
        assertThat(east.report().getServersCount()).isOne();
        assertThat(east.report().getEndangeredPartitions()).isEqualTo(9);
        assertThat(east.report().getUnservedPartitions()).isEqualTo(3);
        assertThat(cluster.controllers.get("east-c1").report().getHistoryList()).isEmpty();
    }

    @Test
    void aReplicaThatNeverServesIsReplaced() {
        cluster.servers.get("east-s0").standing = replica -> replica.setServing(false);
        loop.runFor(100_000);
        assertThat(replicasOn("east-s0")).isEqualTo(9);
        loop.runUntil(40_000, () -> replicasOn("east-s0") == 0);
        assertThat(cluster.lines("east")).allMatch(line -> line.getReplicasCount() == 3);

        cluster.servers.get("east-s0").standing = replica -> replica;
        loop.runFor(500_000);
        assertThat(replicasOn("east-s0")).isZero();
        loop.runUntil(120_000, () -> replicasOn("east-s0") == 9);
    }

    @Test
    void aReplicaThatCopiesOrHasHaltedOrHasNoWellPeerStays() {
        cluster.servers.get("east-s0").standing =
                replica -> replica.setServing(false).setDiskBytes(loop.nowMs() * 100);
        cluster.servers.get("west-s0").standing =
                replica -> replica.setServing(false).setHalted(true);
        for (int i = 0; i < 4; i++) {
            boolean serves = i > 0;
            cluster.servers.get("central-s" + i).standing =
                    replica -> replica.setServing(serves).setLagMs(60_000);
        }
        loop.runFor(200_000);
        assertThat(List.of("east-s0", "west-s0", "central-s0")).allMatch(server -> replicasOn(server) == 9);
    }

    /** As while the log holds a stream back, and waits to hear what that server has. */
    @Test
    void aDownServersReplicasStayUntilTheirSuccessorsAreFresh() {
        cluster.servers.values().forEach(server -> server.standing = replica -> replica.setLagMs(60_000));
        cluster.paused.add("east-s0");
        loop.runFor(90_000);
        assertThat(cluster.lines("east"))
                .filteredOn(line -> line.getReplicasList().contains("east-s0"))
                .hasSize(9);

        cluster.servers.values().forEach(server -> server.standing = replica -> replica);
        loop.runUntil(10_000, () -> replicasOn("east-s0") == 0);
    }

    @Test
    void anIdleClusterAppendsOnlyHeartbeats() {
        loop.runFor(3000);
        ClusterState before = cluster.state();
        loop.runFor(10_000);
        assertThat(cluster.state().getNextOffset() - before.getNextOffset())
                .isEqualTo(cluster.state().getHeartbeats() - before.getHeartbeats())
                .isEqualTo(60);
        cluster.servers
                .values()
                .forEach(server -> assertThat(
                                loop.nowMs() - server.follower.freshness().asOfMs())
                        .isBetween(0L, 1200L));
    }

    @Test
    void resolvesACutByTimeLessASecond() {
        cluster.run(command().setOpenStream(Nothing.getDefaultInstance()));
        write();
        loop.runFor(5000);
        write();
        loop.runFor(500);
        cluster.run(command().setBeginPush(BeginPush.newBuilder().setPushId(1).setTimeMs(cluster.wallMs())));
        begin(2);
        assertThat(pushed(1).getCut(0)).isEqualTo(1);
        // Past the heartbeat by which the first push found the stream's end.
        assertThat(pushed(2).getCut(0)).isEqualTo(3);
    }

    @Test
    void aLargeStreamGetsOneFirstRecordInEachPartition() {
        Command large =
                Command.newBuilder().setDataset("large").setDatasetId(4242).build();
        cluster.run(large.toBuilder()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(600))));

        for (int writer = 0; writer < 2; writer++) {
            cluster.run(large.toBuilder().setOpenStream(Nothing.getDefaultInstance()));
        }

        assertThat(cluster.join(cluster.admin.endOffsets(Topic.stream(4242), 600)))
                .containsOnly(1L);
    }

    @Test
    void aRefusedPushLeavesNoTopic() {
        cluster.run(command().setOpenStream(Nothing.getDefaultInstance()));
        loop.runFor(1000);
        BeginPush begin = BeginPush.newBuilder().setPushId(1).build();
        refused(command().setBeginPush(begin), "--as-of");
        refused(command().setBeginPush(begin.toBuilder().setTimeMs(cluster.wallMs() + 3_600_000)), "and now");
        refused(command().setBeginPush(begin.toBuilder().setTimeMs(0).setExpectedBytes(2L << 30)), "have room for");
        assertThat(topics()).containsExactlyInAnyOrder(Topic.CONTROL, STREAM);
    }

    @Test
    void checksSchemasEvenWhenTheyRace() {
        refused(command().setAddSchema(schema("{'name':'other','type':'long'}")), "id");
        cluster.run(command().setAddSchema(schema(ID)));
        CompletableFuture<Reply> text = cluster.send(
                "east-c0", command().setAddSchema(schema(ID + ",{'name':'score','type':'string','default':''}")));
        CompletableFuture<Reply> flag = cluster.send(
                "west-c0", command().setAddSchema(schema(ID + ",{'name':'score','type':'boolean','default':false}")));
        cluster.join(text);
        assertThatThrownBy(() -> cluster.join(flag)).hasMessageContaining("score");
        assertThat(cluster.dataset().getSchemasCount()).isEqualTo(2);
    }

    @Test
    void aStandbyTakesOverAndTheWokenControllerBlamesNoServer() {
        List<Placement> before = cluster.lines("east");
        cluster.paused.add("east-c0");
        loop.runUntil(4000, cluster.controllers.get("east-c1")::active);
        loop.runFor(40_000);
        cluster.paused.clear();
        push(1);
        awaitVersion(1, 1000);
        assertThat(cluster.controllers.get("east-c0").active()).isFalse();
        assertThat(cluster.state().getRegionsOrThrow("east").getTerm()).isEqualTo(2);
        assertThat(cluster.lines("east")).isEqualTo(before);
    }

    @Test
    void aPausedControllerWithoutAStandbyAssumesNothing() {
        cluster.controllers.get("east-c1").close();
        cluster.paused.add("east-c0");
        loop.runFor(40_000);
        assertThat(States.healthy(cluster.state(), "east")).isFalse();
        cluster.paused.clear();
        for (int i = 0; i < 300; i++) {
            loop.runFor(10);
            assertThat(Servers.of(cluster.state()).values()).allMatch(Server::getUp);
        }
        assertThat(States.healthy(cluster.state(), "east")).isTrue();
    }

    @Test
    void aSilentServerLosesItsLeadAndLaterItsReplicas() {
        cluster.paused.add("east-s0");
        loop.runUntil(
                2500,
                () -> cluster.lines("east").stream()
                        .noneMatch(line -> line.getReplicas(0).equals("east-s0")));
        push(1);
        awaitVersion(1, 500);
        loop.runFor(25_000);
        assertThat(replicasOn("east-s0")).isEqualTo(9);
        loop.runUntil(8000, () -> replicasOn("east-s0") == 0);
        cluster.run(command().setRemoveServer("east-s0"));
        loop.runFor(1000);
        assertThat(Servers.has(cluster.state(), "east-s0")).isFalse();
        cluster.paused.clear();
        loop.runFor(5000);
        assertThat(Servers.has(cluster.state(), "east-s0")).isFalse();
        cluster.run(command().setDrainServer(SetDrained.newBuilder().setName("east-s0")));
        loop.runUntil(5000, () -> replicasOn("east-s0") == 9);
    }

    @Test
    void aServerLeadsNothingWhileItWarmsUpOrIsAboutToStop() {
        cluster.servers.get("east-s0").warming = true;
        loop.runFor(1500);
        assertThat(cluster.lines("east")).noneMatch(line -> line.getReplicas(0).equals("east-s0"));
        assertThat(replicasOn("east-s0")).isEqualTo(9);

        cluster.servers.get("east-s0").warming = false;
        loop.runFor(1500);
        assertThat(cluster.lines("east"))
                .filteredOn(line -> line.getReplicas(0).equals("east-s0"))
                .hasSize(PARTITIONS / 4);
    }

    @Test
    void aDrainedServerIsEmptiedUnlessItIsSoonBack() {
        cluster.run(command()
                .setDrainServer(SetDrained.newBuilder().setName("west-s2").setDrained(true)));
        loop.runFor(29_500);
        assertThat(replicasOn("west-s2")).isEqualTo(9);
        loop.runUntil(3000, () -> replicasOn("west-s2") == 0);
        assertThat(cluster.lines("west")).allMatch(line -> line.getReplicasCount() == 3);
    }

    @Test
    void nothingMovesInADrainedRegionOrAMassOutageAndNeitherBlocksAPush() {
        cluster.run(
                command().setDrainRegion(SetDrained.newBuilder().setName("west").setDrained(true)));
        cluster.paused.addAll(List.of("west-s0", "east-s0", "east-s1"));
        loop.runFor(90_000);
        assertThat(List.of("west-s0", "east-s0", "east-s1")).allMatch(server -> replicasOn(server) == 9);
        assertThat(States.healthyRegions(cluster.state())).containsExactly("central");
        push(1);
        awaitVersion(1, 1000);
    }

    @Test
    void deathsThatAreFoundOutOneAfterAnotherAreRecordedTogether() {
        cluster.servers.get("east-s1").report();
        cluster.paused.add("east-s1");
        loop.runFor(300);
        cluster.servers.get("east-s2").report();
        cluster.paused.add("east-s2");
        loop.runUntil(2300, () -> !Servers.named(cluster.state(), "east-s1").getUp());
        assertThat(Servers.named(cluster.state(), "east-s2").getUp()).isFalse();
    }

    @Test
    void serversThatReturnTogetherArePlacedOnceAndOneThatStaysAwayIsNotWaitedFor() {
        List<String> crowd = List.of("east-s0", "east-s1", "east-s2", "east-s3");
        cluster.paused.addAll(crowd);
        loop.runFor(10_000);
        List<Placement> before = cluster.lines("east");
        for (String server : crowd.subList(0, 3)) {
            cluster.paused.remove(server);
            loop.runFor(400);
            assertThat(Servers.named(cluster.state(), server).getUp()).isTrue();
            assertThat(cluster.lines("east")).isEqualTo(before);
        }
        loop.runUntil(
                1000,
                () -> cluster.lines("east").stream()
                        .noneMatch(line -> line.getReplicas(0).equals("east-s3")));
    }

    @Test
    void oneLostRegionDoesNotBlockAPushButTwoDo() {
        cluster.pauseRegion("west");
        cluster.paused.addAll(List.of("east-s1", "central-s2"));
        push(1);
        awaitVersion(1, 7000);
        cluster.pauseRegion("east");
        push(2);
        loop.runFor(30_000);
        assertThat(pushed(2).getStage()).isEqualTo(Push.Stage.SEALED);
        cluster.paused.clear();
        awaitVersion(2, 5000);
    }

    @Test
    void aSlowReplicaDelaysActivationOnlyBriefly() {
        cluster.servers.get("east-s0").buildsBases = false;
        push(1);
        loop.runFor(2000);
        assertThat(pushed(1).getStage()).isEqualTo(Push.Stage.SEALED);
        awaitVersion(1, 2500);
        cluster.servers.get("east-s1").buildsBases = false;
        push(2);
        loop.runFor(20_000);
        assertThat(pushed(2).getStage()).isEqualTo(Push.Stage.SEALED);
    }

    @Test
    void aRegionWhoseDisksHangLosesItsVetoUntilTheyAreBack() {
        List<FakeCluster.FakeServer> hung = List.of(cluster.servers.get("east-s0"), cluster.servers.get("east-s1"));
        hung.forEach(server -> server.buildsBases = false);
        hung.getFirst().diskHangs = true;
        push(1);
        loop.runFor(20_000);
        assertThat(States.healthy(cluster.state(), "east"))
                .as("with one hung disk")
                .isTrue();
        assertThat(pushed(1).getStage()).isEqualTo(Push.Stage.SEALED);

        hung.getLast().diskHangs = true;
        awaitVersion(1, 5_000);
        assertThat(States.healthy(cluster.state(), "east")).isFalse();

        hung.forEach(server -> server.diskHangs = false);
        loop.runUntil(5_000, () -> States.healthy(cluster.state(), "east"));
    }

    @Test
    void abortsFailedAndAbandonedPushesAndDeletesTheirTopics() {
        List.of(1L, 2L, 3L).forEach(this::begin);
        PushFailure failure = PushFailure.newBuilder()
                .setMessage("duplicate")
                .setDuplicateKey(ByteString.copyFromUtf8("17"))
                .build();
        cluster.servers.get("west-s1").failure = AbortCause.newBuilder()
                .setDatasetId(DATASET_ID)
                .setPushId(1)
                .setFailure(failure)
                .build();
        for (int i = 0; i < 15; i++) {
            loop.runFor(States.TOUCH_PUSH_MS);
            cluster.run(command().setTouchPush(3));
        }
        assertThat(pushed(1).getFailure())
                .isEqualTo(failure.toBuilder()
                        .clearDuplicateKey()
                        .setWithholdsDuplicate(true)
                        .build());
        refused(command().setTouchPush(2), "silent");
        assertThat(topics()).containsExactlyInAnyOrder(Topic.CONTROL, STREAM, Topic.batch(DATASET_ID, 3));
    }

    @Test
    void anOutageOfTheLogAbortsNoPush() {
        begin(1);
        cluster.connections.values().forEach(connection -> connection.setFault(MemoryConnection.Fault.CUT_OFF));
        loop.runFor(90_000);
        cluster.connections.values().forEach(connection -> connection.setFault(MemoryConnection.Fault.NONE));
        loop.runFor(10_000);
        seal(1);
        awaitVersion(1, 1000);
    }

    @Test
    void aStallOfTheLogDeposesNoController() {
        cluster.connections.values().forEach(connection -> connection.setFault(MemoryConnection.Fault.REPLIES_LOST));
        loop.runFor(6000);
        cluster.connections.values().forEach(connection -> connection.setFault(MemoryConnection.Fault.NONE));
        loop.runFor(10_000);
        assertThat(cluster.state().getRegionsMap().values()).allMatch(region -> region.getTerm() == 1);
    }

    @Test
    void aSlowAuditTakesNoTrimOfTheJanitorsForALoss() {
        cluster.startsDelayMs = 8_000;
        for (long push = 1; push <= 20; push++) {
            write();
            push(push);
            awaitVersion(push, 500);
            loop.runFor(2_000);
            assertThat(cluster.dataset().getLogFault().getMessage()).isEmpty();
        }
    }

    @Test
    void trimsTheStreamToTheOldestKeptCutAndDeletesADeletedDataset() {
        for (long push = 1; push <= 3; push++) {
            write();
            push(push);
            awaitVersion(push, 500);
        }
        loop.runFor(6000);
        assertThat(cluster.join(cluster.admin.startOffsets(STREAM, PARTITIONS)).getFirst())
                .isEqualTo(2);
        assertThat(topics())
                .containsExactlyInAnyOrder(
                        Topic.CONTROL, STREAM, Topic.batch(DATASET_ID, 2), Topic.batch(DATASET_ID, 3));
        cluster.run(command().setDeleteDataset(Nothing.getDefaultInstance()));
        loop.runFor(6000);
        assertThat(topics()).containsExactly(Topic.CONTROL);
    }

    @Test
    void aTopicIsNeverDeletedUnderAPushThatASlowControllerBegins() {
        CompletableFuture<Reply> begun = cluster.controllers
                .get("west-c1")
                .handle(Call.newBuilder()
                        .setCommand(
                                command().setBeginPush(BeginPush.newBuilder().setPushId(9)))
                        .build());
        for (boolean made = false; !made; ) {
            assertThat(begun).isNotDone();
            CompletableFuture<Set<Topic>> listed = cluster.admin.topics();
            loop.runFor(1);
            made = listed.join().contains(Topic.batch(DATASET_ID, 9));
        }
        cluster.paused.add("west-c1");
        loop.runFor(60_000);
        assertThat(topics()).contains(Topic.batch(DATASET_ID, 9));
        loop.runFor(90_000);
        assertThat(topics()).doesNotContain(Topic.batch(DATASET_ID, 9));
        cluster.paused.clear();
        assertThatThrownBy(() -> cluster.join(begun)).hasMessageContaining("start again");
    }

    @Test
    void everyoneRecoversFromASnapshotOfTheTrimmedControlLog() {
        push(1);
        cluster.paused.addAll(List.of("west-c1", "west-s0"));
        cluster.admin.append(Topic.CONTROL, 0, new byte[] {-1, -1});
        loop.runFor(25 * 60_000);
        assertThat(cluster.join(cluster.admin.startOffsets(Topic.CONTROL, 1)).getFirst())
                .isPositive();
        cluster.paused.clear();
        REGIONS.forEach(region -> cluster.startController(region + "-c0"));
        loop.runUntil(3000, () -> cluster.controllers.values().stream().allMatch(Controller::ready));
        push(2);
        awaitVersion(2, 5000);
        loop.runFor(5000);
        cluster.controllers
                .values()
                .forEach(controller -> assertThat(controller.state().getDatasetsMap())
                        .isEqualTo(cluster.state().getDatasetsMap()));
        assertThat(cluster.servers.get("west-s0").follower.state().getDatasetsMap())
                .isEqualTo(cluster.state().getDatasetsMap());
    }

    @Test
    void stopsAtARecordOfANewerFormat() {
        cluster.admin.append(
                Topic.CONTROL,
                0,
                ControlRecord.newBuilder()
                        .setFormat(ControlFold.FORMAT + 1)
                        .build()
                        .toByteArray());
        loop.runFor(1000);
        assertThat(cluster.controllers.values()).noneMatch(Controller::ready).noneMatch(Controller::active);
    }

    @Test
    void aFollowerLeavesStaleSourcesAndItsLagGrowsWhenAllAreStale() {
        StateFollower follower = cluster.servers.get("east-s0").follower;
        List.of("east-c0", "east-c1")
                .forEach(name -> cluster.connections.get(name).setFault(MemoryConnection.Fault.CUT_OFF));
        loop.runFor(8000);
        assertThat(loop.nowMs() - follower.freshness().asOfMs()).isLessThan(1500);
        cluster.connections.values().forEach(connection -> connection.setFault(MemoryConnection.Fault.CUT_OFF));
        long cutMs = loop.nowMs();
        long offset = follower.state().getNextOffset();
        for (int i = 0; i < 100; i++) {
            loop.runFor(100);
            assertThat(follower.state().getNextOffset()).isGreaterThanOrEqualTo(offset);
            offset = follower.state().getNextOffset();
        }
        assertThat(follower.freshness().asOfMs()).isLessThanOrEqualTo(cutMs);
    }

    private void begin(long id) {
        cluster.run(command().setBeginPush(cluster.atCut().setPushId(id)));
    }

    private void seal(long id) {
        Manifest.Builder manifest = Manifest.newBuilder()
                .addAllPartitions(Collections.nCopies(
                        PARTITIONS,
                        PartitionManifest.newBuilder()
                                .setKeys(10)
                                .setChecksum(id)
                                .build()));
        cluster.run(command().setSealPush(SealPush.newBuilder().setPushId(id).setManifest(manifest)));
    }

    private void push(long id) {
        begin(id);
        seal(id);
    }

    private Push pushed(long id) {
        return States.push(cluster.dataset(), id).orElseThrow();
    }

    private void write() {
        cluster.join(cluster.admin.append(STREAM, 0, new byte[1]));
    }

    private void awaitVersion(long number, long limitMs) {
        loop.runUntil(
                limitMs,
                () -> States.version(cluster.dataset(), number)
                        .filter(version -> States.served(cluster.state(), DATASET_ID, version.getActivatedOffset() + 1))
                        .isPresent());
    }

    private void refused(Command.Builder command, String reason) {
        assertThatThrownBy(() -> cluster.run(command))
                .isInstanceOf(TarnException.class)
                .hasMessageContaining(reason);
    }

    private long replicasOn(String server) {
        return REGIONS.stream()
                .flatMap(region -> cluster.lines(region).stream())
                .filter(line -> line.getReplicasList().contains(server))
                .count();
    }

    private Set<Topic> topics() {
        return cluster.join(cluster.admin.topics());
    }

    private static String schema(String fields) {
        return ("{'type':'record','name':'Row','fields':[" + fields + "]}").replace('\'', '"');
    }
}
