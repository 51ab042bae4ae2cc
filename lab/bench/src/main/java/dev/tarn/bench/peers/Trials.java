package dev.tarn.bench.peers;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs trials of one store on the measured cores. */
final class Trials {
    private static final Duration PATIENCE = Duration.ofMillis(200);

    /** That is 50,000 rows a second in the main job. */
    private static final int RELOAD_SECONDS = 20;

    static final int RELOAD_RUN_SECONDS = RELOAD_SECONDS + Load.WINDOW_SECONDS;
    /** A run goes on for this long after a swap, since the clearing up is part of it. */
    private static final Duration AFTER_RELOAD = Duration.ofSeconds(3);

    /** Gently, since a server's compiler shares its one core, and gets only the time that reads leave. */
    private static final List<Double> WARM_UP_SHARES = List.of(0.125, 0.25, 0.5, 0.75);

    private static final Duration UNTIL_BUSY = Duration.ofSeconds(2);

    private static final int JVM_WARM_UP_SECONDS = 5;
    /** The drivers' threads end with the run, and take their CPU time with them. */
    private static final Duration LAST_SAMPLE_LEAD = Duration.ofMillis(200);

    private static final double MOST_READ_ELSEWHERE = 0.005;

    private final Contender store;
    private final ReaderThreads threads;
    private final Shape shape;
    private final Workload workload;
    private final Cores cores;
    private final Target target;
    private final Consumer<String> progress;
    private boolean warm;

    /** @param observer runs on a thread of its own, from the start of the first window */
    private record Plan(Workload load, boolean reloads, boolean mayGiveUp, Consumer<Load> observer) {}

    Trials(
            Contender store,
            ReaderThreads threads,
            Shape shape,
            Workload workload,
            Cores cores,
            Consumer<String> progress) {
        this.store = store;
        this.threads = threads;
        this.shape = shape;
        this.workload = workload;
        this.cores = cores;
        this.progress = progress;
        target = new PinnedReaders(store.target(), cores.readers(), !shape.has(Shape.Trait.POLLING));
        leaveCores();
    }

    /** A whole trial is one window or, with a reload, as many as that takes. It ends once it can't hold. */
    Trial run(double readsPerSecond, RateSearch.Length length) {
        boolean reloads = length == RateSearch.Length.WHOLE && shape.has(Shape.Trait.RELOADS);
        if (length == RateSearch.Length.WARMUP) {
            return warmUp(readsPerSecond);
        }
        return onServersCores(new Plan(
                workload.at(readsPerSecond, reloads ? RELOAD_RUN_SECONDS : length.seconds), reloads, true, _ -> {}));
    }

    /** A whole trial, which goes to its end however slow it is. */
    Trial runToEnd(double readsPerSecond) {
        return onServersCores(new Plan(
                workload.at(readsPerSecond, RELOAD_RUN_SECONDS), shape.has(Shape.Trait.RELOADS), false, _ -> {}));
    }

    /** Runs the step to its end, and describes it. The store's first step follows a warm-up. */
    String run(Step step, Path scratch) throws IOException {
        double readsPerSecond = shape.readsPerSecond((double) step.keysPerSecond());
        warmUpFor(readsPerSecond);
        if (!step.profile()) {
            List<Trial> trials = step.run(rate -> onServersCores(
                    new Plan(workload.at(shape.readsPerSecond(rate), step.seconds()), step.push(), false, _ -> {})));
            return trials.stream().map(this::describeFully).collect(Collectors.joining("\n"));
        }
        Workload load = workload.at(readsPerSecond, step.seconds());
        try (Profile profile = new Profile(scratch.resolve("perf.data"), cores.servers())) {
            Trial trial = onServersCores(new Plan(load, step.push(), false, _ -> profile.begin()));
            List<ProcessHandle> jvms = store.runsOnJvm() ? store.servers() : List.of();
            return describeFully(trial) + "\n"
                    + profile.describe(jvms, step.seconds(), readsPerSecond * shape.batchKeys());
        }
    }

    void warmUpFor(double readsPerSecond) {
        if (!warm) {
            warm = true;
            WARM_UP_SHARES.forEach(share -> warmUp(share * readsPerSecond));
        }
    }

    /** Reads without a break while a job runs, in whole windows, however slow they are. The job begins once the servers are busy. */
    Trial runBeside(double readsPerSecond, Duration most, Runnable job) {
        return onServersCores(new Plan(workload.at(readsPerSecond, (int) most.toSeconds()), false, false, load -> {
            try {
                Uninterruptibles.sleepUninterruptibly(UNTIL_BUSY);
                job.run();
            } finally {
                load.endWithWindow();
            }
        }));
    }

    private String describeFully(Trial trial) {
        return describe(trial) + "\n" + trial.usage().threadLines() + "\n  slow reads: " + trial.slowReads();
    }

