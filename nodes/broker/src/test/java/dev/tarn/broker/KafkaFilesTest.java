package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.broker.copy.Inventory;
import dev.tarn.protocol.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpointFile;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.LogManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaFilesTest {
    @Test
    void aStartKeepsKafkasNotesOfOtherProgramsTopics(@TempDir Path root) throws IOException {
        ClusterConfig cluster = LogNodes.cluster(root, 1000, 3);
        KafkaFiles files = new KafkaFiles(cluster, cluster.nodes().getFirst());
        OffsetCheckpointFile starts = new OffsetCheckpointFile(
                Files.createDirectories(files.dir())
                        .resolve(LogManager.LOG_START_OFFSET_CHECKPOINT_FILE)
                        .toFile(),
                new LogDirFailureChannel(1));
        TopicPartition foreign = new TopicPartition("orders", 0);
        starts.write(Map.of(foreign, 7L, new TopicPartition("tarn-x-control", 0), 9L));
        files.writeCheckpoints(new Inventory(Map.of()));
        assertThat(starts.read()).isEqualTo(Map.of(foreign, 7L));
    }
}
