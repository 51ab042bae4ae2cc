package dev.tarn.bench;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.push.PushResult;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * One machine's share of a load that many put on the same dataset. They agree on nothing but the workload's data and a
 * start time, so their windows line up as well as their clocks do.
 *
 * @param start when the warm-up ends and the first window begins
 */
public record SharedRun(
        Workload workload,
        ClusterConfig cluster,
        String region,
        int clients,
        Instant start,
        Consumer<String> progress) {

    public SharedRun {
        Workload.require(workload.events().isEmpty(), "A shared run has no events; push from another command");
        Workload.require(clients >= 1, "There must be at least one client");
    }

    /** Pushes the workload's data as a new version, and creates the dataset first if there is none. */
    public static PushResult push(Workload workload, ClusterConfig cluster, String region, String dataset) {
        try (TarnTarget target = new TarnTarget(cluster, region, dataset, 0, List.of())) {
            if (!target.exists()) {
                target.create(workload, DatasetSpec.newBuilder());
            }
            return target.push(new Corpus(workload), ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE));
        }
    }

    /**
     * Runs this share of the load.
     *
     * @param probe whether to measure save-to-readable too, which takes a client for every region
     */
    public RunResult onDataset(String dataset, boolean probe) {
        try (TarnTarget target = new TarnTarget(cluster, region, dataset, clients, List.of());
                FreshnessProbe freshness = probe ? new FreshnessProbe(cluster, dataset) : null) {
            Workload.require(target.exists(), "There is no dataset " + dataset + "; make it with `tarn bench push`");
            Load load = loadOn(target);
            return run(load, freshness == null ? List.of() : List.of(() -> freshness.run(load, target)));
        }
    }

    /** Sends the reads to the region's {@link EchoServer}s, and drops the writes. */
    public RunResult onEcho(int replicas) {
        Workload.require(replicas >= 1, "There must be at least one replica");
        try (EchoTarget target = new EchoTarget(workload, cluster, region, clients, replicas)) {
            return on(target);
        }
    }

    public RunResult on(Target target) {
        return run(loadOn(target), List.of());
    }

    private Load loadOn(Target target) {
        return new Load(
                workload,
                target,
                Benchmark.PATIENCE,
                ThreadLocalRandom.current().nextLong());
    }

    private RunResult run(Load load, List<Runnable> alongside) {
        Duration wait = Duration.between(Instant.now(), start);
        Workload.require(wait.isPositive(), "The start time passed before this machine was ready");
        progress.accept(WindowReport.HEADING);
        load.runFrom(System.nanoTime() + wait.toNanos(), alongside, window -> progress.accept(window.line()));
        return new RunResult(
                RunResult.FORMAT,
                start.getEpochSecond(),
                workload.seconds(),
                load.windows().stream().map(Window::save).toList());
    }
}
