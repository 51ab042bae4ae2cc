package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.server.replication.Timing;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** As in a large region, a and b lead only five partitions each, and follow each other's. The log has stalled for all. */
class LateLogTest {
    private Rig rig;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        LongStream.range(100, 105).forEach(rig::addDataset);
        rig.place("east", "b", "a", "c");
        LongStream.range(105, 109).forEach(rig::addDataset);
        rig.loop.runFor(5_000);
        rig.replicas().forEach(server -> server.setLogAway(true));
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void followersStayWithALeaderThatIsStaleOrSlow() {
        assertFollowingFor(3_000);

        rig.server("a").paused = true;
        assertFollowingFor(1_500);
        rig.server("a").paused = false;

        assertFollowingFor(3_000);
    }

    @Test
    void theyStillLeaveOneThatIsSilent() {
        rig.loop.runFor(3_000);

        rig.server("a").cutOff = true;
        rig.loop.runFor(5_500);

        assertThat(following()).isZero();
    }

    @Test
    void aLagThatNoCopyCausesHoldsBackNoRebuild() {
        rig.loop.runFor(4_000);

        assertThat(rig.server("b").replica().getLagMs()).isGreaterThan(Timing.STALE_MS);
        assertThat(rig.server("b").report().getStrained())
                .as("strained without copying")
                .isFalse();
    }

    private void assertFollowingFor(long ms) {
        for (int step = 0; step < ms / 100; step++) {
            rig.loop.runFor(100);
            assertThat(following()).isEqualTo(5);
        }
    }

    private long following() {
        return rig.server("b").report().getReplicasList().stream()
                .filter(replica -> replica.getState().equals("following"))
                .count();
    }
}
