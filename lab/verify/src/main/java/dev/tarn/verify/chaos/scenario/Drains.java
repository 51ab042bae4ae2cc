package dev.tarn.verify.chaos.scenario;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.client.Admin;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.protocol.config.Role;
import dev.tarn.push.PushResult;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clients follow a drain, and come back. */
final class Drains {
    private static final long FOLLOW_MS = 2_000;
    private static final long WATCH_MS = 4_000;

    private Drains() {}

    static void region(Run run) {
        String region = run.any(REGIONS);
        List<LocalNode> servers = run.bed().nodes(Role.SERVER, region);
        Admin admin = run.client(run.any(REGIONS)).admin();
        run.mark("Drain " + region);
        watchReadsLeave(run, servers, admin.setRegionDrained(region, true));
        run.push(region);
        run.mark("Restore " + region);
        watchReadsReturn(run, servers, admin.setRegionDrained(region, false));
    }

    /** The faults of {@code rebuild-storm}, without the size and the limits on latency that need a quiet machine. */
    static void rebuild(Run run) {
        String region = run.any(REGIONS);
        String other = run.any(Run.otherRegions(region));
        List<LocalNode> servers = run.bed().nodes(Role.SERVER, region);
        Admin admin = run.client(other).admin();
        run.mark("Drain " + region);
        watchReadsLeave(run, servers, admin.setRegionDrained(region, true));

        List<LocalNode> victims = new ArrayList<>(servers);
        Run.otherRegions(region).forEach(rest -> victims.add(run.line(rest, 0).getFirst()));
        long lostMs = run.nowMs();
        run.faults().kill(victims);
        run.faults().wipe(victims);
        CompletableFuture<PushResult> push = run.startPush(other);
        run.faults().heal();
        run.await("The push", push);
        boolean rebuilt = run.awaitReplicas();
        long rebuiltMs = run.nowMs();
        run.demand().that("All is rebuilt", rebuilt, "%,d ms".formatted(rebuiltMs - lostMs));
        run.demand().none("No write fails", figures -> {
            var meanwhile = figures.between(lostMs, rebuiltMs);
            return (long) meanwhile.writes().size() - meanwhile.saved().size();
        });
        run.demand()
                .count(
                        "Writes go on",
                        figures -> figures.between(lostMs, rebuiltMs).saved().size(),
                        n -> n > 0);
        run.mark("Restore " + region);
        watchReadsReturn(run, servers, admin.setRegionDrained(region, false));
    }

    static void server(Run run) {
        List<LocalNode> server = run.line(run.any(REGIONS), 0).subList(0, 1);
        String name = server.getFirst().name();
        Admin admin = run.client(run.any(REGIONS)).admin();
        run.mark("Drain " + name);
        watchReadsLeave(run, server, admin.setServerDrained(name, true));
        run.faults().kill(server);
        run.recover();
        run.mark("Restore " + name);
        watchReadsReturn(run, server, admin.setServerDrained(name, false));
    }

    private static void watchReadsLeave(Run run, List<LocalNode> servers, CompletableFuture<?> drain) {
        long drainedMs = run.nowMs();
        long lastReadMs = drainedMs;
        for (double keys = keysRead(servers); run.nowMs() < drainedMs + WATCH_MS; run.sleep(100)) {
            double now = keysRead(servers);
            lastReadMs = now > keys ? run.nowMs() : lastReadMs;
            keys = now;
        }
        run.await("The drain", drain);
        long tookMs = lastReadMs - drainedMs;
        run.demand().within("Clients leave", FOLLOW_MS, figures -> tookMs);
    }

    private static void watchReadsReturn(Run run, List<LocalNode> servers, CompletableFuture<?> restore) {
        long restoredMs = run.nowMs();
        double keys = keysRead(servers);
        boolean returned = Poll.until(Duration.ofMinutes(1), () -> keysRead(servers) > keys);
        long tookMs = run.nowMs() - restoredMs;
        run.await("The restore", restore);
        run.demand().that("Clients return", returned, returned ? "yes" : "no");
        run.demand().within("Clients return", FOLLOW_MS, figures -> tookMs);
    }

    private static double keysRead(List<LocalNode> servers) {
        return Testbed.metric(servers, "tarn_read_keys_total");
    }
}
