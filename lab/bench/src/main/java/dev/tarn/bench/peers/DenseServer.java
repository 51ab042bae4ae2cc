package dev.tarn.bench.peers;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Load;
import dev.tarn.bench.ProcStatus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.peers.DenseBench.Part;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Tarn's steps of a {@link DenseBench}: one server, as the launcher starts it, read beside all else that it does. */
final class DenseServer {
    private static final String DATASET = "dense";
    private static final int PARTITIONS = 12;
    private static final int MANY_PARTITIONS = 150;
    private static final int SWAP_SECONDS = 10;
    private static final int RETIRE_SECONDS = 15;
    private static final int REBUILD_SECONDS = 120;
    private static final int OVERLOAD_SECONDS = 60;
    private static final int OVERLOAD_TIMES = 4;
    private static final int SAMPLE_SECONDS = 5;
    private static final int INDEX_BYTES_PER_KEY = 32;

    private final DenseCluster cluster;
    private final LocalNode server;
    private final TarnClient client;
    private final TarnTarget target;
    private final DenseShape shape;
    private final Corpus corpus;
    private final Consumer<String> progress;
    private final DenseStep.Driver driver;
    private long version = 1;

    private DenseServer(
            DenseCluster cluster, TarnClient client, TarnTarget target, DenseShape shape, Consumer<String> progress) {
        this.cluster = cluster;
        this.client = client;
        this.target = target;
        this.shape = shape;
        this.progress = progress;
        server = cluster.server();
        corpus = new Corpus(shape.workload(0, 1));
        driver = new DenseStep.Driver(shape, target, () -> server.process().orElseThrow(), progress);
    }

    static List<DenseStep> run(DenseBench plan, Cores cores, Consumer<String> progress) throws IOException {
        TarnTarget.holdValues(false);
        System.setProperty(
                "tarn.client.compressWrites", "" + (plan.shape().values() != DenseShape.Values.PLAIN_FEATURES));
        try (DenseCluster cluster = new DenseCluster(plan.dir(), cores, memoryBytes(plan), plan.tls())) {
            ClusterConfig config = cluster.start();
            try (TarnClient client = TarnClient.connect(config, DenseCluster.REGION);
                    TarnTarget target = new TarnTarget(
                            config, DenseCluster.REGION, DATASET, plan.shape().clients(), List.of(cluster.server()))) {
                return new DenseServer(cluster, client, target, plan.shape(), progress).run(plan);
            }
        }
    }

    /** The limit that leaves the cache its size. The heap takes a quarter, the reserve a sixteenth, and the rest of the JVM about 256 MiB and 24 for each core. */
    private static long memoryBytes(DenseBench plan) {
        long indexedKeys =
                plan.shape().keys() * 5L / 4 + (plan.parts().contains(Part.MANY_KEYS) ? 3L * plan.manyKeys() : 0);
        long besideHeap = plan.shape().cacheBytes()
                + INDEX_BYTES_PER_KEY * indexedKeys
                + ((256L + 24L * plan.shape().cores()) << 20);
        return Math.max(besideHeap * 16 / 11, (besideHeap + (256 << 20)) * 16 / 15);
    }

    private List<DenseStep> run(DenseBench plan) throws IOException {
        progress.accept("Pushing " + shape.keys() + " keys");
        target.create(PARTITIONS);
        long bytes = target.push(shape.keys(), number -> corpus.value(number, 1), shape.compression())
                .bytes();
        progress.accept("The push has " + bytes / 1_000_000 + " MB");
        progress.accept(DiskCeiling.measure(cluster.dirOf(server)).line());
        // Each of an eighth of the keys twice, so that compaction runs from the start.
        stream(DATASET, shape.keys() / 4, i -> Write.put(Corpus.key(i / 2), corpus.value(i / 2, -1)));
        driver.warmUp();

        List<DenseStep> steps = new ArrayList<>();
        Consumer<DenseStep> add = step -> {
            steps.add(step);
            progress.accept(step.line() + "\n" + step.threadLine());
        };
        for (Part part : plan.parts().stream().sorted().toList()) {
            switch (part) {
                case UPDATES -> add.accept(metered(() -> driver.usual("updates")));
                case PUSH ->
                    plan.pushRates().forEach(rate -> add.accept(step("push", rate, pushSeconds(), this::push)));
                case SWAP -> add.accept(swap());
                case CRASH -> add.accept(afterCrash("crash", ""));
                case PEAK -> add.accept(peak());
                case REBUILD -> add.accept(rebuild());
                case OVERLOAD -> add.accept(overload());
                case MANY_KEYS -> add.accept(manyKeys(plan.manyKeys()));
                case ROCKSDB, MEMCACHED -> {}
            }
        }
        return steps;
    }

