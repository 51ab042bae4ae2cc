package dev.tarn.controller;

import static dev.tarn.controller.FakeCluster.command;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.log.Topic;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.CheckIn;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Found;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Members;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.UpgradeWaits;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.Snapshots;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a cluster goes on to the newest format, and what it does until then. */
class UpgradeTest {
    private static final int LAST = 6;
    private static final int OPEN = 5;

    private FakeCluster cluster;

    /** One server stays on the last release. */
    private void startIn(int format) {
        cluster = new FakeCluster(before -> {
            before.oldServers.put("west-s3", LAST);
            Found found = Found.newBuilder()
                    .setLogId(before.join(before.admin.create(Topic.CONTROL, 1)))
                    .setMembers(Members.newBuilder().addAllServingRegions(List.of("central", "east", "west")))
                    .build();
            before.join(before.admin.append(
                    Topic.CONTROL, 0, ControlFold.record(found, format).toByteArray()));
        });
    }

    private void holdInTheLastFormat() {
        holdIn(LAST);
    }

    private void holdIn(int format) {
        startIn(format);
        cluster.loop.runFor(60_000);
    }

    private int format() {
        return States.format(cluster.state());
    }

    private void awaitNewestFormat() {
        cluster.loop.runUntil(5_000, () -> format() == ControlFold.FORMAT);
        assertThat(UpgradeWaits.of(cluster.state())).isEmpty();
    }

