package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tarn.log.Topic;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Found;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Members;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.Snapshots;
import dev.tarn.protocol.state.StateFollower;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Release 0.4.0 names format 4 in its calls, 0.3.0 format 3, 0.2.0 names none, and 0.1.0 gives no position at all. */
class OldProgramsTest {
    private static final String REFUSAL = "before release 0.4.0";

    private FakeCluster cluster;

    private void startWithADataset() {
        cluster = new FakeCluster();
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(2))));
        cluster.loop.runFor(1_000);
    }

    /** One server stays on 0.4.0. */
    private void startIn(int format) {
        cluster = new FakeCluster(before -> {
            before.oldServers.put("west-s3", 4);
            Found found = Found.newBuilder()
                    .setLogId(before.join(before.admin.create(Topic.CONTROL, 1)))
                    .setMembers(Members.newBuilder().addAllServingRegions(List.of("central", "east", "west")))
                    .build();
            before.join(before.admin.append(
                    Topic.CONTROL, 0, ControlFold.record(found, format).toByteArray()));
        });
        cluster.loop.runFor(60_000);
    }

    private LogPosition knowing(int format) {
        return Lineage.position(cluster.state()).toBuilder()
                .setKnownFormat(format)
                .build();
    }

    private StateUpdate poll(String node, SyncState.Builder sync) {
        Call call = Call.newBuilder().setSyncState(sync).build();
        return cluster.join(cluster.call(node + ":1", call, 1_000)).getStateUpdate();
    }

    @ParameterizedTest
    @ValueSource(strings = {"east-c0", "east-s0"})
    void anOldClientGetsTheErrorThatStopsItsWrites(String node) {
        startWithADataset();
        assertThatThrownBy(
                        () -> poll(node, SyncState.newBuilder().setNextOffset(1).setPosition(knowing(3))))
                .satisfies(failure ->
                        assertThat(TarnException.from(failure).code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void theLastReleaseLoadsNoBackupWhoseIdsItWouldDrop() {
        startWithADataset();
        BeginPush.Builder begin = BeginPush.newBuilder()
                .setPushId(7_701)
                .setExported(Exported.newBuilder().setKeepsIds(true));

        assertThatThrownBy(() -> cluster.run(command().setBeginPush(begin).setSeen(knowing(4))))
                .hasMessageContaining("can no longer load a backup with write ids");
        cluster.run(command().setBeginPush(begin).setSeen(knowing(5)));
    }

    @Test
    void itsCommandsWriteNothing() {
        startWithADataset();
        Quota quota = Quota.newBuilder().setKeysPerSecond(5).build();
        assertThatThrownBy(() -> cluster.run(command().setSetQuota(quota).setSeen(knowing(3))))
                .hasMessageContaining(REFUSAL);
        cluster.loop.runFor(1_000);
        assertThat(cluster.dataset().getQuota()).isNotEqualTo(quota);
        cluster.run(command().setSetQuota(quota).setSeen(knowing(4)));
        assertThat(cluster.dataset().getQuota()).isEqualTo(quota);
    }

    @Test
    void aClientOfTheFirstReleaseLosesItsDatasetsAndIsThenToldWhy() throws IOException {
        startWithADataset();
        StateUpdate update = poll("east-c0", SyncState.newBuilder().setNextOffset(1));
        ClusterState last = ClusterState.parseFrom(update.getSnapshot());
        assertThat(last.getDatasetsMap()).isEmpty();
        assertThat(last.getNextOffset()).isGreaterThan(cluster.state().getNextOffset());
        assertThat(update.hasFreshMs()).isFalse();
        for (long from : List.of(0L, last.getNextOffset())) {
            assertThatThrownBy(() -> poll("east-c0", SyncState.newBuilder().setNextOffset(from)))
                    .hasMessageContaining(REFUSAL);
        }

        // As a server that saved it finds it after its upgrade.
        StateFollower upgraded = new StateFollower(cluster.loop, cluster, () -> List.of("east-c0:1"), last);
        upgraded.start();
        cluster.loop.runUntil(5_000, () -> upgraded.state().containsDatasets(FakeCluster.DATASET));
    }

    @Test
    void noStateIsTakenFromAnOldNode() {
        startWithADataset();
        StateUpdate old = poll("east-c0", SyncState.newBuilder().setPosition(knowing(5))).toBuilder()
                .setPosition(knowing(3))
                .build();
        Transport oldNode = Reflection.newProxy(
                Transport.class,
                (_, _, _) -> CompletableFuture.completedFuture(
                        Reply.newBuilder().setStateUpdate(old).build()));
        StateFollower client = new StateFollower(cluster.loop, oldNode, () -> List.of("old:1"), ControlFold.EMPTY);
        client.start();
        cluster.loop.runFor(2_000);
        assertThat(client.state().getNextOffset()).isZero();
        assertThat(client.lastFailure().orElseThrow()).hasMessageContaining("Upgrade the cluster to 0.4.0 first");
    }

    @Test
    void anOldServerIsDownAndHoldsNoUpgradeBack() {
        startIn(2);
        cluster.oldServers.put("west-s3", 0);
        cluster.loop.runFor(60_000);
        assertThat(States.format(cluster.state())).isEqualTo(ControlFold.FORMAT);
        assertThat(Servers.named(cluster.state(), "west-s3").getUp()).isFalse();
    }

    @Test
    void aServerOfTheLastReleaseKeepsTheClusterInItsFormat() throws IOException {
        startIn(4);
        assertThat(States.format(cluster.state())).isEqualTo(4);
        assertThat(Servers.named(cluster.state(), "west-s3").getUp()).isTrue();
        assertThat(refusalOfAServerOfTheLastRelease()).doesNotContain("Upgrade");
        LogPosition old = knowing(4);

        cluster.oldServers.clear();
        cluster.loop.runUntil(
                5_000,
                () -> States.inFormat(cluster.servers.get("east-s0").follower.state(), 5));
        StateUpdate update = poll(
                "east-c0",
                SyncState.newBuilder().setNextOffset(old.getNextOffset()).setPosition(old));
        assertThat(update.getRecordsList()).isEmpty();
        assertThat(update.hasFreshMs()).isTrue();
        assertThat(States.format(ClusterState.parseFrom(update.getSnapshot()))).isEqualTo(ControlFold.FORMAT);
        assertThat(refusalOfAServerOfTheLastRelease()).contains("Upgrade west-s3");

        cluster.oldServers.put("west-s3", 4);
        cluster.loop.runUntil(
                30_000, () -> !Servers.named(cluster.state(), "west-s3").getUp());
    }

    private String refusalOfAServerOfTheLastRelease() {
        CheckIn checkIn = CheckIn.newBuilder()
                .setNode("west-s3")
                .setKnownFormat(4)
                .setMembers(cluster.state().getMembers())
                .setServer(Servers.named(cluster.state(), "west-s3"))
                .build();
        return CheckIns.answer(cluster.state(), checkIn).getCheckInResult().getRefusal();
    }

    @Test
    void itsControllersCanReadAllThatGoesIntoTheLogUntilThen() {
        startIn(4);
        assertThat(Snapshots.records(cluster.state()))
                .extracting(ControlRecord::getFormat)
                .containsOnly(4);
        assertThat(Snapshots.resumption(cluster.state()))
                .extracting(ControlRecord::getFormat)
                .containsOnly(4);
        assertThat(ControlFold.padding(cluster.state()).getFormat()).isEqualTo(4);
    }
}
