package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrayPartitionTest {
    @Test
    void recoveryLeavesAnIndexThatKafkaCanOpenAndThenTheStrayIsDeleted(@TempDir Path dir) throws Exception {
        NodeConfig node = new NodeConfig("log", Role.LOG, "east", "z", "localhost", "127.0.0.1", 1, dir.toString());
        KafkaFiles files = new KafkaFiles(new ClusterConfig("id", List.of(node)), node);
        Path stray = Files.createDirectories(files.dir().resolve("gone-0.73581429d732474fb8fcf6c9c32d29ed-stray"));
        Path kept = Files.createDirectories(files.dir().resolve("kept-0"));

        files.recover();
        assertThat(Files.size(stray.resolve("00000000000000000000.index")))
                .isLessThanOrEqualTo(BrokerSettings.INDEX_BYTES);

        files.deleteStrays();
        assertThat(stray).doesNotExist();
        assertThat(kept).exists();
    }
}
