package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A new cluster for each case, with a producer running. */
@Timeout(400)
abstract class ThreeNodes {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path root;

    LogCluster cluster;
    Writer writer;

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

    final void awaitWhole() {
        cluster.awaitReady(0, 1, 2);
        cluster.awaitInSync(Writer.TOPIC, 3);
        writer.awaitProgress();
    }

    final void awaitOutput(int node, String text) {
        LogCluster.eventually(
                "the node says " + text, () -> cluster.output(node).contains(text));
    }

    final void assertNothingLost(int readerNode) throws Exception {
        assertThat(writer.lostAsSeenFrom(LogCluster.REGIONS.get(readerNode))).isZero();
        writer.awaitFollowedWithoutGaps();
    }
}