    private DenseStep step(String name, int keysPerSecond, int seconds, Supplier<String> event) {
        return metered(() -> driver.runThrough(name, keysPerSecond, seconds, event));
    }

    private DenseStep metered(Supplier<DenseStep> run) {
        DoubleSupplier read = growthOf("tarn_read_keys_total");
        DoubleSupplier cold = growthOf("tarn_read_cold_keys_total");
        DoubleSupplier pauses = growthOf("jvm_gc_pause_seconds_count");
        DoubleSupplier pauseSeconds = growthOf("jvm_gc_pause_seconds_sum");
        DoubleSupplier garbage = growthOf("jvm_gc_memory_allocated_bytes_total");
        CompletableFuture<DenseStep> step =
                CompletableFuture.supplyAsync(run, Thread.ofPlatform().daemon()::start);
        double mostMb = 0;
        while (!step.isDone()) {
            mostMb = Math.max(mostMb, ProcStatus.memoryMb(List.of(server)));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
        }
        return await(step)
                .noting(String.format(
                        Locale.ROOT,
                        "Memory %.0f%% of its limit, cache %,.0f MB, %.0f%% from disk; %.1f GB of garbage, %.0f pauses of %.0f ms in all.",
                        100 * mostMb * 1e6 / (double) cluster.memoryBytes(),
                        Meters.sum(server, "tarn_server_cache_bytes") / 1e6,
                        100 * cold.getAsDouble() / read.getAsDouble(),
                        garbage.getAsDouble() / 1e9,
                        pauses.getAsDouble(),
                        1000 * pauseSeconds.getAsDouble()));
    }

    private DoubleSupplier growthOf(String metric) {
        double before = Meters.sum(server, metric);
        return () -> Meters.sum(server, metric) - before;
    }

    private int pushSeconds() {
        int seconds = (int) (shape.dataBytes() / shape.pushBytesPerSecond()) + SWAP_SECONDS + RETIRE_SECONDS;
        return Math.ceilDiv(seconds, Load.WINDOW_SECONDS) * Load.WINDOW_SECONDS;
    }

    private String push() {
        Stopwatch watch = Stopwatch.createStarted();
        RateLimiter pace = RateLimiter.create((double) shape.pushBytesPerSecond() / shape.valueBytes());
        long tag = ++version;
        target.push(
                shape.keys(),
                number -> {
                    pace.acquire();
                    return corpus.value(number, tag);
                },
                shape.compression());
        String served = "Served after " + watch.elapsed().toSeconds() + " s; ";
        return served + retire();
    }

    /** A push without updates, so that its swap changes every cached key's value. */
    private DenseStep swap() {
        DenseStep.Driver readsAlone = new DenseStep.Driver(shape.withoutUpdates(), target, driver.server(), progress);
        return metered(() -> readsAlone.runThrough("swap", shape.targetKeysPerSecond(), pushSeconds(), this::push));
    }

