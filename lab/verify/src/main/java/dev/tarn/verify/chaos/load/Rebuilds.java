package dev.tarn.verify.chaos.load;

import static dev.tarn.local.Layout.REGIONS;
import static dev.tarn.verify.chaos.load.Heavy.format;

import com.google.common.base.Stopwatch;
import dev.tarn.bench.Load;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.client.Admin;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.protocol.config.Role;
import dev.tarn.verify.chaos.Run;
import dev.tarn.verify.chaos.bed.Testbed;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Servers come back with empty disks. */
final class Rebuilds {
    static final String DATA = "value_bytes = 1024\nbatch_keys = 100\npartitions = 72\nreads_per_second = 0\n";
    private static final int CLIENTS = 2;
    private static final int DRAIN_SECOND = 10;
    private static final int WARMUP_SECONDS = 15;
    private static final long POLL_MS = 20;
    private static final long PATIENCE_MS = 180_000;
    private static final double SHARE_OF_PLAIN_COPY = 0.7;
    /** Pushes of the same rows are framed in slightly different blocks. */
    private static final double FRAMING = 1.001;

    private static final double TURN_BYTES_PER_SECOND = 512 << 20;
    private static final double SLOWER_SAVES = 1.5;

    private Rebuilds() {}

    /** The drained region loses all its servers' disks, and each other region one. */
    static void storm(Run run) {
        Workload workload = Workload.of(
                DATA,
                "keys = " + run.fullOrShort(2_200_000, 200_000),
                "reads_per_second = " + run.fullOrShort(2_000, 500),
                "writes_per_second = 1000",
                "warmup_seconds = " + WARMUP_SECONDS,
                "seconds = 100",
                "read_steps = [{at_second = " + DRAIN_SECOND + ", times = 1.5}]");
        Workload other = Workload.of(DATA, "partitions = 12", "keys = " + run.fullOrShort(200_000, 20_000));
        String drained = REGIONS.getLast();
        Admin admin = run.client(Heavy.REGION).admin();
        try (Heavy read = new Heavy(run, "read", workload, CLIENTS);
                Heavy pushed = new Heavy(run, "pushed", other, 0);
                Pinning pinning = new Pinning(run)) {
            double bytesPerPush = logBytesOfOnePush(run, pushed);
            pinning.separateMachines();
            pinning.separateLogNodes();
            CompletableFuture<List<WindowReport>> load = read.startWithProbe(workload);
            run.sleep((WARMUP_SECONDS + DRAIN_SECOND) * 1000L);
            run.mark("Drain " + drained);
            run.await("The drain", admin.setRegionDrained(drained, true));
            List<LocalNode> victims = new ArrayList<>(run.bed().nodes(Role.SERVER, drained));
            Run.otherRegions(drained)
                    .forEach(region ->
                            victims.add(run.bed().nodes(Role.SERVER, region).getLast()));
            rebuildDuringPushes(run, victims, () -> pinning.elsewhere(pushed::push), bytesPerPush);
            run.demand().that("The load outlasts the rebuild", !load.isDone(), load.isDone() ? "no" : "yes");
            List<WindowReport> windows = read.finish(load);
            run.await("The restore", admin.setRegionDrained(drained, false));
            List<WindowReport> during = windows.subList(DRAIN_SECOND / Load.WINDOW_SECONDS, windows.size());
            read.demandUnharmed("Before", windows.subList(0, 1));
            read.demandUnharmed("From the drain on", during);
            read.demandUnder(
                    "Save p99, at 1.5 times the usual,",
                    SLOWER_SAVES * windows.getFirst().saveP99Ms(),
                    during,
                    WindowReport::saveP99Ms);
            read.demandUnder("Save to readable, p99", 2_000, during, WindowReport::readableP99Ms);
            read.demandUnder("Save to readable, longest", 10_000, during, WindowReport::readableMaxMs);
        }
    }

    /** Each region's leaders read it from the log once. */
    private static double logBytesOfOnePush(Run run, Heavy pushed) {
        double before = baseBytesFromLog(run);
        run.bed().withoutDelay(pushed::push);
        return baseBytesFromLog(run) - before;
    }

    private static void rebuildDuringPushes(Run run, List<LocalNode> victims, Runnable push, double bytesPerPush) {
        List<ReplicaReport> lost = replicas(run, victims).toList();
        wipe(run, victims);
        double rereadBefore = rereadBytes(run);
        double inTurnsBefore = baseBytesInTurns(run);
        double fromLogBefore = baseBytesFromLog(run);
        Stopwatch watch = Stopwatch.createStarted();
        CompletableFuture<Long> rebuiltMs = Heavy.inBackground(() -> {
            awaitServing(run, victims, lost.size());
            return watch.elapsed().toMillis();
        });
        int pushes = 0;
        for (; !rebuiltMs.isDone(); pushes++) {
            push.run();
        }
        String size = format(
                "%d replicas and %.1f GB in %.1f s, beside %d pushes",
                lost.size(), bytes(lost) / 1e9, rebuiltMs.join() / 1e3, pushes);
        run.mark("Rebuilt " + size);
        run.demand().that("All is rebuilt", true, size);
        long reread = (long) (rereadBytes(run) - rereadBefore);
        run.demand().none("No byte of a base is read from the log again without a turn", figures -> reread);
        double fromLog = baseBytesFromLog(run) - fromLogBefore;
        double due = pushes * bytesPerPush;
        String measured = format("%.0f MB, of which the pushes are %.0f MB", fromLog / 1e6, due / 1e6);
        run.demand().that("Each region reads a running push from the log once", fromLog <= FRAMING * due, measured);
        boundTurns(run, baseBytesInTurns(run) - inTurnsBefore, bytes(lost), rebuiltMs.join() / 1e3);
    }

