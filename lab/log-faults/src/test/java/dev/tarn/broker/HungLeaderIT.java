package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.log.Topic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(400)
@Tag("long")
class HungLeaderIT {
    @Test
    void aLeaderWhoseDiskHungWhileAnotherNodeWasAwayIsReplaced(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3);
                Log log = new KafkaLog(cluster.config, "east")) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            int sound = cluster.quorumLeader();
            int hung = (sound + 1) % 3;
            int away = (sound + 2) % 3;
            Topic topic = new Sample(cluster, hung, sound, away).topic;
            cluster.stopCleanly(away);
            hangDisk(cluster, root, hung);
            log.append(topic, 0, Sample.value(0));
            int hungId = KafkaLayout.brokerId(cluster.config.nodes().get(hung));
            LogCluster.eventually("the hung node is alone in sync, or no longer leads", () -> {
                TopicPartitionInfo partition = cluster.describe(topic).getFirst();
                return partition.isr().size() == 1 || partition.leader().id() != hungId;
            });

            cluster.start(away);
            LogCluster.eventually(
                    "both sound brokers are up",
                    () -> cluster.describe(topic).getFirst().replicas().stream()
                            .filter(replica -> replica.id() != hungId)
                            .noneMatch(Node::isEmpty));

            try (Log later = new KafkaLog(cluster.config, "east")) {
                assertThat(later.append(topic, 0, Sample.value(1)))
                        .as("an append with two sound nodes")
                        .succeedsWithin(Duration.ofSeconds(20));
            }
        }
    }

    /** Its records' syncs wait, and so does the supervisor's probe, which opens a pipe that nobody reads. */
    private static void hangDisk(LogCluster cluster, Path root, int node) throws IOException, InterruptedException {
        Files.createFile(root.resolve("log" + node + ".stalled"));
        Path pipe = root.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        Files.move(pipe, cluster.dir(node).resolve("probe"), StandardCopyOption.ATOMIC_MOVE);
    }
}
