package dev.tarn.verify.chaos.load;

import static dev.tarn.verify.chaos.load.Heavy.format;

import com.google.common.collect.Iterables;
import dev.tarn.bench.Load;
import dev.tarn.bench.Tools;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.verify.chaos.Run;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;

/** Reads stay quick while one server doesn't, and from a client's first on. */
final class Tails {
    private static final String WORKLOAD = """
            keys = 100_000
            partitions = 12
            value_bytes = 1024
            batch_keys = 100
            writes_per_second = 1000
            warmup_seconds = 15
            seconds = 40
            """;
    private static final List<String> WINDOWS = List.of("With all well", "One paused", "One limping", "One killed");
    private static final int CLIENTS = 2;
    private static final double P999_LIMIT_MS = 20;
    private static final long FAULT_AFTER_MS = 1_000;
    private static final long FAULT_MS = 7_000;
    private static final long LIMP_STALL_MS = 40;
    private static final long LIMP_STEP_MS = 10;
    private static final int NEW_CLIENTS = 5;

    private Tails() {}

    static void sickServer(Run run) {
        sickServer(run, CLIENTS);
    }

    static void sickServer(Run run, int clients) {
        Workload workload = Workload.of(WORKLOAD, "reads_per_second = " + run.fullOrShort(3_000, 500));
        try (Heavy heavy = new Heavy(run, "tails", workload, clients)) {
            heavy.demandAbroad("Through all three", 0.001, () -> throughFaults(run, heavy, workload));
            timeFirstReads(run, heavy);
        }
    }

    private static void throughFaults(Run run, Heavy heavy, Workload workload) {
        List<LocalNode> servers = Heavy.servers(run);
        CompletableFuture<List<WindowReport>> load = heavy.start(workload);
        long startMs = run.nowMs() + 1000L * workload.warmupSeconds();
        awaitWindow(run, startMs, 1);
        run.faults().pause(servers.subList(0, 1));
        run.sleep(FAULT_MS);
        run.faults().resume(servers.subList(0, 1));
        awaitWindow(run, startMs, 2);
        limp(run, servers.get(1));
        awaitWindow(run, startMs, 3);
        run.faults().kill(servers.subList(2, 3));
        List<WindowReport> windows = heavy.finish(load);
        for (int i = 0; i < windows.size(); i++) {
            List<WindowReport> window = windows.subList(i, i + 1);
            heavy.demandUnharmed(WINDOWS.get(i), window);
            heavy.demandUnder(WINDOWS.get(i) + ": read p99.9", P999_LIMIT_MS, window, WindowReport::p999Ms);
        }
    }

    private static void awaitWindow(Run run, long startMs, int window) {
        run.sleep(Math.max(0, startMs + 1000L * Load.WINDOW_SECONDS * window + FAULT_AFTER_MS - run.nowMs()));
    }

    /** It runs for a fifth of the time, so it answers everything, and sometimes in time. */
    private static void limp(Run run, LocalNode server) {
        run.mark("Make " + server.name() + " limp");
        for (long endMs = run.nowMs() + FAULT_MS; run.nowMs() < endMs; run.sleep(LIMP_STEP_MS)) {
            server.pause();
            run.sleep(LIMP_STALL_MS);
            server.resume();
        }
    }

    private static void timeFirstReads(Run run, Heavy heavy) {
        String[] command = run.bed().javaCommand(Heavy.REGION, FirstRead.class, heavy.name());
        List<Double> tookMs = DoubleStream.generate(() -> Double.parseDouble(
                        Iterables.getLast(Tools.run(command).lines().toList())))
                .limit(NEW_CLIENTS)
                .sorted()
                .boxed()
                .toList();
        String measured = format("%.1f to %.1f ms", tookMs.getFirst(), tookMs.getLast());
        run.demand()
                .that("A new process's first read takes under 5 ms", tookMs.getLast() < Heavy.P99_LIMIT_MS, measured);
    }
}