    private static void boundTurns(Run run, double readBytes, double lostBytes, double seconds) {
        String read = format("%.0f MB in %.1f s, for %.0f MB lost", readBytes / 1e6, seconds, lostBytes / 1e6);
        run.demand().that("Turns at the log read no more than was lost", readBytes <= FRAMING * lostBytes, read);
        double capBytes =
                seconds * TURN_BYTES_PER_SECOND * run.bed().nodes(Role.LOG).size();
        run.demand().that("Turns read at most 512 MiB/s from each log node", readBytes <= capBytes, read);
    }

    static void speed(Run run) {
        Workload data = Workload.of(DATA, "partitions = 12", "keys = " + run.fullOrShort(2_200_000, 200_000));
        try (Heavy _ = new Heavy(run, "idle", data, 0)) {
            run.withoutTraffic(() -> timeRebuild(run, Heavy.servers(run).getLast()));
        }
    }

    private static void timeRebuild(Run run, LocalNode server) {
        List<LocalNode> victim = List.of(server);
        List<ReplicaReport> lost = replicas(run, victim).toList();
        double plainRate = PlainCopy.bytesPerSecond(Path.of(server.config().dir()));
        wipe(run, victim);
        while (replicas(run, victim).findAny().isEmpty()) {
            run.sleep(POLL_MS);
        }
        Stopwatch watch = Stopwatch.createStarted();
        for (double share : new double[] {0.01, 0.25, 0.5, 0.75, 0.99}) {
            while (bytes(replicas(run, victim).toList()) < share * bytes(lost)
                    && watch.elapsed().toMillis() < PATIENCE_MS) {
                run.sleep(POLL_MS);
            }
            run.mark(format(
                    "%.0f%% is copied after %,d ms",
                    100 * share, watch.elapsed().toMillis()));
        }
        awaitServing(run, victim, lost.size());
        double rate = bytes(lost) * 1e3 / (double) watch.elapsed().toMillis();
        String measured = format(
                "%.0f%%: %.0f MB/s against %.0f, for %.1f GB",
                100 * rate / plainRate, rate / 1e6, plainRate / 1e6, bytes(lost) / 1e9);
        run.demand().that("A rebuild reaches 70% of a plain copy", rate >= SHARE_OF_PLAIN_COPY * plainRate, measured);
    }

    private static void wipe(Run run, List<LocalNode> victims) {
        run.faults().kill(victims);
        run.faults().wipe(victims);
        run.faults().heal();
    }

    /** Until each has served once, since a drained region is a little late for every push. */
    private static void awaitServing(Run run, List<LocalNode> servers, int replicas) {
        Set<String> served = new HashSet<>();
        long deadlineMs = run.nowMs() + PATIENCE_MS;
        while (served.size() < replicas) {
            if (run.nowMs() > deadlineMs) {
                throw new IllegalStateException("The servers were not rebuilt in " + PATIENCE_MS / 1000 + " s");
            }
            run.sleep(POLL_MS * servers.size());
            for (LocalNode server : servers) {
                replicas(run, List.of(server))
                        .filter(ReplicaReport::getServing)
                        .forEach(it -> served.add(server.name() + " " + it.getDatasetId() + " " + it.getPartition()));
            }
        }
    }

    private static Stream<ReplicaReport> replicas(Run run, List<LocalNode> servers) {
        return servers.stream()
                .flatMap(server -> run.bed().describe(server).stream())
                .flatMap(report -> report.getReplicasList().stream());
    }

    private static double bytes(List<ReplicaReport> replicas) {
        return replicas.stream()
                .mapToDouble(replica -> (double) replica.getDiskBytes())
                .sum();
    }

    private static double baseBytesFromLog(Run run) {
        return Testbed.metric(run.bed().nodes(Role.SERVER), "tarn_server_base_bytes_total", "source=\"log\"");
    }

    private static double baseBytesInTurns(Run run) {
        return Testbed.metric(run.bed().nodes(Role.SERVER), "tarn_server_base_bytes_total", "source=\"log_turn\"");
    }

    private static double rereadBytes(Run run) {
        return Testbed.metric(run.bed().nodes(Role.SERVER), "tarn_server_base_reread_bytes_total");
    }
}
