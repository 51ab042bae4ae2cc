package dev.tarn.bench.peers;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Cpu;
import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.client.RawDataset;
import dev.tarn.client.TarnClient;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.push.Compression;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** What compression and the client's cache save one server on one core, at one rate with and without. Linux only. */
public final class Savings {
    public enum Kind {
        COMPRESSION,
        CACHE,
        /** What reads cost the client itself, with and without the values that it holds. */
        CLIENT
    }

    private static final long CACHE_BYTES = 256 << 20;
    private static final Duration CACHE_LAG = Duration.ofSeconds(3);
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final int CLIENTS = 2;
    private static final int WRITES_PER_SECOND = 1000;

    /**
     * One window.
     *
     * @param messagesPerRead those that the server got
     * @param bytesPerKey what the server sent for each key that was read
     */
    public record Row(String name, WindowReport window, double messagesPerRead, long bytesPerKey) {
        public static final String HEADING =
                " ".repeat(36) + "keys/s  p99 ms failed  messages/read  bytes/key  server ns/key  client ns/key";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-32s %,9d %7.2f %6d %14.2f %10d %14d %14d",
                    name,
                    window.keysPerSecond(),
                    window.p99Ms(),
                    window.failedReads() + window.wrongReads() + window.failedWrites(),
                    messagesPerRead,
                    bytesPerKey,
                    window.serverNanosPerKey(),
                    window.clientNanosPerKey());
        }
    }

    private final PinnedCluster cluster;
    private final ClusterConfig config;
    private final LocalNode server;
    private final long seed;
    private final Consumer<String> progress;
    private final List<Row> rows = new ArrayList<>();

    private Savings(PinnedCluster cluster, long seed, Consumer<String> progress) {
        this.cluster = cluster;
        this.seed = seed;
        this.progress = progress;
        config = cluster.start();
        server = cluster.measured().getFirst();
    }

    public static List<Row> run(Kind kind, long seed, Consumer<String> progress)
            throws IOException, InterruptedException {
        Cores cores = Cores.divide(Cores.allowed(), 1);
        Cores.pinThisProcess(cores.load());
        TarnTarget.holdValues(false);
        Path dir = Files.createTempDirectory("tarn-savings-");
        try (PinnedCluster cluster = new PinnedCluster(dir, cores)) {
            Savings savings = new Savings(cluster, seed, progress);
            switch (kind) {
                case COMPRESSION -> savings.compression();
                case CACHE -> savings.cache();
                case CLIENT -> savings.client();
            }
            return savings.rows;
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void compression() {
        for (int kb : List.of(15, 4, 1)) {
            Workload quiet = workload(100_000 / kb, kb * 1024, 10, 8_000, 0, "features = true");
            try (TarnTarget plain = connect("plain" + kb);
                    TarnTarget zstd = connect("zstd" + kb)) {
                fill(plain, quiet, Compression.NEVER);
                fill(zstd, quiet, Compression.ALWAYS);
                warmUp(quiet, plain, zstd);
                measure("10x" + kb + "KB, plain", quiet, plain);
                measure("10x" + kb + "KB, zstd", quiet, zstd);
                plain.delete();
                zstd.delete();
            }
        }
    }

    private void fill(TarnTarget target, Workload workload, Compression when) {
        Corpus corpus = new Corpus(workload);
        Stopwatch watch = Stopwatch.createStarted();
        target.create(0);
        long bytes = target.push(corpus.keys(), number -> corpus.value(number, 1), when)
                .bytes();
        progress.accept("Pushed " + bytes / 1_000_000 + " MB in " + watch);
    }

    private void cache() {
        Workload batches = workload(1_000_000, 1024, 100, 300_000, WRITES_PER_SECOND);
        Workload singles = workload(1_000_000, 1024, 1, 30_000, WRITES_PER_SECOND);
        try (TarnTarget plain = connect("values");
                TarnTarget cached = connect("values")) {
            plain.create(0);
            plain.push(new Corpus(batches), 1);
            cached.useCaches(CACHE_BYTES, CACHE_LAG);
            warmUp(batches, plain, cached);
            measure("100x1KB, no cache", batches, plain);
            measure("100x1KB, cache", batches, cached);
            measure("1x1KB, no cache", singles, plain);
            measure("1x1KB, cache", singles, cached);
        }
    }

    private void client() {
        Workload skewed = workload(500_000, 1024, 100, 800_000, 0);
        try (TarnTarget sent = connectOne(false);
                TarnTarget held = connectOne(true);
                TarnClient blocking = TarnClient.connect(config, PinnedCluster.REGION)) {
            sent.create(0);
            sent.push(new Corpus(skewed), 1);
            warmUp(skewed, sent, held);
            measure("100x1KB, every value sent", skewed, sent);
            measure("100x1KB, values held", skewed, held);
            measureBlocking(blocking.raw("values"), new Corpus(skewed));
        }
    }

    private TarnTarget connectOne(boolean holdValues) {
        TarnTarget.holdValues(holdValues);
        return new TarnTarget(config, PinnedCluster.REGION, "values", 1, List.of(server));
    }

    /** One thread gets random keys, one after another. The first window is the warm-up. */
    private void measureBlocking(RawDataset dataset, Corpus corpus) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int window = 0; window < 2; window++) {
            Histogram micros = new Histogram(2);
            long wrong = 0;
            double bytes = -Meters.sum(server, "tarn_read_bytes_total");
            long serverNanos = -Cpu.nanosOf(List.of(server));
            long clientNanos = -Cpu.nanosOf(ProcessHandle.current());
            long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Load.WINDOW_SECONDS);
            for (long startNanos = System.nanoTime(); startNanos < endNanos; startNanos = System.nanoTime()) {
                int number = random.nextInt(corpus.keys());
                byte[] value = dataset.get(Corpus.key(number)).value();
                micros.recordValue((System.nanoTime() - startNanos) / 1000);
                wrong += Arrays.equals(value, corpus.value(number, 1)) ? 0 : 1;
            }
            clientNanos += Cpu.nanosOf(ProcessHandle.current());
            serverNanos += Cpu.nanosOf(List.of(server));
            bytes += Meters.sum(server, "tarn_read_bytes_total");
            if (window > 0 || wrong > 0) {
                WindowReport report = WindowReport.ofSingleReads(micros, wrong, serverNanos, clientNanos);
                rows.add(new Row("1x1KB, blocking", report, 1, Math.round(bytes / report.reads())));
            }
        }
    }

    private TarnTarget connect(String dataset) {
        return new TarnTarget(config, PinnedCluster.REGION, dataset, CLIENTS, List.of(server));
    }

    private void warmUp(Workload workload, Target... targets) {
        cluster.readyForReads();
        progress.accept("Warming up");
        for (Target target : targets) {
            load(workload.at(workload.readsPerSecond() / 2, Load.WINDOW_SECONDS), target);
        }
        progress.accept(Row.HEADING);
    }

    /** The server's counts cover the window's warm-up too, at the same rate. */
    private void measure(String name, Workload workload, Target target) {
        double messages = -Meters.sum(server, "tarn_read_requests_total");
        double bytes = -Meters.sum(server, "tarn_read_bytes_total");
        WindowReport window = load(workload, target);
        messages += Meters.sum(server, "tarn_read_requests_total");
        bytes += Meters.sum(server, "tarn_read_bytes_total");
        double reads = workload.readsPerSecond() * (workload.warmupSeconds() + workload.seconds());
        Row row = new Row(
                name,
                window,
                messages / reads,
                Math.round(bytes / reads / workload.batchKeys().mean()));
        rows.add(row);
        progress.accept(row.line());
    }

    private static WindowReport load(Workload workload, Target target) {
        return new Load(workload, target, PATIENCE).run(List.of(), _ -> {}).getFirst();
    }

    private Workload workload(
            int keys, int valueBytes, int batchKeys, int keysPerSecond, int writesPerSecond, String... more) {
        return Workload.of(
                """
                seed = %d
                keys = %d
                value_bytes = %d
                batch_keys = %d
                reads_per_second = %d
                writes_per_second = %d
                warmup_seconds = 5
                seconds = %d""".formatted(
                                seed,
                                keys,
                                valueBytes,
                                batchKeys,
                                keysPerSecond / batchKeys,
                                writesPerSecond,
                                Load.WINDOW_SECONDS),
                more);
    }
}
