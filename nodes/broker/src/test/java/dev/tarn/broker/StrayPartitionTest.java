package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrayPartitionTest {
    private static final String STRAY = ".73581429d732474fb8fcf6c9c32d29ed-stray";

    @Test
    void onlyTheStraysOfDeletedTopicsAreDeleted(@TempDir Path dir) throws IOException {
        NodeConfig node = new NodeConfig("log", Role.LOG, "east", "z", "localhost", "127.0.0.1", 1, dir.toString());
        KafkaFiles files = new KafkaFiles(new ClusterConfig("id", List.of(node)), node);
        Path gone = Files.createDirectories(files.dir().resolve("gone-0" + STRAY));
        Path mistaken = Files.createDirectories(files.dir().resolve("live-0" + STRAY));
        Path kept = Files.createDirectories(files.dir().resolve("kept-0"));

        files.deleteStrays("live"::equals);
        assertThat(gone).doesNotExist();
        assertThat(mistaken).exists();
        assertThat(kept).exists();
    }
}
