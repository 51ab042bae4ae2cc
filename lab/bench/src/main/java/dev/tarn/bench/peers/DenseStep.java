package dev.tarn.bench.peers;

import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.WindowReport;
import dev.tarn.client.TarnClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One step of a dense server's benchmark.
 *
 * @param stolenSeconds for each window, how long the host kept all of this machine's CPUs waiting, together
 * @param complete whether what was to happen beside the reads ended before they did
 * @param serverThreads nanoseconds of CPU a key, by group of threads
 */
public record DenseStep(
        String name,
        List<WindowReport> windows,
        List<Double> stolenSeconds,
        boolean complete,
        Map<String, Double> serverThreads,
        String note) {
    private static final int WARMUP_SECONDS = 24;
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    /** Reads one store. */
    record Driver(DenseShape shape, Target target, Supplier<ProcessHandle> server, Consumer<String> progress) {
        void warmUp() {
            run("", shape.usualKeysPerSecond() / 2, WARMUP_SECONDS / 3);
            run("", shape.usualKeysPerSecond(), WARMUP_SECONDS);
        }

        /** What all stores do alike: reads beside updates. */
        DenseStep usual(String name) {
            return run(name, shape.usualKeysPerSecond(), 20);
        }

        DenseStep run(String name, int keysPerSecond, int seconds) {
            return run(name, keysPerSecond, seconds, _ -> "");
        }

        /** The reads end with the window in which the event does, if that is sooner. */
        DenseStep runThrough(String name, int keysPerSecond, int seconds, Supplier<String> event) {
            return run(name, keysPerSecond, seconds, load -> {
                String note = event.get();
                Thread.ofPlatform().daemon().start(load::endWithWindow);
                return note;
            });
        }

        /** The event starts with the reads, and gives the step's note. */
        private DenseStep run(String name, int keysPerSecond, int seconds, Function<Load, String> event) {
            Load load = new Load(shape.workload(keysPerSecond, seconds), target, PATIENCE);
            CompletableFuture<String> note = new CompletableFuture<>();
            FutureTask<Boolean> complete = load.at(Duration.ofSeconds(seconds), note::isDone);
            FutureTask<CpuSample> first = load.at(Duration.ZERO, this::sample);
            FutureTask<CpuSample> last = load.at(Duration.ofSeconds(seconds), this::sample);
            List<Double> stolen = new ArrayList<>(List.of(Linux.stolenSeconds()));
            List<WindowReport> windows = load.run(
                    List.of(() -> note.completeAsync(() -> event.apply(load), Runnable::run), complete, first, last),
                    _ -> stolen.add(Linux.stolenSeconds()));
            load.errors().forEach(progress);
            Map<String, Double> threads = Usage.growth(
                    first.resultNow().serverThreads(),
                    last.resultNow().serverThreads(),
                    (double) Load.WINDOW_SECONDS
                            * windows.stream()
                                    .mapToLong(WindowReport::keysPerSecond)
                                    .sum());
            List<Double> stolenInEach = IntStream.range(1, stolen.size())
                    .mapToObj(i -> stolen.get(i) - stolen.get(i - 1))
                    .toList();
            return new DenseStep(name, windows, stolenInEach, complete.resultNow(), threads, TarnClient.await(note));
        }

        private CpuSample sample() {
            return CpuSample.take(List.of(server.get()));
        }
    }

    DenseStep noting(String more) {
        return new DenseStep(name, windows, stolenSeconds, complete, serverThreads, (more + " " + note).strip());
    }

    boolean held() {
        return complete && new Trial(windows).held();
    }

    double worstP99Ms() {
        return new Trial(windows).worst().p99Ms();
    }

    long keysPerSecond() {
        return mean(WindowReport::keysPerSecond);
    }

    long keysPerCpuSecond() {
        return 1_000_000_000 / Math.max(1, mean(WindowReport::serverNanosPerKey));
    }

    public long wrongReads() {
        return windows.stream().mapToLong(WindowReport::wrongReads).sum();
    }

    String line() {
        return String.format(
                Locale.ROOT,
                "%s %,d keys/s, %,d ns a key and %,d in the clients; p50 %.2f, p99 %s ms, stolen %s s, sent %.1f late, lag %d, save p99 %.0f; %d failed, %d wrong%s. %s",
                name,
                keysPerSecond(),
                mean(WindowReport::serverNanosPerKey),
                mean(WindowReport::clientNanosPerKey),
                windows.stream().mapToDouble(WindowReport::p50Ms).max().orElse(0),
                series(windows.stream().map(WindowReport::p99Ms).toList()),
                series(stolenSeconds),
                windows.stream().mapToDouble(WindowReport::lateP99Ms).max().orElse(0),
                windows.stream().mapToLong(WindowReport::maxLagMs).max().orElse(0),
                windows.stream().mapToDouble(WindowReport::saveP99Ms).max().orElse(0),
                windows.stream()
                        .mapToLong(one -> one.failedReads() + one.failedWrites())
                        .sum(),
                wrongReads(),
                complete ? "" : ", incomplete",
                note);
    }

    private static String series(List<Double> figures) {
        return figures.stream()
                .map(one -> String.format(Locale.ROOT, "%.1f", one))
                .collect(Collectors.joining("/"));
    }

    String threadLine() {
        return "  ns a key: " + Usage.largestFirst(serverThreads, 10);
    }

    private long mean(ToLongFunction<WindowReport> figure) {
        return Math.round(windows.stream().mapToLong(figure).average().orElse(0));
    }
}
