package dev.tarn.bench.peers;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Load;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One server of four cores with eight times more data than it caches, read beside all else that it does. Linux only. */
public final class DenseServer {
    public static final int VALUE_BYTES = 15_000;
    public static final int DATA_OVER_CACHE = 8;
    public static final int USUAL_KEYS_PER_SECOND = 40_000;

    private static final String DATASET = "dense";
    private static final int SERVER_CORES = 4;
    private static final int PARTITIONS = 12;
    private static final int CLIENTS = 4;
    private static final int HIGH_KEYS_PER_SECOND = 80_000;
    private static final double KEYS_PER_READ = 10.5;
    private static final int PUSH_BYTES_PER_SECOND = 100_000_000;
    private static final int AFTER_PUSH_SECONDS = 10;
    private static final int WARMUP_SECONDS = 15;
    private static final long HEAP_BYTES = 1L << 30;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** The steps, in their order. */
    public enum Part {
        UPDATES,
        PUSH,
        RETIRE,
        CRASH,
        PEAK,
        REBUILD,
        MANY_KEYS
    }

    /** The cold share is of the keys that were read from the disk. */
    public record Step(String name, List<WindowReport> windows, double coldShare, String note) {
        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-9s %,7.0f keys/s, %2.0f%% from disk, %,6.0f ns a key; p50 %.2f, p99 %s ms, sent %.1f late; %d failed, %d wrong. %s",
                    name,
                    windows.stream()
                            .mapToLong(WindowReport::keysPerSecond)
                            .average()
                            .orElse(0),
                    100 * coldShare,
                    windows.stream()
                            .mapToLong(WindowReport::serverNanosPerKey)
                            .average()
                            .orElse(0),
                    windows.stream().mapToDouble(WindowReport::p50Ms).max().orElse(0),
                    windows.stream().map(WindowReport::p99Ms).toList(),
                    windows.stream().mapToDouble(WindowReport::lateP99Ms).max().orElse(0),
                    windows.stream()
                            .mapToLong(one -> one.failedReads() + one.failedWrites())
                            .sum(),
                    wrongReads(),
                    note);
        }

        public long wrongReads() {
            return windows.stream().mapToLong(WindowReport::wrongReads).sum();
        }
    }

    public record Report(long dataBytes, long cacheBytes, DiskCeiling ceiling, List<Step> steps) {
        public List<String> lines() {
            List<String> lines = new ArrayList<>();
            lines.add(String.format(
                    Locale.ROOT,
                    "%,d MB of values, and a cache of %,d MB",
                    dataBytes / 1_000_000,
                    cacheBytes / 1_000_000));
            lines.add(ceiling.line());
            steps.forEach(step -> lines.add(step.line()));
            return lines;
        }
    }

    private final DenseCluster cluster;
    private final LocalNode server;
    private final TarnClient client;
    private final TarnTarget target;
    private final int keys;
    private final Corpus corpus;
    private final Consumer<String> progress;

    private DenseServer(
            DenseCluster cluster, TarnClient client, TarnTarget target, int keys, Consumer<String> progress) {
        this.cluster = cluster;
        this.client = client;
        this.target = target;
        this.keys = keys;
        this.progress = progress;
        server = cluster.server();
        corpus = new Corpus(workload(keys, 0, 1));
    }

    /** The step of that name streams {@code manyKeys} small keys. */
    public static Report run(Path dir, double gigabytes, Set<Part> parts, int manyKeys, Consumer<String> progress)
            throws IOException {
        int keys = (int) (gigabytes * 1e9 / VALUE_BYTES);
        // What the server keeps for itself comes on top.
        long cacheBytes = (long) keys * VALUE_BYTES / DATA_OVER_CACHE;
        long indexBytes = parts.contains(Part.MANY_KEYS) ? 100L * manyKeys : 0;
        long memoryBytes = (cacheBytes + indexBytes + HEAP_BYTES + (256 << 20)) * 16 / 15;
        TarnTarget.holdValues(false);
        try (DenseCluster cluster = new DenseCluster(dir, divideCores(), HEAP_BYTES, memoryBytes)) {
            ClusterConfig config = cluster.start();
            try (TarnClient client = TarnClient.connect(config, DenseCluster.REGION);
                    TarnTarget target =
                            new TarnTarget(config, DenseCluster.REGION, DATASET, CLIENTS, List.of(cluster.server()))) {
                return new DenseServer(cluster, client, target, keys, progress).run(parts, manyKeys);
            }
        }
    }

    /** Four for the server, and at least as many for all else. */
    public static Cores divideCores() throws IOException {
        List<Integer> allowed = Cores.allowed();
        if (allowed.size() < 2 * SERVER_CORES) {
            throw new TarnException(ErrorCode.INVALID, "This benchmark needs " + 2 * SERVER_CORES + " cores");
        }
        return Cores.divide(allowed, SERVER_CORES);
    }

    public static Workload workload(int keys, int keysPerSecond, int seconds) {
        return Workload.of(
                """
                value_bytes = {min = 5000, mean = 15000, max = 25000}
                batch_keys = {min = 1, mean = 10.5, max = 20}
                skew = 0.8
                writes_per_second = 3000
                warmup_seconds = 1
                """, "keys = " + keys, "reads_per_second = " + keysPerSecond / KEYS_PER_READ, "seconds = " + seconds);
    }

    private Report run(Set<Part> parts, int manyKeys) throws IOException {
        progress.accept("Pushing " + keys + " keys");
        target.create(PARTITIONS);
        target.push(corpus, 1);
        DiskCeiling ceiling = DiskCeiling.measure(cluster.dirOf(server));
        progress.accept(ceiling.line());
        // Each of a quarter of the keys twice, so that compaction runs from the start.
        stream(DATASET, keys / 2, i -> Write.put(Corpus.key(i / 2), corpus.value(i / 2, -1)));
        load(USUAL_KEYS_PER_SECOND / 2, WARMUP_SECONDS / 3, List.of());
        load(USUAL_KEYS_PER_SECOND, WARMUP_SECONDS, List.of());
        long cacheBytes = (long) Meters.sum(server, "tarn_server_cache_bytes");
        List<Step> steps = new ArrayList<>();
        for (Part part : parts.stream().sorted().toList()) {
            steps.add(
                    switch (part) {
                        case UPDATES -> step("updates", USUAL_KEYS_PER_SECOND, 20, () -> "");
                        case PUSH -> step("push", HIGH_KEYS_PER_SECOND, pushSeconds(), this::push);
                        case RETIRE -> step("retire", USUAL_KEYS_PER_SECOND, 20, this::retire);
                        case CRASH -> afterCrash("crash", "");
                        case PEAK -> peak();
                        case REBUILD -> rebuild();
                        case MANY_KEYS -> manyKeys(manyKeys);
                    });
            progress.accept(steps.getLast().line());
        }
        return new Report((long) keys * VALUE_BYTES, cacheBytes, ceiling, steps);
    }

    /** The event starts with the reads, and gives the step's note. */
    private Step step(String name, int keysPerSecond, int seconds, Supplier<String> event) {
        double read = -Meters.sum(server, "tarn_read_keys_total");
        double cold = -Meters.sum(server, "tarn_read_cold_keys_total");
        CompletableFuture<String> note = new CompletableFuture<>();
        List<WindowReport> windows =
                load(keysPerSecond, seconds, List.of(() -> note.completeAsync(event, Runnable::run)));
        read += Meters.sum(server, "tarn_read_keys_total");
        cold += Meters.sum(server, "tarn_read_cold_keys_total");
        return new Step(name, windows, cold / read, await(note));
    }

    private List<WindowReport> load(int keysPerSecond, int seconds, List<Runnable> alongside) {
        Load load = new Load(workload(keys, keysPerSecond, seconds), target, PATIENCE);
        List<WindowReport> windows = load.run(alongside, _ -> {});
        load.errors().forEach(progress);
        return windows;
    }

    private int pushSeconds() {
        return (int) ((long) keys * VALUE_BYTES / PUSH_BYTES_PER_SECOND) + AFTER_PUSH_SECONDS;
    }

    private String push() {
        Stopwatch watch = Stopwatch.createStarted();
        RateLimiter pace = RateLimiter.create((double) PUSH_BYTES_PER_SECOND / VALUE_BYTES);
        target.push(
                keys,
                number -> {
                    pace.acquire();
                    return corpus.value(number, 2);
                },
                false);
        return "Served after " + watch + " of " + pushSeconds() + " s";
    }

    /** Deletes the first push's base, if there has been a second, and the stream below the second's cut. */
    private String retire() {
        double before = Meters.sum(server, "tarn_server_disk_used_bytes");
        Dataset dataset = await(client.admin().describe(DATASET));
        await(client.admin()
                .submit(Command.newBuilder()
                        .setDataset(DATASET)
                        .setDatasetId(dataset.getId())
                        .setRetireBelow(States.currentVersion(dataset).getNumber())
                        .build()));
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(15));
        return String.format(
                Locale.ROOT, "%,.0f MB went", (before - Meters.sum(server, "tarn_server_disk_used_bytes")) / 1e6);
    }

    /** The reads start as soon as it is ready, on an empty cache. It can serve sooner, but warms up first. */
    private Step afterCrash(String name, String note) {
        cluster.kill(server);
        Stopwatch watch = Stopwatch.createStarted();
        cluster.launch(server);
        String serving =
                Poll.until(Duration.ofMinutes(5), this::allReplicasServe) ? "Serving after " + watch : "Not serving";
        cluster.awaitReady(List.of(server));
        String ready = serving + ", ready after " + watch + note;
        return step(name, USUAL_KEYS_PER_SECOND, 30, () -> ready);
    }

    private boolean allReplicasServe() {
        if (server.metrics().isEmpty()) {
            return false;
        }
        double serving = Meters.sum(server, "tarn_server_replicas_serving");
        return serving > 0 && serving == Meters.sum(server, "tarn_server_replicas ");
    }

    private Step peak() {
        Workload workload = workload(keys, 0, 1);
        Trial best = new RateSearch(HIGH_KEYS_PER_SECOND / KEYS_PER_READ, (rate, length) -> {
                    Load load = new Load(workload.at(rate, length.seconds), target, PATIENCE);
                    Trial trial = new Trial(load.run(List.of(), _ -> {}));
                    progress.accept(trial.line(1));
                    return trial;
                })
                .peak();
        return step("peak", (int) best.worst().keysPerSecond(), Load.WINDOW_SECONDS, () -> "");
    }

    /** A second server starts during the reads, and copies every replica. It takes its share of them once it has. */
    private Step rebuild() {
        Supplier<Double> copied = () -> Meters.sum(cluster.peer(), "tarn_server_disk_used_bytes");
        Step step = step("rebuild", USUAL_KEYS_PER_SECOND, 40, () -> {
            cluster.launch(cluster.peer());
            Poll.until(Duration.ofSeconds(20), () -> cluster.peer().metrics().isPresent() && copied.get() > 0);
            double bytes = -copied.get();
            Stopwatch watch = Stopwatch.createStarted();
            double whole = Meters.sum(server, "tarn_server_disk_used_bytes");
            Poll.until(Duration.ofSeconds(25), () -> copied.get() > 0.9 * whole);
            bytes += copied.get();
            return String.format(
                    Locale.ROOT,
                    "Copied %,.0f MB/s for %s; the copy answered %,.0f keys",
                    bytes / 1000 / (double) watch.elapsed().toMillis(),
                    watch,
                    Meters.sum(cluster.peer(), "tarn_read_keys_total"));
        });
        cluster.kill(cluster.peer());
        return step;
    }

    private Step manyKeys(int count) {
        await(client.admin()
                .createDataset(
                        DatasetSpec.newBuilder()
                                .setName("many")
                                .setPartitions(PARTITIONS)
                                .build(),
                        null));
        double before = Meters.sum(server, "tarn_server_index_bytes");
        stream("many", count, i -> Write.put(Corpus.key(i), Corpus.key(i)));
        double indexBytes = Meters.sum(server, "tarn_server_index_bytes") - before;
        return afterCrash(
                "many keys",
                String.format(
                        Locale.ROOT, " with %,d streamed keys, indexed in %.1f bytes each", count, indexBytes / count));
    }

    /** As fast as the log takes them. Returns once the server has applied all. */
    private void stream(String dataset, int count, LongFunction<Write> writes) {
        progress.accept("Streaming " + count + " writes");
        int batch = dataset.equals(DATASET) ? 200 : 10_000;
        int mostInFlight = 4;
        Semaphore room = new Semaphore(mostInFlight);
        List<CompletableFuture<?>> saved = new ArrayList<>();
        for (int first = 0; first < count; first += batch) {
            room.acquireUninterruptibly();
            saved.add(client.raw(dataset)
                    .writeAsync(IntStream.range(first, Math.min(count, first + batch))
                            .mapToObj(writes::apply)
                            .toList())
                    .whenComplete((_, _) -> room.release())
                    .thenAccept(WriteResult::requireSaved));
        }
        saved.forEach(TarnClient::await);
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(3));
        Poll.until(Duration.ofMinutes(5), () -> Meters.sum(server, "tarn_server_lag_ms") < 2_000);
    }
}
