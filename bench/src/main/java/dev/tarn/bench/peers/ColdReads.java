package dev.tarn.bench.peers;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.Load;
import dev.tarn.bench.Spread;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.local.LocalNode;
import dev.tarn.local.NodeOptions;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One server on one core, in a memory cgroup, with four times as much data as the cgroup may hold. Linux only. */
public final class ColdReads {
    private static final Spread VALUE_BYTES = new Spread(1024, 15 * 1024, 64 * 1024);
    private static final Spread BATCH_KEYS = new Spread(1, 10.5, 20);
    private static final double READS_PER_SECOND = 4000 / BATCH_KEYS.mean();
    private static final int DATA_OVER_MEMORY = 4;
    private static final int HEAP_SHARE = 6;
    private static final long MAX_LIMIT_BYTES = 64L << 30;
    private static final int HOT_KEYS = 200;
    private static final double SKEW = 0.99;
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /**
     * The last three figures cover all of the step's traffic.
     *
     * @param diskReadsPerColdKey of the whole machine, as Linux doesn't count them by process
     * @param diskBytesPerColdKey of the server alone
     */
    public record Step(
            String name, WindowReport window, double coldShare, double diskReadsPerColdKey, long diskBytesPerColdKey) {
        public static final String HEADING =
                "                        keys/s  p50 ms  p99 ms failed  cold  per cold key: disk reads   bytes";

        public String line() {
            return String.format(
                    Locale.ROOT,
                    "%-21s %,8d %7.2f %7.2f %6d %4.0f%% %25.2f %7d",
                    name,
                    window.keysPerSecond(),
                    window.p50Ms(),
                    window.p99Ms(),
                    window.failedReads() + window.wrongReads(),
                    coldShare * 100,
                    diskReadsPerColdKey,
                    diskBytesPerColdKey);
        }
    }

    private final LocalNode server;
    private final TarnTarget target;
    private final Consumer<String> progress;
    private final List<Step> steps = new ArrayList<>();

    private ColdReads(LocalNode server, TarnTarget target, Consumer<String> progress) {
        this.server = server;
        this.target = target;
        this.progress = progress;
    }

    /**
     * Measures reads of more data than fits in memory.
     *
     * @param cgroup the directory of an empty cgroup that has a memory limit
     * @param peak whether to search for the highest rate too
     */
    public static List<Step> run(Path cgroup, boolean peak, Consumer<String> progress)
            throws IOException, InterruptedException {
        long limit = memoryLimit(cgroup);
        int keys = (int) (DATA_OVER_MEMORY * limit / VALUE_BYTES.mean());
        Cores cores = Cores.divide(Cores.allowed(), 1);
        Cores.pinThisProcess(cores.load());
        TarnTarget.holdValues(false);
        Path dir = Files.createTempDirectory("tarn-cold-");
        try (PinnedCluster cluster = new PinnedCluster(dir, cores)) {
            LocalNode server = cluster.measured().getFirst();
            List<String> enter = List.of("sh", "-c", "echo $$ >\"$0/cgroup.procs\" && exec \"$@\"", cgroup.toString());
            server.setOptions(new NodeOptions(List.of("-Xms32m", "-Xmx" + limit / HEAP_SHARE), enter)
                    .pinnedTo(Cores.list(cores.servers())));
            try (TarnTarget target =
                    new TarnTarget(cluster.start(), PinnedCluster.REGION, "cold", 2, List.of(server))) {
                target.create(0);
                target.push(new Corpus(workload(keys, 0)), 1);
                cluster.readyForReads();
                // The push's writes would share the disk with the reads.
                new ProcessBuilder("sync", "--file-system", dir.toString())
                        .start()
                        .waitFor();
                return new ColdReads(server, target, progress).measure(keys, peak);
            }
        } finally {
            MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private List<Step> measure(int keys, boolean peak) throws IOException {
        Workload uniform = workload(keys, 0);
        Workload skewed = workload(keys, SKEW);
        progress.accept("Warming up");
        load(skewed);
        progress.accept(Step.HEADING);
        step("uniform", () -> load(uniform));
        step("Zipf 0.99", () -> load(skewed));
        Workload hot = workload(HOT_KEYS, 0);
        step("hot keys alone", () -> load(hot));
        step("hot beside uniform", () -> {
            CompletableFuture<?> beside = CompletableFuture.runAsync(() -> load(uniform));
            WindowReport window = load(hot);
            beside.join();
            return window;
        });
        if (peak) {
            step("Zipf 0.99, peak", () -> peak(skewed, target));
        }
        return steps;
    }

    private void step(String name, Supplier<WindowReport> run) throws IOException {
        double keys = -Meters.sum(server, "tarn_read_keys_total");
        double coldKeys = -Meters.sum(server, "tarn_read_cold_keys_total");
        long reads = -diskReads();
        long bytes = -serverDiskBytes();
        WindowReport window = run.get();
        bytes += serverDiskBytes();
        reads += diskReads();
        keys += Meters.sum(server, "tarn_read_keys_total");
        coldKeys += Meters.sum(server, "tarn_read_cold_keys_total");
        Step step = new Step(
                name,
                window,
                coldKeys / keys,
                reads / Math.max(1, coldKeys),
                Math.round(bytes / Math.max(1, coldKeys)));
        steps.add(step);
        progress.accept(step.line());
    }

    private WindowReport load(Workload workload) {
        return new Load(workload, target, PATIENCE).run(List.of(), _ -> {}).getFirst();
    }

    private static Workload workload(int keys, double skew) {
        return new Workload(
                1,
                keys,
                0,
                VALUE_BYTES,
                BATCH_KEYS,
                false,
                skew,
                0,
                100,
                READS_PER_SECOND,
                0,
                2,
                Load.WINDOW_SECONDS,
                List.of(),
                List.of());
    }

    private long serverDiskBytes() throws IOException {
        Properties counts = new Properties();
        counts.load(new StringReader(Files.readString(
                Path.of("/proc/" + server.process().orElseThrow().pid() + "/io"))));
        return Long.parseLong(counts.getProperty("read_bytes"));
    }

    private static long diskReads() throws IOException {
        long reads = 0;
        try (Stream<Path> devices = Files.list(Path.of("/sys/block"))) {
            for (Path disk :
                    devices.filter(path -> Files.exists(path.resolve("device"))).toList()) {
                String stat = Files.readString(disk.resolve("stat")).trim();
                reads += Long.parseLong(Splitter.on(' ').splitToList(stat).getFirst());
            }
        }
        return reads;
    }

    private static long memoryLimit(Path cgroup) throws IOException {
        for (String name : List.of("memory.max", "memory.limit_in_bytes")) {
            String limit = Files.exists(cgroup.resolve(name))
                    ? Files.readString(cgroup.resolve(name)).trim()
                    : "max";
            if (!limit.equals("max") && Long.parseLong(limit) <= MAX_LIMIT_BYTES) {
                return Long.parseLong(limit);
            }
        }
        throw new TarnException(ErrorCode.INVALID, cgroup + " is not a cgroup with a memory limit of up to 64 GiB");
    }

    private WindowReport peak(Workload workload, TarnTarget target) {
        RateSearch search = new RateSearch(4 * READS_PER_SECOND, (rate, length) -> {
            Load load = new Load(workload.at(rate, length.seconds), target, Duration.ofMillis(200));
            Trial trial = new Trial(load.run(List.of(), _ -> {}), 0, 0, true);
            progress.accept(trial.line(1));
            return trial;
        });
        return search.peak().worst();
    }
}
