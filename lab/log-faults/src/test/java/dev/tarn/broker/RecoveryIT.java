package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.broker.copy.KafkaSegment;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Crashes, and disks that come back empty, short or moved. */
@Tag("long")
class RecoveryIT extends ThreeNodes {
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

    @Test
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

    @Test
    void kafkasSnapshotsOfItsMetadataAreNoDamageUnlessTheyAreDamaged() throws Exception {
        cluster.writeMetadata(Writer.TOPIC, 22 << 20);
        for (int node = 0; node < 3; node++) {
            Path dir = cluster.files(node).metadata().dir();
            LogCluster.eventually(
                    "it has a snapshot",
                    () -> KafkaSegment.list(dir, ".checkpoint").getLast().base() > 0);
        }
        cluster.kill(0, 1, 2);
        Sample.flip(
                KafkaSegment.list(cluster.files(2).metadata().dir(), ".checkpoint")
                        .getLast()
                        .file(),
                1000,
                0);
        cluster.start(0, 1, 2);
        awaitWhole();
        assertThat(cluster.output(0) + cluster.output(1)).doesNotContain("copies the log");
        assertThat(cluster.output(2)).contains("metadata log is missing or damaged");
        assertNothingLost(2);
    }

    @Test
    void twoEmptyNodesNeverStartANewLog() throws Exception {
        cluster.kill(0, 1, 2);
        cluster.wipe(0);
        cluster.wipe(1);
        cluster.start(0, 1);
        awaitOutput(0, "only all nodes together");
        cluster.start(2);
        awaitOutput(0, "too few other regions");
        assertThatThrownBy(() -> cluster.override(0)).hasMessageContaining("can't be overridden");
        assertThat(cluster.dir(0).resolve("kafka")).doesNotExist();
        assertThat(cluster.dir(1).resolve("kafka")).doesNotExist();
    }

    @Test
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

    /** Prints how long writes stall, which is too dependent on the machine to assert. */
    @Test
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
}
