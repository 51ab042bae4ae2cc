package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.net.ThreadLoop;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.check.Verdict;
import dev.tarn.verify.traffic.RecordedPush;
import dev.tarn.verify.traffic.TimedTraffic;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** Pushes that are tried and undone, beneath counters and lists. */
final class Releases {
    private static final long HOLD_MS = 2_000;

    private Releases() {}

    static void merges(Run run) {
        try (ThreadLoop loop = new ThreadLoop("chaos-timed")) {
            TimedTraffic timed = new TimedTraffic(
                    name(run) + "-timed",
                    loop,
                    new SplittableRandom(run.random().nextLong()),
                    REGIONS.stream()
                            .map(region -> run.newClient(region).client())
                            .toList(),
                    System::currentTimeMillis);
            run.await("Creating a dataset with an order column", timed.start(2, 0));
            releaseUnderFaults(run);
            run.await("Its last writes", timed.stop());
            run.await("Reading it back", timed.readBack());
            List<Verdict> broken = timed.broken();
            run.demand()
                    .that(
                            "Late writes and events lose, and the rest count once",
                            broken.isEmpty() && timed.versionsRead() > 1,
                            timed.versionsRead() + " versions read, broken: " + broken);
        }
    }

    private static void releaseUnderFaults(Run run) {
        run.startMerges();
        run.sleep(HOLD_MS);
        RecordedPush.Moment cut = run.await("Taking a cut", run.cut(run.any(REGIONS)));
        run.sleep(HOLD_MS);
        run.await("The push", run.startPush(run.any(REGIONS), cut));

        String trial = run.any(REGIONS);
        String other = Run.otherRegions(trial).getFirst();
        RecordedPush aborted = canary(run, trial);
        run.mark("Abort the canary");
        run.await("The abort", aborted.job().abort("Its trial went badly"));

        // Sessions that saw the canary, and merges whose outcome is unknown, move to the other regions.
        long pushId = canary(run, trial).job().target().pushId();
        long lostMs = run.nowMs();
        run.loseRegion(trial);
        Regions.awaitWrites(run, lostMs, 10_000);
        run.mark("Activate the canary");
        run.await("The activation", run.client(other).admin().releasePush(name(run), pushId));
        run.recoverUnaided();

        Outages.killAll(run, run.bed().nodes(Role.SERVER));
        run.faults().wipe(run.bed().nodes(Role.SERVER));
        run.recoverUnaided();
        run.rollBack(other);
    }

    private static RecordedPush canary(Run run, String region) {
        RecordedPush push = run.await("Beginning a push", run.beginPush(run.client(region)));
        run.await("Loading it", push.hold());
        long pushId = push.job().target().pushId();
        long version = run.await(
                "The canary", run.client(region).admin().tryPush(name(run), pushId, region, Duration.ofMinutes(1)));
        long fromMs = run.nowMs();
        run.mark(region + " tries version " + version);
        run.sleep(HOLD_MS);
        long toMs = run.nowMs();
        run.demand()
                .none(
                        "The canary's region serves nothing older",
                        figures -> figures.in(region).between(fromMs, toMs).reads().stream()
                                .filter(read -> read.version() < version)
                                .count());
        run.demand()
                .count(
                        "Other regions go on with the version before",
                        figures -> figures.between(fromMs, toMs).reads().stream()
                                .filter(read -> read.version() < version)
                                .count(),
                        reads -> reads > 0);
        return push;
    }

    private static String name(Run run) {
        return run.dataset().getSpec().getName();
    }
}
