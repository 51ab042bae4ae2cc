package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.local.LocalNode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.LogWatch;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Promise;
import dev.tarn.verify.traffic.RecordedPush.Moment;
import java.time.Duration;
import java.util.List;

/** Wall clocks that are wrong. The checker sees to it that no cut moves, and that nothing expires early or late. */
final class Clocks {
    /** Short enough for values to expire throughout a run, and far shorter than any error of the clocks. */
    static final Duration TIME_TO_LIVE = Duration.ofSeconds(6);

    private static final int HOUR_SECONDS = 3_600;
    private static final int STEP_SECONDS = 600;
    private static final int SKEW_SECONDS = 60;
    private static final long HOLD_MS = 4_000;

    private Clocks() {}

    /** No two regions agree. */
    static void skew(Run run) {
        if (!skew(run, SKEW_SECONDS)) {
            return;
        }
        Outages.killAll(run, run.bed().nodes());
        run.recover();
        demandRefusal(run);
        // The second push begins earlier than the first, by their controllers' clocks.
        run.push(REGIONS.getLast());
        Leaders.pause(run);
        run.push(REGIONS.getFirst());
        pushAsOf(run, REGIONS.getFirst(), run.await("Taking a cut", run.cut(REGIONS.getFirst())));
        run.rollBack(REGIONS.getFirst());
        skew(run, 0);
        Outages.killAll(run, run.bed().nodes());
        run.recoverUnaided();
        run.push(REGIONS.getFirst());
    }

    private static boolean skew(Run run, int seconds) {
        return run.faults().skewClocks(REGIONS.getFirst(), -seconds)
                && run.faults().skewClocks(REGIONS.getLast(), seconds);
    }

    private static void demandRefusal(Run run) {
        String outcome = run.await(
                "The push",
                run.startPush(REGIONS.getFirst(), Moment.byClock(run.nowMs()))
                        .handle((pushed, failure) -> failure == null
                                ? "It is served"
                                : TarnException.from(failure).getMessage()));
        run.demand().that("A push as of a time is refused", outcome.contains("is in doubt"), outcome);
    }

    /** One region starts hours behind, steps to ten minutes ahead, and back to the true time. Then another is lost. */
    static void steps(Run run) {
        String wrong = run.any(REGIONS);
        if (!run.faults().skewClocks(wrong, -3 * HOUR_SECONDS)) {
            return;
        }
        restart(run, wrong);
        pushAsOfATime(run, wrong);
        demandShown(run, wrong, -3 * HOUR_SECONDS);
        for (int seconds : List.of(STEP_SECONDS, 0)) {
            long steppedMs = run.nowMs();
            run.faults().stepClocks(wrong, seconds);
            pushAsOfATime(run, wrong);
            demandShown(run, wrong, seconds);
            Leaders.watchUpdates(run, "with the clock at %+d s".formatted(seconds), HOLD_MS);
            Regions.awaitWrites(run, steppedMs, 0);
        }
        // Only a log node that is in sync can take the lost one's place.
        String lost = Run.otherRegions(wrong).getFirst();
        long lostMs = run.nowMs();
        run.loseRegion(lost);
        Regions.awaitWrites(run, lostMs, 10_000);
        Leaders.watchUpdates(run, "without " + lost, HOLD_MS);
        long watchedMs = run.nowMs();
        run.demand()
                .within(
                        "Its own leaders reach the log, so its lag stays",
                        Checker.FRESH_MS,
                        figures -> figures.in(wrong)
                                .between(watchedMs - HOLD_MS, watchedMs)
                                .highestLagMs());
        pushAsOfATime(run, wrong);
        run.recoverUnaided();
        run.faults().skewClocks(wrong, 0);
        restart(run, wrong);
    }

    private static void restart(Run run, String region) {
        run.excuse(Promise.FRESH, region);
        run.faults().kill(run.bed().nodes(region));
        run.recover();
    }

    private static void pushAsOfATime(Run run, String region) {
        run.sleep(HOLD_MS);
        pushAsOf(run, region, Moment.byClock(run.nowMs()));
    }

    /** Writes go on between the moment and the push. */
    private static void pushAsOf(Run run, String region, Moment moment) {
        run.sleep(HOLD_MS / 2);
        run.await("The push", run.startPush(region, moment));
    }

    private static void demandShown(Run run, String region, int seconds) {
        List<LocalNode> log = run.bed().nodes(Role.LOG, region).subList(0, 1);
        double shown = Testbed.metric(log, "tarn_log_clock_skew_seconds");
        run.demand()
                .that(
                        "The metrics show the clock at %+d s".formatted(seconds),
                        Math.abs(shown - seconds) < 1,
                        "%+.2f s".formatted(shown));
        String state = LogWatch.state(LogWatch.status(run, region), log.getFirst());
        run.demand().that("The status shows it too", state.equals(seconds == 0 ? "up" : "wrong clock"), state);
    }
}
