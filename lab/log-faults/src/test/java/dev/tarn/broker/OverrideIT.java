package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An override gives up only what no disk at hand has. */
@Timeout(300)
@Tag("long")
class OverrideIT {
    private static final int[] ALL = {0, 1, 2};

    @Test
    void theLogGoesOnWithTheLongestOfThreeShortCopies(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
            throws Exception {
        try (LogCluster cluster = new LogCluster(root, ALL.length)) {
            cluster.start(ALL);
            cluster.awaitReady(ALL);
            List<Sample> samples = new ArrayList<>();
            for (int turn = 0; turn <= ALL.length; turn++) {
                samples.add(new Sample(cluster, ALL));
            }
            long batchBytes = samples.getFirst().bytes(0).length / Sample.RECORDS;
            cluster.kill(ALL);
            // Each node has the longest copy of one, which lacks 10 records. All copies of the last lack as many.
            for (int turn = 0; turn <= ALL.length; turn++) {
                for (int node : ALL) {
                    Path last = samples.get(turn).segment(node, 2);
                    try (FileChannel file = FileChannel.open(last, WRITE)) {
                        file.truncate(Files.size(last)
                                - 10 * batchBytes * (turn == ALL.length ? 1 : 1 + (node + turn) % ALL.length));
                    }
                }
            }

            cluster.start(ALL);
            for (int node : ALL) {
                eventually("it answers", () -> cluster.health(node) != null);
            }
            // One after another, so that the first goes on while the others still claim their old ends.
            eventually("all have gone on", () -> {
                for (int node : ALL) {
                    if (cluster.health(node).getWaiting().contains("is damaged")) {
                        cluster.override(node);
                        eventually(
                                "it goes on",
                                () -> cluster.health(node).getWaiting().isEmpty());
                    }
                }
                return IntStream.of(ALL).allMatch(cluster::ready);
            });
            try (Log log = new KafkaLog(cluster.config, "east")) {
                for (Sample sample : samples) {
                    cluster.awaitInSync(sample.topic, ALL.length);
                    assertThat(log.append(sample.topic, 0, new byte[1]).get()).isEqualTo(Sample.RECORDS - 10);
                }
            }
        }
    }
}
