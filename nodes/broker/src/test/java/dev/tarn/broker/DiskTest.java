package dev.tarn.broker;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import dev.tarn.proto.DiskPhase;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    private ClusterConfig cluster;
    private NodeConfig node;
    private Path stamp;
    private Disk disk;

    @BeforeEach
    void join(@TempDir Path root) throws Exception {
        cluster = LogNodes.cluster(root, 12000, 3);
        node = cluster.nodes().getFirst();
        stamp = Files.createDirectories(Path.of(node.dir())).resolve("stamp");
        disk = open();
        assertThat(disk.stamp().getPhase()).isEqualTo(DiskPhase.DISK_NEW);
        new KafkaFiles(cluster, node).format(Map.of());
        disk.update(next -> next.setPhase(DiskPhase.DISK_JOINED));
    }

    @Test
    void theHighestWitnessedTickOutlivesARestart() throws IOException {
        disk.report("log1", 7);
        disk.report("log1", 3);
        disk.update(next -> next);
        assertThat(open().report("log1", 0).getWitnessed()).isEqualTo(7);
        assertThat(open().stamp().getPhase()).isEqualTo(DiskPhase.DISK_JOINED);
    }

    @Test
    void aCopyIsKnownAndStaysKnownAfterItsStampIsRewritten() throws IOException {
        Path copy = Files.copy(stamp, stamp.resolveSibling("copy"), COPY_ATTRIBUTES);
        Files.move(copy, stamp, REPLACE_EXISTING);
        open().update(next -> next);
        assertThat(open().stamp().getPhase()).isEqualTo(DiskPhase.DISK_COPIED);
    }

    @Test
    void anOldStampWrittenOverTheCurrentOneIsACopyToo() throws IOException {
        byte[] old = Files.readAllBytes(stamp);
        disk.update(next -> next.setTick(1));
        Files.write(stamp, old);
        assertThat(open().stamp().getPhase()).isEqualTo(DiskPhase.DISK_COPIED);
    }

    @Test
    void dataWithADamagedOrMissingStampIsNeverTakenForANewDisk() throws IOException {
        byte[] bytes = Files.readAllBytes(stamp);
        bytes[10] ^= 1;
        Files.write(stamp, bytes);
        assertThat(open().stamp().getPhase()).isEqualTo(DiskPhase.DISK_LOST);
        Files.delete(stamp);
        assertThat(open().stamp().getPhase()).isEqualTo(DiskPhase.DISK_LOST);
    }

    @Test
    void aKafkaFolderOfSomeoneElsesIsRefusedAndNotErased() throws IOException {
        Files.delete(stamp);
        Path identity = Files.writeString(stamp.resolveSibling("kafka/meta.properties"), "cluster.id=theirs");
        assertThatThrownBy(this::open).hasMessageContaining("would be erased");
        Files.delete(identity);
        assertThatThrownBy(this::open).hasMessageContaining("would be erased");
    }

    @Test
    void aMetadataLogThatEndsTooEarlyIsLost() throws IOException {
        disk.update(next -> next.setMetadataEnd(5));
        assertThat(open().stamp().getPhase()).isEqualTo(DiskPhase.DISK_LOST);
    }

    @Test
    void anotherClustersDiskAndANewerFormatAreRefused() throws IOException {
        assertThatThrownBy(() -> Disk.open("other", node, new KafkaFiles(cluster, node)))
                .hasMessageContaining("belongs to log0 of cluster test12000");
        int checksum = Hashing.crc32c().hashBytes(new byte[] {0, 0, 0, 2}).asInt();
        Files.write(stamp, ByteBuffer.allocate(8).putInt(2).putInt(checksum).array());
        assertThatThrownBy(this::open).hasMessageContaining("newer release");
    }

    @Test
    void theStampOfTheFirstReleaseIsRead() throws IOException {
        assertThat(new StampFile(Path.of("src/test/resources/format-1/stamp")).read())
                .hasValueSatisfying(read -> {
                    assertThat(read.getNode()).isEqualTo("east-log-1");
                    assertThat(read.getPhase()).isEqualTo(DiskPhase.DISK_JOINED);
                    assertThat(read.getFoundersMap()).hasSize(3);
                });
    }

    private Disk open() throws IOException {
        return Disk.open(cluster.id(), node, new KafkaFiles(cluster, node));
    }
}