    /** Deletes the earlier base, and the stream below the new cut. */
    private String retire() {
        double before = Meters.sum(server, "tarn_server_disk_used_bytes");
        Dataset dataset = await(client.admin().describe(DATASET));
        await(client.admin()
                .submit(Command.newBuilder()
                        .setDataset(DATASET)
                        .setDatasetId(dataset.getId())
                        .setRetireBelow(States.currentVersion(dataset).getNumber())
                        .build()));
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(RETIRE_SECONDS));
        return String.format(
                Locale.ROOT, "%,.0f MB went", (before - Meters.sum(server, "tarn_server_disk_used_bytes")) / 1e6);
    }

    /** The reads start as soon as it is ready, on an empty cache. It can serve sooner, but warms up first. */
    private DenseStep afterCrash(String name, String note) {
        cluster.kill(List.of(server));
        Stopwatch watch = Stopwatch.createStarted();
        cluster.launch(List.of(server));
        String serving =
                Poll.until(Duration.ofMinutes(5), this::allReplicasServe) ? "Serving after " + watch : "Not serving";
        cluster.awaitReady(List.of(server));
        String ready = serving + ", ready after " + watch + note;
        return metered(() -> driver.run(name, shape.usualKeysPerSecond(), 30).noting(ready));
    }

    private boolean allReplicasServe() {
        if (server.metrics().isEmpty()) {
            return false;
        }
        double serving = Meters.sum(server, "tarn_server_replicas_serving");
        return serving > 0 && serving == Meters.sum(server, "tarn_server_replicas ");
    }

    private DenseStep peak() {
        Trial best = new RateSearch(shape.targetKeysPerSecond() / DenseShape.KEYS_PER_READ, (rate, length) -> {
                    Trial trial = new Trial(driver.run("", (int) (rate * DenseShape.KEYS_PER_READ), length.seconds)
                            .windows());
                    progress.accept(trial.line(1));
                    return trial;
                })
                .peak();
        return step("peak", (int) best.worst().keysPerSecond(), Load.WINDOW_SECONDS, () -> "");
    }

    /**
     * A second server starts during the reads, and copies every replica: the bases from the log, and the streams from this
     * server. It is timed from its first bytes until all serve, and takes a share of the reads of those that do.
     */
    private DenseStep rebuild() {
        LocalNode peer = cluster.peer();
        DenseStep step = step("rebuild", shape.rebuildKeysPerSecond(), REBUILD_SECONDS, () -> {
            cluster.launch(List.of(peer));
            DoubleSupplier fromLog = () -> Meters.sum(peer, "tarn_server_base_bytes_total", "source=\"log_turn\"");
            DoubleSupplier fromServer = () -> Meters.sum(peer, "tarn_server_base_bytes_total", "source=\"peer\"")
                    + Meters.sum(peer, "tarn_server_stream_bytes_total", "source=\"copy\"");
            Poll.until(Duration.ofSeconds(30), () -> peer.metrics().isPresent() && fromServer.getAsDouble() > 0);
            Stopwatch watch = Stopwatch.createStarted();
            DoubleSupplier answered = growthOf("tarn_read_keys_total");
            Flow logFlow = new Flow(fromLog);
            Flow serverFlow = new Flow(fromServer);
            while (Meters.sum(peer, "tarn_server_replicas_serving") < PARTITIONS
                    && watch.elapsed().toSeconds() < REBUILD_SECONDS) {
                logFlow.sampleIfDue();
                serverFlow.sampleIfDue();
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(250));
            }
            double seconds = (double) watch.elapsed().toMillis() / 1000;
            return String.format(
                    Locale.ROOT,
                    "%.0f MB/s for %.0f s: from the log %s, and from the server %s, which answered %,.0f keys/s",
                    (fromLog.getAsDouble() + fromServer.getAsDouble()) / 1e6 / seconds,
                    seconds,
                    logFlow,
                    serverFlow,
                    answered.getAsDouble() / seconds);
        });
        cluster.kill(List.of(peer));
        return step;
    }

    /** Far more reads than it can answer. The stream must stay fresh, and a push and compaction go on. */
    private DenseStep overload() {
        CompletableFuture<TarnTarget.Written> push = CompletableFuture.supplyAsync(
                () -> target.writePush(corpus, ++version), Thread.ofPlatform().daemon()::start);
        DenseStep step = step("overload", OVERLOAD_TIMES * shape.targetKeysPerSecond(), OVERLOAD_SECONDS, () -> {
            Flow loaded = new Flow(() -> Meters.sum(server, "tarn_server_base_bytes_total"));
            Flow compacted = new Flow(() -> Meters.sum(server, "tarn_server_compacted_bytes_total"));
            for (int second = SAMPLE_SECONDS; second < OVERLOAD_SECONDS; second += SAMPLE_SECONDS) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(SAMPLE_SECONDS));
                loaded.sampleIfDue();
                compacted.sampleIfDue();
            }
            return "MB/s that a push brought " + loaded + ", and that compaction wrote " + compacted;
        });
        await(push).commit();
        return step;
    }

    private DenseStep manyKeys(int count) {
        await(client.admin()
                .createDataset(
                        DatasetSpec.newBuilder()
                                .setName("many")
                                .setPartitions(MANY_PARTITIONS)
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
        int batch = dataset.equals(DATASET) ? Math.clamp(3_000_000 / shape.valueBytes(), 1, 10_000) : 10_000;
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

    /** The megabytes a second between the samples of a counter. */
    private static final class Flow {
        private final StringJoiner rates = new StringJoiner("/");
        private final Stopwatch sinceLast = Stopwatch.createStarted();
        private final DoubleSupplier counter;
        private double lastBytes;

        Flow(DoubleSupplier counter) {
            this.counter = counter;
            lastBytes = counter.getAsDouble();
        }

        void sampleIfDue() {
            if (sinceLast.elapsed().toSeconds() >= SAMPLE_SECONDS) {
                double bytes = counter.getAsDouble();
                rates.add(Long.toString(Math.round((bytes - lastBytes)
                        * 1000
                        / (double) sinceLast.elapsed().toNanos())));
                lastBytes = bytes;
                sinceLast.reset().start();
            }
        }

        @Override
        public String toString() {
            return rates.toString();
        }
    }
}
