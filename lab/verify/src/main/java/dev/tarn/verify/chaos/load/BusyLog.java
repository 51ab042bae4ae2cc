package dev.tarn.verify.chaos.load;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.LogWatch;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Promise;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The log while it moves as many bytes as it can. */
final class BusyLog {
    private static final double LOSS = 0.03;

    private BusyLog() {}

    static void noFault(Run run) {
        List<LocalNode> log = run.bed().nodes(Role.LOG);
        double before = actions(log);
        try (Heavy heavy = heavy(run)) {
            for (int push = 0; push < run.fullOrShort(3, 1); push++) {
                run.mark("Push at full speed");
                heavy.push();
            }
        }
        run.faults().losePackets(LOSS);
        long lossMs = run.nowMs();
        run.sleep(run.fullOrShort(120_000, 20_000));
        long toMs = run.nowMs();
        long acted = (long) (actions(log) - before);
        run.demand().none("The supervisor benches, moves and resigns nothing", _ -> acted);
        run.demand().within("Writes never pause", 3_000, figures -> figures.writeGapMs(lossMs, toMs, run.partitions()));
    }

    private static double actions(List<LocalNode> log) {
        return Testbed.metric(log, "tarn_log_supervisor_actions_total");
    }

    static void regionDestroyed(Run run) {
        try (Heavy heavy = heavy(run)) {
            String rebuilt = REGIONS.get(1);
            String destroyed = REGIONS.getLast();
            destroy(run, rebuilt);
            run.sleep(LogWatch.RECOVERY_MS);
            run.recover();
            run.mark("Push at full speed");
            CompletableFuture<?> push = Heavy.inBackground(heavy::push);
            run.sleep(2_000);
            long lostMs = run.nowMs();
            destroy(run, destroyed);
            run.await("The push", push);
            run.sleep(LogWatch.RECOVERY_MS);
            long toMs = run.nowMs();
            for (String region : Run.otherRegions(destroyed)) {
                run.demand()
                        .within(
                                "Reads in " + region + " are fresh",
                                Checker.FRESH_MS,
                                figures ->
                                        figures.in(region).between(lostMs, toMs).stalenessMs(lostMs));
            }
            run.recoverUnaided();
        }
    }

    static void refill(Run run) {
        try (Heavy _ = heavy(run)) {
            LogWatch watch = new LogWatch(run);
            String region = REGIONS.getLast();
            List<LocalNode> log = run.bed().nodes(Role.LOG, region);
            run.excuse(Promise.FRESH, region);
            run.faults().kill(log);
            run.faults().wipe(log);
            run.sleep(LogWatch.RECOVERY_MS);
            long backMs = run.nowMs();
            run.recoverUnaided();
            watch.demandP99("While they catch up", Run.otherRegions(region), backMs, 1.5);
        }
    }

    private static void destroy(Run run, String region) {
        run.loseRegion(region);
        run.faults().wipe(run.bed().nodes(region));
    }

    private static Heavy heavy(Run run) {
        return new Heavy(
                run,
                "pushed",
                Workload.of(Rebuilds.DATA, "partitions = 12", "keys = " + run.fullOrShort(100_000, 20_000)),
                0);
    }
}
