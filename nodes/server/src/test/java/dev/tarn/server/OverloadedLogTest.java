package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sixty datasets, all led by a and followed by b and c, on a log that gives no proofs. */
class OverloadedLogTest {
    private static final int PARTITIONS = 60;

    private Rig rig;
    private TestServer leader;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        leader = rig.server("a");
        LongStream.range(101, 100 + PARTITIONS).forEach(rig::addDataset);
        rig.loop.runFor(5_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    @Test
    void aSlowLogGetsFewHeartbeatsAndAQuickOneGetsAll() {
        setLogDelay(1_500);
        rig.loop.runFor(6_000);
        double before = leader.count("heartbeats");

        rig.loop.runFor(10_000);
        assertThat(leader.count("heartbeats") - before).isBetween(10.0, 50.0);

        setLogDelay(20);
        rig.loop.runFor(5_000);
        assertAllFresh();
    }

    @Test
    void replicasThatAreAllStaleSeldomSearchTheirPeers() {
        rig.replicas().forEach(server -> server.setLogAway(true));
        rig.loop.runFor(10_000);
        leader.probesReceived = 0;

        rig.loop.runFor(30_000);
        // Three peers, which would each ask for every partition each second.
        assertThat(leader.probesReceived).isBetween(1, 3 * 30 * PARTITIONS / 10);

        rig.replicas().forEach(server -> server.setLogAway(false));
        rig.loop.runFor(10_000);
        assertAllFresh();
        assertThat(rig.server("c").report().getReplicasList())
                .allMatch(replica -> replica.getState().equals("following"));
    }

    @Test
    void followersLeaveALeaderThatAloneIsCutOffFromTheLog() {
        leader.setLogAway(true);
        rig.loop.runFor(6_000);

        for (String name : List.of("b", "c")) {
            assertThat(rig.server(name).report().getReplicasList())
                    .hasSize(PARTITIONS)
                    .allMatch(replica -> replica.getLagMs() < 1_500);
        }
    }

    private void setLogDelay(long ms) {
        rig.replicas().forEach(server -> server.log.setDelayMs(() -> ms));
    }

    private void assertAllFresh() {
        rig.replicas()
                .forEach(server -> assertThat(server.report().getReplicasList())
                        .hasSize(PARTITIONS)
                        .allMatch(replica -> replica.getLagMs() < 1_500));
    }
}
