package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Crashes and bad disks under a running producer. */
@Timeout(400)
class RecoveryIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    private LogCluster cluster;
    private Writer writer;

    @BeforeEach
    void start() throws Exception {
        cluster = new LogCluster(root, 3);
        cluster.start(0, 1, 2);
        cluster.awaitReady(0, 1, 2);
        writer = new Writer(cluster.config);
        awaitWhole();
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
        if (writer != null) {
            writer.close();
        }
    }

    @Test
    void allCrashAndOneReturnsEmptyAndThenAnotherNeverReturns() throws Exception {
        int wiped = cluster.quorumLeader();
        cluster.kill(0, 1, 2);
        cluster.wipe(wiped);
        cluster.start(0, 1, 2);
        awaitWhole();
        assertNothingLost(wiped);

        // The rebuilt node is now needed, both to vote and for its copies.
        int gone = cluster.quorumLeader() == wiped ? (wiped + 1) % 3 : cluster.quorumLeader();
        cluster.kill(0, 1, 2);
        cluster.start((gone + 1) % 3, (gone + 2) % 3);
        writer.awaitProgress();
        assertNothingLost(wiped);
    }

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

    /** The same faults, to show that they do harm and that the check sees it. */
    @LongTest
    void withoutTheGuardTheyLoseSavedRecords() throws Exception {
        leaveNodeOneWithTheOnlyWholeDisk();
        cluster.start(false, 0, 2);
        writer.awaitProgress();
        long lost = writer.lostAsSeenFrom("east");
        System.out.println("Without the guard, " + lost + " of " + writer.savedCount() + " saved records were lost");
        assertThat(lost).isPositive();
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

    @LongTest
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

    @LongTest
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

    private void snapshotWhileRunning(int node) throws Exception {
        cluster.backUpWhileRunning(node);
        awaitWhole();
        writer.awaitProgress();
    }

    @LongTest
    void everyNodeInTurnReturnsEmptyOrOldWhileTheOthersRun() throws Exception {
        for (int node = 0; node < 3; node++) {
            cluster.kill(node);
            cluster.backUp(node);
            cluster.wipe(node);
            cluster.start(node);
            awaitWhole();
            cluster.kill(node);
            cluster.restoreSnapshot(node);
            cluster.start(node);
            awaitWhole();
            assertNothingLost(node);
        }
    }

    @LongTest
    void allCrashAndEachNodeInTurnHasItsFilesCutShort() throws Exception {
        for (int node = 0; node < 3; node++) {
            cluster.kill(0, 1, 2);
            halveSegments(node, node == 0 ? "__cluster_metadata" : "-stream-");
            cluster.start(0, 1, 2);
            awaitWhole();
            assertThat(cluster.output(node)).contains("missing");
            assertNothingLost(node);
        }
    }

    private void halveSegments(int node, String topic) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.dir(node))) {
            for (Path file : files.toList()) {
                if (file.toString().contains(topic) && file.toString().endsWith(".log")) {
                    try (FileChannel segment = FileChannel.open(file, StandardOpenOption.WRITE)) {
                        segment.truncate(segment.size() / 2);
                    }
                }
            }
        }
    }

    @LongTest
    void twoEmptyNodesNeverStartANewLog() throws Exception {
        cluster.kill(0, 1, 2);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.start(0, 1);
        awaitOutput(0, "only all nodes together");
        cluster.start(2);
        awaitOutput(0, "too few other regions");
        assertThat(cluster.dir(0).resolve("kafka")).doesNotExist();
        assertThat(cluster.dir(1).resolve("kafka")).doesNotExist();
    }

    @LongTest
    void aClusterThatIsStoppedAndMovedKeepsEveryDisk() throws Exception {
        cluster.stopCleanly(0, 1, 2);
        for (int node = 0; node < 3; node++) {
            cluster.backUp(node);
            cluster.restoreBackup(node);
        }
        cluster.start(0, 1, 2);
        awaitWhole();
        for (int node = 0; node < 3; node++) {
            assertThat(cluster.output(node)).doesNotContain("copies the log");
        }
        assertNothingLost(0);
    }

    @LongTest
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

    /** Prints how long writes stall, which is too dependent on the machine to assert. */
    @LongTest
    void writesOutlastASilentOrDeadNode() throws Exception {
        for (int round = 0; round < 12; round++) {
            boolean leader = round % 2 == 0;
            boolean silent = round % 4 < 2;
            int node = (cluster.quorumLeader() + (leader ? 0 : 1)) % 3;
            cluster.restoreLeaders();
            writer.awaitProgress();
            writer.takeLongestWaitMs();
            cluster.signal(silent ? "STOP" : "KILL", node);
            writer.awaitProgress();
            System.out.printf(
                    "A %s quorum %s stalled writes for %d ms%n",
                    silent ? "silent" : "dead", leader ? "leader" : "follower", writer.takeLongestWaitMs());
            if (silent) {
                cluster.signal("CONT", node);
            } else {
                cluster.start(node);
            }
            awaitWhole();
        }
        assertThat(writer.failures()).isZero();
        assertNothingLost(0);
    }

    private void awaitWhole() {
        cluster.awaitReady(0, 1, 2);
        cluster.awaitInSync(Writer.TOPIC, 3);
        writer.awaitProgress();
    }

    private void awaitOutput(int node, String text) {
        LogCluster.eventually(
                "the node says " + text, () -> cluster.output(node).contains(text));
    }

    private void assertNothingLost(int readerNode) throws Exception {
        assertThat(writer.lostAsSeenFrom(LogCluster.REGIONS.get(readerNode))).isZero();
        writer.awaitFollowedWithoutGaps();
    }
}
