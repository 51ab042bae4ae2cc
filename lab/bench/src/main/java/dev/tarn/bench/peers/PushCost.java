package dev.tarn.bench.peers;

import com.google.common.base.Stopwatch;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.RateLimiter;
import dev.tarn.bench.Corpus;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * What a pushed row costs a one-core server beyond idling, at the main job's rate. Each of three servers leads a third of
 * the partitions and follows the rest. Linux only.
 */
public final class PushCost {
    private static final int SERVERS = 3;
    private static final int PARTITIONS = 6;
    private static final int ROWS = 250_000;
    private static final int ROWS_PER_SECOND = 25_000;
    private static final int PUSHES = 7;
    /** A prime, so that all tasks of the push wait alike. */
    private static final int ROWS_PER_PERMIT = 101;

    /** Long enough for the retired base to be wiped. */
    private static final Duration CLEARING_UP = Duration.ofSeconds(7);

    private static final Duration IDLING = Duration.ofSeconds(4);

    /**
     * For each row and server. The first three pushes fill new files.
     *
     * @param garbageBytes counted at collections, so only the mean of several pushes says much
     */
    public record Result(int push, double micros, double clearingUpMicros, long garbageBytes) {
        public static final String HEADING = "push  µs a row  and clearing up  garbage B a row";

        public String line() {
            return String.format(Locale.ROOT, "%4d %9.2f %16.2f %16d", push, micros, clearingUpMicros, garbageBytes);
        }
    }

    private record Span(long cpuNanos, long wallNanos) {
        double microsPerRowBeyond(Span idle) {
            return (cpuNanos - (double) idle.cpuNanos * wallNanos / idle.wallNanos) / 1000 / ROWS / SERVERS;
        }
    }

    private interface Step {
        void run() throws InterruptedException;
    }

    private final PinnedCluster cluster;
    private final TarnTarget tarn;
    private final Corpus corpus = new Corpus(Workload.ofData(ROWS, 1024));

    private PushCost(PinnedCluster cluster, TarnTarget tarn) {
        this.cluster = cluster;
        this.tarn = tarn;
    }

    public static List<Result> run(Consumer<String> progress) throws IOException, InterruptedException {
        Cores cores = Cores.divide(Cores.allowed(), SERVERS);
        Cores.pinThisProcess(cores.others());
        try (Closer parts = Closer.create()) {
            Path onDisk = deletedBy(parts, Files.createTempDirectory("tarn-push-cost-"));
            Path inMemory = deletedBy(parts, Files.createTempDirectory(Path.of("/dev/shm"), "tarn-push-cost-"));
            PinnedCluster cluster = new PinnedCluster(onDisk, cores);
            parts.register(cluster::close);
            cluster.keepOthersIn(inMemory);
            TarnTarget tarn = cluster.startWithClients(0, 1, new ReaderThreads(null));
            parts.register(tarn::close);
            tarn.create(PARTITIONS);
            PushCost cost = new PushCost(cluster, tarn);
            List<Result> results = new ArrayList<>();
            progress.accept(Result.HEADING);
            for (int push = 1; push <= PUSHES; push++) {
                results.add(cost.measure(push));
                progress.accept(results.getLast().line());
            }
            return results;
        }
    }

    private static Path deletedBy(Closer parts, Path dir) {
        parts.register(() -> MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE));
        return dir;
    }

    private Result measure(int push) throws InterruptedException {
        double garbage = -garbageBytes();
        RateLimiter pace = RateLimiter.create((double) ROWS_PER_SECOND / ROWS_PER_PERMIT);
        Span pushing = time(() -> tarn.push(
                ROWS,
                number -> {
                    if (number % ROWS_PER_PERMIT == 0) {
                        pace.acquire();
                    }
                    return corpus.value(number, push);
                },
                false));
        Span clearingUp = time(() -> Thread.sleep(CLEARING_UP));
        Span idle = time(() -> Thread.sleep(IDLING));
        garbage += garbageBytes();
        return new Result(
                push,
                pushing.microsPerRowBeyond(idle),
                clearingUp.microsPerRowBeyond(idle),
                Math.round(garbage / ROWS / SERVERS));
    }

    private Span time(Step step) throws InterruptedException {
        long cpuBefore = tarn.serverCpuNanos();
        Stopwatch watch = Stopwatch.createStarted();
        step.run();
        return new Span(tarn.serverCpuNanos() - cpuBefore, watch.elapsed().toNanos());
    }

    private double garbageBytes() {
        return cluster.measured().stream()
                .mapToDouble(server -> Meters.sum(server, "jvm_gc_memory_allocated_bytes_total"))
                .sum();
    }
}