    /** The generator's compilers may use the readers' cores meanwhile. On their own few, they would need minutes. */
    private Trial warmUp(double readsPerSecond) {
        pinCompilers(cores.load());
        try {
            return onServersCores(new Plan(
                    workload.at(readsPerSecond, store.runsOnJvm() ? JVM_WARM_UP_SECONDS : 1), false, false, _ -> {}));
        } finally {
            pinCompilers(cores.background());
        }
    }

    private static void pinCompilers(List<Integer> cpus) {
        Linux.threadsOf(ProcessHandle.current()).stream()
                .filter(thread -> CpuSample.isCompiler(CpuSample.groupOf(thread.name())))
                .forEach(thread -> Linux.pinThread(thread.id(), cpus));
    }

    private String describe(Trial trial) {
        return store.name() + " " + trial.line(shape.servers());
    }

    private Trial onServersCores(Plan plan) {
        takeCores();
        List<Future<?>> polling = startPolling();
        try {
            Trial trial = measure(plan);
            progress.accept(describe(trial));
            trial.requireRightAnswers();
            return trial;
        } finally {
            polling.forEach(timer -> timer.cancel(false));
            leaveCores();
        }
    }

    /** The threads that send have the first of the readers' cores, and those that poll get the last. */
    private List<Future<?>> startPolling() {
        if (!shape.has(Shape.Trait.POLLING)) {
            return List.of();
        }
        threads.pinTo(cores.readers().reversed());
        return threads.poll();
    }

    /** Draws the keys on the readers' cores, which are idle. On the few others that would take seconds. */
    private Load prepare(Workload run) {
        ForkJoinPool.ForkJoinWorkerThreadFactory pinned = pool -> new ForkJoinWorkerThread(pool) {
            @Override
            protected void onStart() {
                Linux.pinThisThread(cores.load());
            }
        };
        try (ForkJoinPool pool = new ForkJoinPool(cores.load().size(), pinned, null, false)) {
            return CompletableFuture.supplyAsync(() -> new Load(run, target, PATIENCE), pool)
                    .join();
        }
    }

    private Trial measure(Plan plan) {
        Workload run = plan.load;
        boolean reloads = plan.reloads;
        Load load = prepare(run);
        if (plan.mayGiveUp) {
            load.giveUpAbove(Trial.P99_LIMIT_MS);
        }
        Duration length = Duration.ofSeconds(run.seconds());
        FutureTask<CpuSample> first = load.at(Duration.ZERO, () -> CpuSample.take(store.servers()));
        FutureTask<CpuSample> last = load.at(length.minus(LAST_SAMPLE_LEAD), () -> CpuSample.take(store.servers()));
        FutureTask<Duration> reload = load.at(Duration.ZERO, () -> reloads ? reloadBeside(load) : Duration.ZERO);
        FutureTask<Boolean> observer = load.at(Duration.ZERO, () -> {
            plan.observer.accept(load);
            return true;
        });
        List<Integer> cpus = Stream.concat(cores.servers().stream(), cores.readers().stream())
                .toList();
        long messagesBefore = store.readMessages();
        long elsewhereBefore = store.keysReadElsewhere();
        long supportBefore = store.supportCpuNanos();
        double stolenBefore = Linux.stolenSeconds(cpus);
        long startNanos = System.nanoTime();

        List<WindowReport> windows = load.run(List.of(first, last, reload, observer), _ -> {});

        double nanos = System.nanoTime() - startNanos;
        resultOf(observer);
        load.errors().forEach(progress);
        long keys = windows.stream().mapToLong(WindowReport::reads).sum() * shape.batchKeys();
        return new Trial(
                windows,
                (Linux.stolenSeconds(cpus) - stolenBefore) * 1e9 / nanos / cpus.size(),
                (store.supportCpuNanos() - supportBefore) / nanos,
                !load.gaveUp()
                        && (!reloads || resultOf(reload).plus(AFTER_RELOAD).compareTo(length) <= 0)
                        && store.keysReadElsewhere() - elsewhereBefore <= keys * MOST_READ_ELSEWHERE,
                resultOf(reload).toMillis() / 1000.0,
                load.slowReads(),
                Usage.between(
                        resultOf(first),
                        resultOf(last),
                        cores,
                        run.readsPerSecond() * shape.batchKeys(),
                        (double) (store.readMessages() - messagesBefore) / load.readsSent()));
    }

    /** Returns how long that took. Once the run has given up, the rest goes at full speed. */
    private Duration reloadBeside(Load load) {
        RateLimiter pace = RateLimiter.create((double) workload.keys() / RELOAD_SECONDS);
        store.reload(rows -> {
            if (!load.gaveUp()) {
                pace.acquire(rows);
            }
        });
        return load.elapsed();
    }

    private static <T> T resultOf(Future<T> ended) {
        if (ended.state() == Future.State.FAILED) {
            throw TarnException.from(ended.exceptionNow());
        }
        return ended.resultNow();
    }

    private void takeCores() {
        for (int i = 0; i < store.servers().size(); i++) {
            Cores.pin(store.servers().get(i), cores.ofServer(i, store.servers().size()));
        }
    }

    private void leaveCores() {
        store.servers().forEach(server -> Cores.pin(server, cores.support()));
    }
}
