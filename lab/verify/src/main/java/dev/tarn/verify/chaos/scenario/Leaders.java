package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.local.LocalNode;
import dev.tarn.verify.chaos.Run;
import java.util.List;

/** Leaders that stop and wake without knowing it. */
final class Leaders {
    private static final long TAKEOVER_MS = 3_000;
    private static final long WATCH_MS = 4_500;

    private Leaders() {}

    static void pause(Run run) {
        List<LocalNode> leader = run.line(run.any(REGIONS), 0).subList(0, 1);
        run.faults().pause(leader);
        watchUpdates(run, "through the pause", run.fullOrShort(20_000, 6_000));
        run.faults().resume(leader);
        watchUpdates(run, "once it wakes", WATCH_MS);
    }

    /** A real process can't be stopped at a line of code, so the steps are hit by their times. */
    static void handover(Run run) {
        String region = run.any(REGIONS);
        for (int delayMs : run.fullOrShort(List.of(300, 1_000, 1_500, 2_000, 3_000), List.of(1_500))) {
            List<LocalNode> line = run.line(region, 0);
            List<LocalNode> leader = line.subList(0, 1);
            List<LocalNode> successor = line.subList(1, 2);
            run.faults().pause(leader);
            run.sleep(delayMs);
            run.faults().pause(successor);
            watchUpdates(run, "when the successor pauses " + delayMs + " ms into its takeover", WATCH_MS);
            run.faults().resume(successor);
            run.faults().resume(leader);
            run.sleep(delayMs);
            run.faults().pause(leader);
            watchUpdates(run, "when the leader pauses " + delayMs + " ms into its return", WATCH_MS);
            run.recover();
        }
    }

    /** Waits, and demands that no read meanwhile lacks a write for longer than a takeover may take. */
    static void watchUpdates(Run run, String when, long forMs) {
        long fromMs = run.nowMs();
        run.sleep(forMs);
        run.demand()
                .within(
                        "Updates flow " + when + ",",
                        TAKEOVER_MS,
                        figures -> figures.between(fromMs, fromMs + forMs).stalenessMs(fromMs));
    }
}
