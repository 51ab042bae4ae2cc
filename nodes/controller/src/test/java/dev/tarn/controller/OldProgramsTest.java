package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.PutFeed;
import dev.tarn.proto.Quota;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.StateFollower;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** From 0.3.0 on a release names its format in its calls. Release 0.2.0 names none, and 0.1.0 gives no position at all. */
class OldProgramsTest {
    private static final int LAST = 6;
    private static final int REFUSED = 5;
    private static final String REFUSAL = "release 0.5.0 or earlier";

    private FakeCluster cluster;

    private void startWithADataset() {
        cluster = new FakeCluster();
        cluster.run(command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(2))));
        cluster.loop.runFor(1_000);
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
                        () -> poll(node, SyncState.newBuilder().setNextOffset(1).setPosition(knowing(REFUSED))))
                .satisfies(failure ->
                        assertThat(TarnException.from(failure).code()).isEqualTo(ErrorCode.CONFLICT))
                .hasMessageContaining(REFUSAL);
    }

    @Test
    void theLastReleaseStillLoads() {
        startWithADataset();
        Feed.Builder feed = Feed.newBuilder().setName("hours").setEpoch(1);
        cluster.run(command().setPutFeed(PutFeed.newBuilder().setAfter(feed)).setSeen(knowing(LAST)));
        cluster.run(
                command().setBeginPush(BeginPush.newBuilder().setPushId(7_701)).setSeen(knowing(LAST)));
        assertThat(cluster.dataset().getPushesList()).hasSize(1);
        assertThat(cluster.dataset().getFeedsList()).hasSize(1);
    }

    @Test
    void anOldNodeIsToldWhyItMayNotStart() {
        startWithADataset();
        CheckIn gateway = CheckIn.newBuilder()
                .setNode("east-g0")
                .setMembers(cluster.state().getMembers())
                .setKnownFormat(REFUSED)
                .build();
        assertThat(CheckIns.answer(cluster.state(), true, gateway)
                        .getCheckInResult()
                        .getRefusal())
                .contains(REFUSAL);
        assertThat(CheckIns.answer(
                                cluster.state(),
                                true,
                                gateway.toBuilder().setKnownFormat(LAST).build())
                        .getCheckInResult()
                        .getRefusal())
                .isEmpty();
    }

    @Test
    void itsCommandsWriteNothing() {
        startWithADataset();
        Quota quota = Quota.newBuilder().setKeysPerSecond(5).build();
        assertThatThrownBy(() -> cluster.run(command().setSetQuota(quota).setSeen(knowing(REFUSED))))
                .hasMessageContaining(REFUSAL);
        cluster.loop.runFor(1_000);
        assertThat(cluster.dataset().getQuota()).isNotEqualTo(quota);
        cluster.run(command().setSetQuota(quota).setSeen(knowing(LAST)));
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
        StateUpdate old = poll("east-c0", SyncState.newBuilder().setPosition(knowing(LAST))).toBuilder()
                .setPosition(knowing(REFUSED))
                .build();
        Transport oldNode = Reflection.newProxy(
                Transport.class,
                (_, _, _) -> CompletableFuture.completedFuture(
                        Reply.newBuilder().setStateUpdate(old).build()));
        StateFollower client = new StateFollower(cluster.loop, oldNode, () -> List.of("old:1"), ControlFold.EMPTY);
        client.start();
        cluster.loop.runFor(2_000);
        assertThat(client.state().getNextOffset()).isZero();
        assertThat(client.lastFailure().orElseThrow()).hasMessageContaining("Upgrade the cluster to 0.6.0 first");
    }
}
