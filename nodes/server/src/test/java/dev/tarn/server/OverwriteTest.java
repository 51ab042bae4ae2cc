package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.server.work.Resources;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One key is overwritten at 2 MB/s on a server with a disk of 16 MiB, beside a second dataset. */
class OverwriteTest {
    private static final long BYSTANDER = 8;
    private static final String KEY = Rig.keys(1).getFirst();
    private static final String FILLER = "x".repeat(100_000);

    private Rig rig;
    private TestServer server;
    private Topic bystander;
    private int written;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        bystander = rig.addDataset(BYSTANDER);
        server = rig.server("w");
        rig.replicas().forEach(TestServer::stop);
        server.machine = new Resources.Machine(1, 16 << 20, 1L << 40, 1L << 40);
        server.start();
        rig.loop.runFor(5_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void overwritesThatCompactionKeepsUpWithAreNeverRefused() {
        for (int second = 0; second < 20; second++) {
            overwriteForASecond();
            assertThat(replica(Rig.DATASET).getOutgrown()).isEmpty();
        }
        assertThat(replica(Rig.DATASET).getLagMs()).isLessThan(2_000);
    }

    @Test
    void overwritesThatOutrunCompactionAreRefusedAndHoldUpNoOtherDataset() {
        server.slowWorkHeld = true;
        for (int second = 0; second < 12; second++) {
            overwriteForASecond();
        }
        assertThat(replica(Rig.DATASET).getOutgrown()).isEqualTo("compaction");

        byte[] large = Rig.record(KEY)
                .setPut(ByteString.copyFromUtf8(FILLER.repeat(5)))
                .build()
                .toByteArray();
        long offset = rig.await(rig.log.append(bystander, 0, large));
        rig.loop.runFor(500);
        ReplicaReport other = replica(BYSTANDER);
        assertThat(other.getPosition()).isGreaterThan(offset);
        assertThat(other.getOutgrown()).isEmpty();
        assertThat(other.getOutOfRoom()).isFalse();

        server.slowWorkHeld = false;
        rig.loop.runUntil(30_000, () -> replica(Rig.DATASET).getOutgrown().isEmpty());
        assertThat(server.text(0, KEY)).isEqualTo(FILLER + written);
    }

    private void overwriteForASecond() {
        for (int i = 0; i < 20; i++) {
            rig.put(KEY, FILLER + ++written);
            rig.loop.runFor(50);
        }
    }

    private ReplicaReport replica(long datasetId) {
        return server.report().getReplicasList().stream()
                .filter(replica -> replica.getDatasetId() == datasetId)
                .findFirst()
                .orElseThrow();
    }
}