    private static Command.Builder create() {
        return command()
                .setCreateDataset(CreateDataset.newBuilder()
                        .setSpec(DatasetSpec.newBuilder().setPartitions(2)));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4})
    void anEarlierFormatTakesNoCommandAndIsLeftAtOnce(int format) {
        startIn(format);
        assertThatThrownBy(() -> cluster.run(create()))
                .hasMessageContaining("the cluster is still in format " + format);

        cluster.loop.runUntil(15_000, () -> format() == OPEN);
        cluster.loop.runFor(1_000);
        cluster.run(create());
    }

    @Test
    void anOlderServerIsDownAndHoldsNothingBack() {
        startIn(2);
        cluster.oldServers.put("west-s3", 5);
        cluster.loop.runFor(60_000);
        assertThat(format()).isEqualTo(ControlFold.FORMAT);
        assertThat(Servers.named(cluster.state(), "west-s3").getUp()).isFalse();
    }

    @Test
    void aServerOfTheLastReleaseKeepsTheClusterInItsFormat() throws IOException {
        holdInTheLastFormat();
        assertThat(format()).isEqualTo(LAST);
        assertThat(UpgradeWaits.of(cluster.state())).singleElement().asString().contains("release 0.6.0: west-s3");
        assertThat(Servers.named(cluster.state(), "west-s3").getUp()).isTrue();
        assertThat(refusalOfAServerOfTheLastRelease()).doesNotContain("Upgrade");
        LogPosition old = ofTheLastRelease();

        cluster.oldServers.clear();
        awaitNewestFormat();
        cluster.loop.runFor(1_000);
        SyncState.Builder sync =
                SyncState.newBuilder().setNextOffset(old.getNextOffset()).setPosition(old);
        StateUpdate update = cluster.join(cluster.call(
                        "east-c0:1", Call.newBuilder().setSyncState(sync).build(), 1_000))
                .getStateUpdate();
        assertThat(update.getRecordsList()).isEmpty();
        assertThat(update.hasFreshMs()).isTrue();
        assertThat(States.format(ClusterState.parseFrom(update.getSnapshot()))).isEqualTo(ControlFold.FORMAT);
        assertThat(refusalOfAServerOfTheLastRelease()).contains("Upgrade west-s3");

        cluster.oldServers.put("west-s3", LAST);
        cluster.loop.runUntil(
                30_000, () -> !Servers.named(cluster.state(), "west-s3").getUp());
    }

    private LogPosition ofTheLastRelease() {
        return Lineage.position(cluster.state()).toBuilder()
                .setKnownFormat(LAST)
                .build();
    }

    private String refusalOfAServerOfTheLastRelease() {
        CheckIn checkIn = CheckIn.newBuilder()
                .setNode("west-s3")
                .setKnownFormat(LAST)
                .setMembers(cluster.state().getMembers())
                .setServer(Servers.named(cluster.state(), "west-s3"))
                .build();
        return CheckIns.answer(cluster.state(), true, checkIn)
                .getCheckInResult()
                .getRefusal();
    }

    @Test
    void itsControllersCanReadAllThatGoesIntoTheLogUntilThen() {
        holdInTheLastFormat();
        assertThat(Snapshots.records(cluster.state()))
                .extracting(ControlRecord::getFormat)
                .containsOnly(LAST);
        assertThat(Snapshots.resumption(cluster.state()))
                .extracting(ControlRecord::getFormat)
                .containsOnly(LAST);
        assertThat(ControlFold.padding(cluster.state()).getFormat()).isEqualTo(LAST);
    }

    /** O9. */
    @Test
    void aCertificateThatStatesNoRoleHoldsItBackUntilItIsRenewed() {
        holdIn(OPEN);
        checkInFor(3_000, true);
        cluster.oldServers.clear();
        checkInFor(60_000, true);
        assertThat(format()).isEqualTo(OPEN);
        assertThat(UpgradeWaits.of(cluster.state()))
                .singleElement()
                .asString()
                .contains("east-g0", "tarn security renew");

        checkInFor(3_000, false);
        awaitNewestFormat();
    }

    private void checkInFor(long ms, boolean unstatedRole) {
        Call call = Call.newBuilder()
                .setCheckIn(CheckIn.newBuilder()
                        .setNode("east-g0")
                        .setKnownFormat(ControlFold.FORMAT)
                        .setUnstatedRole(unstatedRole))
                .build();
        for (long passed = 0; passed < ms; passed += 3_000) {
            cluster.join(cluster.call(cluster.state().getRegionsOrThrow("east").getControllerAddress(), call, 1_000));
            cluster.loop.runFor(3_000);
        }
    }

    @Test
    void aSilentServerHoldsItBackOnlyWhileItHasReplicas() {
        holdInTheLastFormat();
        cluster.run(create());
        cluster.loop.runFor(1_000);
        // With most of a region down, no replica is moved.
        List<String> silent = List.of("west-s1", "west-s2", "west-s3");
        silent.forEach(name -> cluster.oldServers.put(name, LAST));
        cluster.loop.runFor(1_000);
        cluster.paused.addAll(silent);
        cluster.loop.runFor(120_000);
        assertThat(format()).isEqualTo(LAST);
        assertThat(UpgradeWaits.of(cluster.state()))
                .singleElement()
                .asString()
                .contains("west-s1", "tarn server remove");

        cluster.oldServers.keySet().retainAll(List.of("west-s3"));
        cluster.paused.removeAll(List.of("west-s1", "west-s2"));
        cluster.loop.runUntil(120_000, () -> format() == ControlFold.FORMAT);
        assertThat(cluster.dataset().getPlacementsOrThrow("west").toString()).doesNotContain("west-s3");
    }

    @Test
    void aRestoreFromBeforeFormat6HoldsItBackUntilItEnds() {
        holdIn(OPEN);
        cluster.run(create());
        cluster.run(command()
                .setBeginPush(BeginPush.newBuilder().setPushId(7_701).setOfRestore(true))
                .setSeen(ofTheLastRelease()));
        cluster.oldServers.clear();
        cluster.loop.runFor(10_000);
        assertThat(format()).isEqualTo(OPEN);
        assertThat(UpgradeWaits.of(cluster.state()))
                .singleElement()
                .asString()
                .contains("tarn abort " + FakeCluster.DATASET);

        cluster.run(command().setAbortPush(AbortPush.newBuilder().setPushId(7_701)));
        awaitNewestFormat();
    }
}
