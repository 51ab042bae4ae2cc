package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.DATASET_ID;
import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.SetDrained;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.WriteRefusals;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What operators may do while servers may have records that the log lacks. */
class LostRecordsCommandsTest {
    private static final Topic STREAM = Topic.stream(DATASET_ID);

    private final FakeCluster cluster = new FakeCluster();

    @BeforeEach
    void createDataset() {
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(1))));
        cluster.run(command().setOpenStream(Nothing.getDefaultInstance()));
        cluster.loop.runFor(1_000);
    }

    @Test
    void onlyAServerWithoutAReplicaIsRemovedWhileTheStreamIsHeld() {
        List<String> holders = cluster.lines("east").getFirst().getReplicasList();
        String spare = cluster.servers.keySet().stream()
                .filter(server -> server.startsWith("east") && !holders.contains(server))
                .findFirst()
                .orElseThrow();
        cluster.paused.addAll(List.of(holders.get(0), holders.get(1), spare));
        cluster.loop.runFor(5_000);
        cluster.run(command().setRemoveServer(holders.get(0)));

        cluster.log.stall(STREAM, 0);
        assertRefused(command().setRemoveServer(holders.get(1)));
        cluster.run(command().setRemoveServer(spare));
        assertThat(cluster.state().getRemovedServersList()).containsExactly(holders.get(0), spare);
    }

    @Test
    void replicasAreRaisedButNotLoweredWhileTheStreamIsHeld() {
        cluster.log.stall(STREAM, 0);
        cluster.run(command().setSetReplicas(4));
        assertRefused(command().setSetReplicas(3));
    }

    @Test
    void noRegionIsRetiredWhileTheStreamIsHeld() {
        cluster.run(
                command().setDrainRegion(SetDrained.newBuilder().setName("west").setDrained(true)));
        cluster.log.stall(STREAM, 0);
        assertRefused(command()
                .setSetMembers(cluster.state().getMembers().toBuilder()
                        .clearServingRegions()
                        .addAllServingRegions(List.of("central", "east"))));
    }

    @Test
    void replicasAreNotLoweredWhileSomeHaveHalted() {
        cluster.run(command().setSetReplicas(4));
        halt();
        assertThatThrownBy(() -> cluster.run(command().setSetReplicas(3))).hasMessageContaining("accept-loss");
    }

    @Test
    void aHeartbeatFollowsTheRecordOfAnAcceptance() throws InvalidProtocolBufferException {
        halt();
        var accepted = cluster.send("east-c1", acceptLoss());
        cluster.loop.runUntil(5_000, () -> cluster.dataset().getLossesAccepted() == 1);
        long end = end();
        cluster.join(accepted);
        assertThat(end()).isGreaterThan(end);
        assertThat(record(end).getLossesAccepted()).isOne();
    }

    @Test
    void writersWaitForThatHeartbeatIfItsControllerDies() throws InvalidProtocolBufferException {
        halt();
        cluster.connections.get("east-c1").setDelayMs(() -> 300);
        var _ = cluster.send("east-c1", acceptLoss());
        cluster.loop.runUntil(5_000, () -> cluster.dataset().getLossesAccepted() == 1);
        cluster.paused.add("east-c1");
        long end = end();
        cluster.servers.values().forEach(server -> server.standing = replica -> replica);

        String name = cluster.dataset().getSpec().getName();
        cluster.loop.runUntil(
                20_000, () -> WriteRefusals.of(cluster.state(), name).isEmpty());
        assertThat(end()).as("the stream's end once writers are let in").isGreaterThan(end);
        assertThat(record(end).getLossesAccepted()).isOne();
    }

    @Test
    void anAcceptanceThatIsSentAgainCountsOnce() throws InvalidProtocolBufferException {
        halt();
        cluster.run(acceptLoss());
        long end = end();
        cluster.run(acceptLoss());
        assertThat(cluster.dataset().getLossesAccepted()).isOne();
        assertThat(record(end).getLossesAccepted()).isOne();
    }

    @Test
    void aPushWhoseLogHasLostItsEndIsAFault() {
        Topic batch = Topic.batch(DATASET_ID, 1);
        cluster.run(command().setBeginPush(cluster.atCut().setPushId(1)));
        cluster.join(cluster.admin.append(batch, 0, new byte[1]));
        SealPush.Builder seal = SealPush.newBuilder().setPushId(1);
        seal.getManifestBuilder().addPartitionsBuilder().setKeys(1).setEndOffset(1);
        cluster.run(command().setSealPush(seal));
        cluster.loop.runFor(10_000);
        assertThat(cluster.dataset().hasLogFault()).isFalse();

        cluster.log.truncate(batch, 0, 0);
        cluster.loop.runFor(10_000);
        assertThat(cluster.dataset().getLogFault().getMessage()).contains("from the end of partition 0");
    }

    private static Command.Builder acceptLoss() {
        return command().setId(5).setAcceptLoss(Nothing.getDefaultInstance());
    }

    private void halt() {
        cluster.servers
                .values()
                .forEach(server ->
                        server.standing = replica -> replica.setHalted(true).setLogLost(true));
        cluster.loop.runUntil(5_000, () -> States.lossReported(cluster.state(), DATASET_ID));
    }

    private void assertRefused(Command.Builder command) {
        assertThatThrownBy(() -> cluster.run(command)).hasMessageContaining("only copy of saved writes");
    }

    private long end() {
        return cluster.join(cluster.admin.endOffsets(STREAM, 1)).getFirst();
    }

    private StreamRecord record(long offset) throws InvalidProtocolBufferException {
        try (Log.Cursor cursor = cluster.admin.open(STREAM, 0, offset, -1)) {
            return StreamRecord.parseFrom(cluster.join(cursor.next()).getFirst().value());
        }
    }
}
