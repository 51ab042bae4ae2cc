package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaClients;
import dev.tarn.log.KafkaLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** East has the nodes 0 and 3, and so has half the votes whenever both vote. */
@Tag("long")
class VotersIT {
    private static final int[] ALL = {0, 1, 2, 3};
    private static final int[] EAST = {0, 3};

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    @Test
    void aNodeTakesNoVoteByItselfAndFollowsAgainAfterItHasSkippedEpochs() throws Exception {
        try (LogCluster cluster = new LogCluster(root, ALL.length)) {
            cluster.start(ALL);
            cluster.awaitReady(ALL);
            try (Writer writer = new Writer(cluster.config)) {
                cluster.stopCleanly(3);
                cluster.files(3).metadata().skipEpochs(0);
                cluster.startWithVoters(2, 3);
                cluster.awaitReady(3);
                assertThat(voters(cluster)).containsExactly(0, 1, 2);

                destroyEast(cluster);
                writer.awaitProgress();
                assertThat(writer.lostAsSeenFrom("west")).isZero();
            }
        }
    }

    @Test
    void theLogComesBackAfterTheRegionWithHalfTheVotesWasDestroyed() throws Exception {
        try (LogCluster cluster = new LogCluster(root, ALL.length)) {
            // The leader would leave that state at once, unless the cluster file asked for it.
            cluster.startWithVoters(2, ALL);
            cluster.awaitReady(ALL);
            try (Writer writer = new Writer(cluster.config)) {
                cluster.awaitInSync(Writer.TOPIC, 3);
                writer.awaitProgress();
                assertThat(voters(cluster)).containsExactly(0, 1, 2, 3);

                destroyEast(cluster);
                cluster.kill(1, 2);
                cluster.start(ALL);
                cluster.awaitReady(ALL);
                cluster.awaitInSync(Writer.TOPIC, 3);
                writer.awaitProgress();
                LogCluster.eventually(
                        "each region has one vote", () -> voters(cluster).equals(List.of(0, 1, 2)));
                assertThat(writer.lostAsSeenFrom("east")).isZero();
                writer.awaitFollowedWithoutGaps();
            }
        }
    }

    private static void destroyEast(LogCluster cluster) throws IOException {
        cluster.kill(EAST);
        for (int node : EAST) {
            cluster.wipe(node);
        }
    }

    private static List<Integer> voters(LogCluster cluster) throws Exception {
        List<Integer> ids =
                cluster.config.nodes().stream().map(KafkaLayout::brokerId).toList();
        try (Admin admin = new KafkaClients(cluster.config).admin()) {
            return admin.describeMetadataQuorum().quorumInfo().get().voters().stream()
                    .map(voter -> ids.indexOf(voter.replicaId()))
                    .sorted()
                    .toList();
        }
    }
}
