package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.log.Log;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.LogWatch;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Keys;
import dev.tarn.verify.history.Promise;
import dev.tarn.verify.traffic.RecordedPush.Moment;
import dev.tarn.verify.traffic.Traffic;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A log that is short of copies, or of space. */
final class LogShortages {
    /** Below the reserve for pushes, and then below that for writes. */
    private static final long NO_PUSH_BYTES = 900 << 20;

    private static final long NO_WRITE_BYTES = 100 << 20;
    private static final long NOTICE_MS = 5_000;
    private static final long LAST_WRITES_MS = 2_000;

    private LogShortages() {}

    /** The one more node leads the quorum, if that survives the region. */
    static void regionAndNode(Run run) {
        String lost = run.any(REGIONS);
        String home = Run.otherRegions(lost).getFirst();
        Moment beforeStall = Moment.byClock(run.nowMs());
        long lostMs = run.nowMs();
        run.loseRegion(lost);
        Regions.awaitWrites(run, lostMs, 10_000);
        run.excuse(Promise.FRESH, null);
        run.faults().kill(List.of(LogWatch.quorumLeader(run)));
        long downMs = run.nowMs();
        demandFreshButForTheLastWrites(run, downMs);
        TarnClient fresh = run.connect(home);
        run.await("Creating a dataset", Traffic.createDataset(fresh, "later", run.partitions(), Duration.ZERO));
        long commandMs = run.nowMs() - downMs;
        run.demand().within("A new client's command works", LogWatch.RECOVERY_MS, _ -> commandMs);
        run.sleep(LogWatch.RECOVERY_MS);
        long fromMs = run.nowMs();
        String early = outcome(run, run.startPush(home, beforeStall));
        run.demand().that("A push as of an earlier time is served", early.isEmpty(), early);
        String pushed = outcome(run, run.startPush(home, Moment.byClock(run.nowMs())));
        run.demand()
                .that(
                        "One as of the present time is served, or refused for want of a stalled partition's end",
                        pushed.isEmpty() || pushed.contains("no copy at hand can prove"),
                        pushed.isEmpty() ? "served" : pushed);
        run.sleep(2L * Log.STREAM_PATIENCE_MS);
        long toMs = run.nowMs();
        run.demand()
                .count(
                        "Other partitions go on saving",
                        figures -> figures.between(fromMs, toMs).saved().stream()
                                .map(write -> Keys.partition(write.key(), run.partitions()))
                                .distinct()
                                .count(),
                        saving -> saving > 0);
        run.demand()
                .within(
                        "Every write ends",
                        2L * Log.STREAM_PATIENCE_MS + 2_000,
                        figures -> figures.between(downMs, fromMs).writes().stream()
                                .mapToLong(write -> write.endMs() - write.startMs())
                                .max()
                                .orElse(0));
        run.await("Deleting a dataset", fresh.admin().deleteDataset("later"));
        run.recoverUnaided();
    }

    /** A partition's last copy can't know that the writes just before the failure were saved, so it doesn't show them. */
    private static void demandFreshButForTheLastWrites(Run run, long downMs) {
        run.demand()
                .none(
                        "No read lacks a write for 10 s, unless it was saved just as the node died",
                        figures -> figures.staleReads().stream()
                                .filter(stale -> stale.ageMs() > Checker.FRESH_MS)
                                .map(stale -> stale.read().startMs() - stale.ageMs())
                                .filter(savedMs -> Math.abs(savedMs - downMs) > LAST_WRITES_MS)
                                .count());
    }

    static void full(Run run) {
        String region = REGIONS.getFirst();
        List<LocalNode> log = run.bed().nodes(Role.LOG);
        run.await("Creating a dataset", Traffic.createDataset(run.client(region), "spare", 1, Duration.ZERO));
        if (!run.faults().leaveFree(log, NO_PUSH_BYTES)) {
            return;
        }
        long tightMs = run.nowMs();
        String pushed = outcome(run, run.startPush(region));
        run.demand().that("A push is refused", pushed.contains("the log has room for"), pushed);
        Regions.awaitWrites(run, tightMs, 2_000);
        String state = LogWatch.state(LogWatch.status(run, region), log.getFirst());
        run.demand().that("The status shows a log node as nearly full", state.equals("nearly full"), state);

        run.faults().leaveFree(log, NO_WRITE_BYTES);
        run.sleep(NOTICE_MS);
        long fromMs = run.nowMs();
        run.await("Deleting a dataset", run.client(region).admin().deleteDataset("spare"));
        run.sleep(2_000);
        long toMs = run.nowMs();
        run.demand()
                .none(
                        "Then writes are refused, while a dataset can still be deleted",
                        figures -> figures.between(fromMs, toMs).saved().size());
        run.recoverUnaided();
        run.sleep(NOTICE_MS);
        run.push(region);
    }

    /** Empty, or why it failed. */
    private static String outcome(Run run, CompletableFuture<?> push) {
        return run.await(
                "The push",
                push.handle((_, failure) ->
                        failure == null ? "" : TarnException.from(failure).getMessage()));
    }
}
