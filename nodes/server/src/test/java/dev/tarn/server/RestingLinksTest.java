package dev.tarn.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.ProveEnds;
import dev.tarn.proto.ProvenEnds;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The follower c has two links: to a for the first dataset, and to b for another. */
class RestingLinksTest {
    private static final String KEY = Rig.keys(1).getFirst();
    private static final NodeConfig LOG = new NodeConfig("log", Role.LOG, "east", "z", "log", "", 1, "");

    @TempDir
    Path dir;

    private Rig rig;
    private TestServer leader;
    private TestServer follower;
    private long endError;
    private long proofAgeMs;

    private void start(DatasetSpec.Builder spec) {
        rig = new Rig(dir, spec, List.of(LOG));
        rig.proofs = this::prove;
        rig.place("east", "b", "c");
        rig.addDataset(100);
        rig.place("east", "a", "c");
        leader = rig.server("a");
        follower = rig.server("c");
        rig.put(KEY, "first");
        rig.loop.runFor(15_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private CompletableFuture<Reply> prove(ProveEnds question) {
        CompletableFuture<ProvenEnds.Builder> proofs =
                CompletableFuture.completedFuture(ProvenEnds.newBuilder().setFreshMs(-proofAgeMs));
        for (var asked : question.getPartitionsList()) {
            proofs = proofs.thenCombine(rig.log.endOffsets(Topic.stream(asked.getDatasetId()), 2), (all, ends) -> {
                all.addEndsBuilder().addCopies(KafkaLayout.brokerId(LOG)).setEnd(ends.getFirst() + endError);
                return all;
            });
        }
        return proofs.thenApply(all -> Reply.newBuilder().setProvenEnds(all).build());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdleFollowerStaysFreshWithoutPolls(boolean streamed) {
        start(DatasetSpec.newBuilder());
        rig.change(dataset -> dataset.setStreamed(streamed));
        rig.loop.runFor(3_000);
        assertThat(pollsWhileFresh(60_000)).isLessThanOrEqualTo(4);
    }

    @Test
    void aWriteArrivesAtOnceAtAnyMomentOfARest() {
        start(DatasetSpec.newBuilder());
        for (int i = 0; i < 100; i++) {
            pollsWhileFresh(i % 10 == 0 ? 19_900 + i : 7 * i + 1_000 * (i % 3));
            long offset = rig.put(KEY, "v" + i);
            rig.loop.runFor(30);
            assertThat(follower.replica().getPosition()).isGreaterThan(offset);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 500, 990})
    void aSilentLeaderIsPassedOverAsSoonAsEverAndHidesNoWrite(int afterBeatMs) {
        start(DatasetSpec.newBuilder());
        rig.loop.runFor(1_000 - Math.floorMod(rig.loop.nowMs(), 1_000) + afterBeatMs);
        leader.paused = true;
        rig.put(KEY, "second");
        long savedMs = rig.loop.nowMs();
        while (follower.replica().getState().equals("following")) {
            assertThat(rig.loop.nowMs() - savedMs).isLessThan(1_700);
            assertThat(follower.replica().getLagMs()).isGreaterThanOrEqualTo(rig.loop.nowMs() - savedMs - 20);
            rig.loop.runFor(10);
        }
        rig.loop.runFor(1_000);
        assertThat(follower.text(0, KEY)).isEqualTo("second");
    }

    @ParameterizedTest
    @ValueSource(strings = {"silent", "old", "short", "longer"})
    void onlyACurrentProofOfItsOwnPositionKeepsAFollowerFresh(String fault) {
        start(DatasetSpec.newBuilder());
        leader.paused = true;
        switch (fault) {
            case "silent" -> rig.proofs = _ -> new CompletableFuture<>();
            case "old" -> proofAgeMs = 700;
            default -> endError = fault.equals("short") ? -1 : 1;
        }
        rig.loop.runFor(1_850);
        assertThat(follower.replica().getState()).isNotEqualTo("following");
    }

    @Test
    void pollsComeBackWhileTheLogProvesNothingAndEndWhenItDoes() {
        start(DatasetSpec.newBuilder());
        rig.proofs = _ -> new CompletableFuture<>();
        rig.loop.runFor(20_000);
        assertThat(pollsWhileFresh(10_000)).isGreaterThanOrEqualTo(9);
        rig.proofs = this::prove;
        rig.loop.runFor(12_000);
        assertThat(pollsWhileFresh(10_000)).isLessThanOrEqualTo(1);
    }

    @Test
    void aLeaderThatHasGoneStaleIsLeftWithoutWaitingForAWrite() {
        start(DatasetSpec.newBuilder());
        leader.setLogAway(true);
        leader.sendsNoQuestions = true;
        rig.loop.runUntil(6_000, () -> !follower.replica().getState().equals("following"));
    }

    @Test
    void aLeaderThatStopsEndsTheRest() {
        start(DatasetSpec.newBuilder());
        leader.stop();
        rig.loop.runUntil(100, () -> !follower.replica().getState().equals("following"));
    }

    @Test
    void valuesThatExpireNeedTheLeadersRecords() {
        start(DatasetSpec.newBuilder().setTtlMs(3_600_000));
        leader.paused = true;
        rig.loop.runUntil(1_750, () -> !follower.replica().getState().equals("following"));
    }

    private int pollsWhileFresh(long forMs) {
        leader.pollsReceived = 0;
        for (long leftMs = forMs; leftMs > 0; leftMs -= 100) {
            rig.loop.runFor(Math.min(100, leftMs));
            assertThat(follower.replica().getState()).isEqualTo("following");
            assertThat(follower.replica().getLagMs()).isLessThan(1_100);
        }
        return leader.pollsReceived;
    }
}
