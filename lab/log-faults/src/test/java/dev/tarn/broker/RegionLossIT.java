package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Three log nodes a region, so most have no vote. Each round silences the region that leads Kafka's quorum. */
@Tag("long")
class RegionLossIT {
    private static final int[] ALL = IntStream.range(0, 9).toArray();

    /** Prints how long writes stall, which is too dependent on the machine to assert. */
    @Test
    void writesOutlastTheQuorumLeadersRegion(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, ALL.length)) {
            cluster.start(ALL);
            cluster.awaitReady(ALL);
            try (Writer writer = new Writer(cluster.config)) {
                for (int round = 0; round < Integer.getInteger("tarn.rounds", 8); round++) {
                    round(cluster, writer);
                }
                assertThat(writer.failures()).isZero();
                assertThat(writer.lostAsSeenFrom("east")).isZero();
            }
        }
    }

    private static void round(LogCluster cluster, Writer writer) throws Exception {
        cluster.awaitInSync(Writer.TOPIC, 3);
        cluster.restoreLeaders();
        writer.awaitProgress();
        int leader = cluster.quorumLeader();
        int[] region = {leader, leader + 3, leader + 6};
        writer.takeLongestWaitMs();
        for (int node : region) {
            cluster.signal("STOP", node);
        }
        writer.awaitProgress();
        System.out.printf("Losing the quorum leader's region stalled writes for %d ms%n", writer.takeLongestWaitMs());
        for (int node : region) {
            cluster.signal("CONT", node);
        }
    }
}
