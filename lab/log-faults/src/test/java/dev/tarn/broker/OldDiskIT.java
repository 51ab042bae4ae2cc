package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Disks that come back as they were earlier. */
@Tag("long")
class OldDiskIT extends ThreeNodes {
    @Test
    void anOldCleanCopyAndALaggingNodeWaitForTheOnlyWholeDisk() throws Exception {
        leaveNodeOneWithTheOnlyWholeDisk();
        cluster.start(0, 2);
        awaitOutput(0, "this disk is a copy");
        assertThat(cluster.ready(0)).isFalse();
        cluster.start(1);
        awaitWhole();
        assertNothingLost(0);
    }

    /** The others would take it for an old disk at each later start, and it couldn't start beside a lost region. */
    @Test
    void aRebuiltDiskPassesTheTicksOfOneWhoseClockWasAhead() throws Exception {
        long ahead = System.currentTimeMillis() + 3_600_000;
        cluster.stopCleanly(0);
        cluster.editStamp(0, stamp -> stamp.setTick(ahead));
        cluster.start(0);
        awaitWhole();
        LogCluster.eventually("it is witnessed", () -> cluster.stamp(1).getWitnessedOrDefault("log0", 0) >= ahead);

        cluster.kill(0);
        Files.writeString(cluster.dir(0).resolve("stamp"), "unreadable");
        cluster.start(0);
        awaitWhole();
        assertThat(cluster.stamp(0).getTick()).isGreaterThanOrEqualTo(ahead);
    }

    /** The same faults on stock brokers. It shows that they do harm, and that the check sees it. */
    @Test
    void stockBrokersLoseSavedRecords() throws Exception {
        leaveNodeOneWithTheOnlyWholeDisk();
        cluster.start(false, 0, 2);
        writer.awaitProgress();
        assertThat(writer.lostAsSeenFrom("east"))
                .as("the saved records that stock brokers lost, of %d", writer.savedCount())
                .isPositive();
    }

    /** Node 2 is gone before node 0 runs again, so it is no witness: the two look like a sound majority. */
    private void leaveNodeOneWithTheOnlyWholeDisk() throws Exception {
        cluster.stopCleanly(0);
        cluster.backUp(0);
        cluster.stopCleanly(2);
        cluster.start(0);
        writer.awaitProgress();
        cluster.kill(0, 1);
        cluster.restoreBackup(0);
    }

    @Test
    void anOldSnapshotThatReturnsLastLosesNothing() throws Exception {
        snapshotWhileRunning(0);
        cluster.kill(0, 1, 2);
        cluster.restoreSnapshot(0);
        cluster.start(1, 2);
        writer.awaitProgress();
        cluster.start(0);
        awaitWhole();
        assertNothingLost(0);
    }

    @Test
    void aDiskSnapshotIsKnownByThoseWhoSawALaterState() throws Exception {
        int old = cluster.quorumLeader();
        snapshotWhileRunning(old);
        cluster.kill(0, 1, 2);
        cluster.restoreSnapshot(old);
        cluster.start(0, 1, 2);
        awaitWhole();
        assertThat(cluster.output(old)).contains("it is an old copy");
        assertNothingLost(old);
    }

    @Test
    void anOldSnapshotAndOneSoundDiskWaitPastTheGracePeriod() throws Exception {
        snapshotWhileRunning(0);
        cluster.kill(0, 1, 2);
        cluster.restoreSnapshot(0);
        cluster.start(0, 1);
        awaitOutput(0, "too few other regions");
        long saved = writer.savedCount();
        Thread.sleep(Judge.GRACE_MS + 5000);
        assertThat(writer.savedCount()).isEqualTo(saved);
        cluster.start(2);
        awaitWhole();
        assertNothingLost(0);
    }

    /** The lagging node was gone before the snapshot, so it is no witness, and there are no servers to ask. */
    @Test
    void anOldSnapshotWaitsForTheOnlyOtherDiskThatWasInSync() throws Exception {
        cluster.kill(2);
        cluster.awaitInSync(Writer.TOPIC, 2);
        writer.awaitProgress();
        cluster.backUpWhileRunning(0);
        writer.awaitProgress();
        cluster.kill(0, 1);
        cluster.restoreSnapshot(0);
        cluster.start(0, 2);
        awaitOutput(0, "last saved on this disk and on [log1] alone");
        cluster.start(1);
        awaitWhole();
        assertNothingLost(0);
    }

    private void snapshotWhileRunning(int node) throws Exception {
        cluster.backUpWhileRunning(node);
        awaitWhole();
        writer.awaitProgress();
    }

    @Test
    void anOperatorCanVouchForACopyWhileARegionIsGone() throws Exception {
        cluster.kill(0, 1, 2);
        cluster.backUp(0);
        cluster.restoreBackup(0);
        cluster.start(0, 1);
        awaitOutput(0, "this disk is a copy");
        Files.createFile(cluster.dir(0).resolve(NodeDir.OVERRIDE_FILE));
        writer.awaitProgress();
        assertNothingLost(0);
    }

    /** The others remember it as the leader of an epoch that its disk has never heard of. */
    @Test
    void anOperatorCanTrustAnOldDiskThatLastLedTheQuorum() throws Exception {
        int gone = cluster.quorumLeader();
        snapshotWhileRunning((gone + 1) % 3);
        snapshotWhileRunning((gone + 2) % 3);
        cluster.kill(gone);
        writer.awaitProgress();
        int old = cluster.quorumLeader();
        int witness = 3 - gone - old;
        cluster.kill(0, 1, 2);
        cluster.restoreSnapshot(old);
        cluster.start(old, witness);
        awaitOutput(old, "too few other regions");
        Files.createFile(cluster.dir(old).resolve(NodeDir.OVERRIDE_FILE));
        writer.awaitProgress();
        assertThat(cluster.health(witness).getRefusingMap()).isEmpty();
        assertThat(cluster.health(old).getRepairedMap().values())
                .isNotEmpty()
                .allMatch(cause -> cause.contains("older"));
        assertNothingLost(old);
    }
}
