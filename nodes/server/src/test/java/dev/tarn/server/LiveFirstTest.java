package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.server.replication.Timing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** H1420. Server a leads five partitions and b four more, and each has a steady stream. */
class LiveFirstTest {
    private static final double FAST_BYTES_PER_SECOND = 1e9;

    private Rig rig;
    private TestServer a;
    private TestServer b;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        a = rig.server("a");
        b = rig.server("b");
        List<Topic> streams = new ArrayList<>(List.of(Rig.STREAM));
        LongStream.range(100, 105).forEach(id -> streams.add(rig.addDataset(id)));
        rig.place("east", "b", "a", "c");
        LongStream.range(105, 109).forEach(id -> streams.add(rig.addDataset(id)));
        byte[] put = Rig.record(Rig.keys(1).getFirst())
                .setPut(ByteString.copyFromUtf8("value"))
                .build()
                .toByteArray();
        rig.loop.repeat(200, () -> streams.forEach(stream -> rig.log.append(stream, 0, put)));
        rig.loop.runFor(5_000);
    }

    @AfterEach
    void stop() {
        rig.replicas().forEach(TestServer::releaseBulkWork);
        rig.close();
    }

    @Test
    void aSlowServerDoesNotBlameTheLogAndSoLeavesAStaleLeader() {
        b.liveWorkWaitMs = 1_500;
        rig.loop.runFor(10_000);

        assertThat(states(b)).contains("following");

        a.setLogAway(true);
        rig.loop.runFor(6_000);

        assertThat(states(b)).doesNotContain("following");
    }

    @Test
    void aSlowFollowerDoesNotBlameItsLeader() {
        TestServer c = rig.server("c");
        c.liveWorkWaitMs = 2_600;
        int probes = a.probesReceived;

        rig.loop.runFor(20_000);

        assertThat(a.probesReceived).as("searches for another source").isEqualTo(probes);
        assertThat(states(c)).containsOnly("following");
        assertThat(c.replica().getLagMs()).isGreaterThan(Timing.STALE_MS);
    }

    @Test
    void aSlowServerStaysWithASlowLeaderSinceTheLogWouldCostItMore() {
        TestServer c = rig.server("c");
        c.liveWorkWaitMs = 1_500;
        rig.loop.runFor(5_000);
        a.liveWorkWaitMs = 1_200;
        b.liveWorkWaitMs = 1_200;

        for (int second = 0; second < 30; second++) {
            rig.loop.runFor(1_000);
            assertThat(states(c)).containsOnly("following");
            assertThat(c.replica().getLagMs()).isLessThan(10_000);
        }
    }

    @Test
    void aSlowServerGoesBackFromTheLogToItsLeader() {
        TestServer c = rig.server("c");
        a.setLogAway(true);
        b.setLogAway(true);
        rig.loop.runFor(4_000);
        c.liveWorkWaitMs = 1_500;
        rig.loop.runFor(10_000);
        assertThat(states(c)).contains("leading");

        a.setLogAway(false);
        b.setLogAway(false);
        rig.loop.runFor(10_000);

        assertThat(states(c)).containsOnly("following");
    }

    @Test
    void aServingReplicaCatchesUpWithoutSpareThreads() {
        TestServer w = rig.server("w");
        w.heldBulkWork = new ArrayList<>();
        w.setLogAway(true);

        rig.loop.runFor(30_000);

        assertThat(w.report().getReplicasList()).allMatch(replica -> replica.getLagMs() < 10_000);
    }

    /** A live thread would wait for the writer, which a starved spare thread may hold. */
    @Test
    void aReplicaThatHasYetToCatchUpTakesNoLiveThread() throws IOException {
        TestServer c = rig.server("c");
        c.wipe();
        c.heldBulkWork = new ArrayList<>();
        c.liveJobs = 0;
        c.start();

        rig.loop.runFor(5_000);

        assertThat(c.report().getReplicasList()).isNotEmpty().noneMatch(ReplicaReport::getServing);
        assertThat(c.liveJobs).isZero();
        c.releaseBulkWork();
        rig.awaitServing("c");
    }

    @Test
    void aLateLogCutsNoBudget() {
        rig.replicas().forEach(server -> server.log.setDelayMs(() -> 3_000));

        for (int second = 0; second < 20; second++) {
            rig.loop.runFor(1_000);
            assertThat(rig.replicas()).allMatch(server -> budget(server) > FAST_BYTES_PER_SECOND);
        }
        assertThat(a.replica().getLagMs()).isGreaterThan(Timing.STALE_MS);
    }

    @Test
    void aServerThatHoldsItsStreamUpCutsItsOwnBudgetAlone() {
        a.liveWorkWaitMs = 1_500;

        rig.loop.runFor(10_000);

        assertThat(budget(a)).isLessThan(20e6);
        assertThat(budget(rig.server("c"))).isGreaterThan(FAST_BYTES_PER_SECOND);
    }

    private static List<String> states(TestServer server) {
        return server.report().getReplicasList().stream()
                .map(ReplicaReport::getState)
                .toList();
    }

    private static double budget(TestServer server) {
        return server.meters
                .get("tarn.server.budget.in.bytes.per.second")
                .gauge()
                .value();
    }
}
