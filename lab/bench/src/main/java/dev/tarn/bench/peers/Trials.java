package dev.tarn.bench.peers;

import dev.tarn.bench.Load;
import dev.tarn.bench.Target;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.Workload;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs trials of one store on the measured cores. */
final class Trials {
    private static final Duration PATIENCE = Duration.ofMillis(200);

    /** That is 50,000 rows a second in the main job. */
    private static final int RELOAD_SECONDS = 20;
    /** A run goes on for this long after a swap, since the clearing up is part of it. */
    private static final Duration AFTER_RELOAD = Duration.ofSeconds(3);

    private static final double MOST_READ_ELSEWHERE = 0.005;

    private final Contender store;
    private final Shape shape;
    private final Workload workload;
    private final Cores cores;
    private final Target target;
    private final Consumer<String> progress;

    Trials(Contender store, Shape shape, Workload workload, Cores cores, Consumer<String> progress) {
        this.store = store;
        this.shape = shape;
        this.workload = workload;
        this.cores = cores;
        this.progress = progress;
        target = new PinnedReaders(store.target(), cores.readers());
        leaveCores();
    }

    /** A whole trial is one window or, with a reload, as many as that takes. */
    Trial run(double readsPerSecond, RateSearch.Length length) {
        boolean reloads = length == RateSearch.Length.WHOLE && shape.has(Shape.Trait.RELOADS);
        int seconds = length.seconds + (reloads ? RELOAD_SECONDS : 0);
        takeCores();
        try {
            Trial trial = measure(new Load(workload.at(readsPerSecond, seconds), target, PATIENCE), reloads);
            progress.accept(String.format("%-6s %2d s %s", store.name(), seconds, trial.line(shape.servers())));
            return trial;
        } finally {
            leaveCores();
        }
    }

    private Trial measure(Load load, boolean reloads) {
        FutureTask<Long> reload = new FutureTask<>(() -> {
            Thread.sleep(Duration.ofSeconds(1));
            store.reload((double) workload.keys() / RELOAD_SECONDS);
            return System.nanoTime() + AFTER_RELOAD.toNanos();
        });
        List<Integer> cpus = Stream.concat(cores.servers().stream(), cores.readers().stream())
                .toList();
        long elsewhereBefore = store.keysReadElsewhere();
        long supportBefore = store.supportCpuNanos();
        double stolenBefore = Linux.stolenSeconds(cpus);
        long startNanos = System.nanoTime();
        long[] endNanos = {0};
        List<WindowReport> windows =
                load.run(reloads ? List.of(reload) : List.of(), _ -> endNanos[0] = System.nanoTime());
        double nanos = System.nanoTime() - startNanos;
        if (reload.state() == Future.State.FAILED) {
            throw TarnException.from(reload.exceptionNow());
        }
        long keys = windows.stream().mapToLong(WindowReport::reads).sum() * shape.batchKeys();
        return new Trial(
                windows,
                (Linux.stolenSeconds(cpus) - stolenBefore) * 1e9 / nanos / cpus.size(),
                (store.supportCpuNanos() - supportBefore) / nanos,
                (!reloads || reload.resultNow() <= endNanos[0])
                        && store.keysReadElsewhere() - elsewhereBefore <= keys * MOST_READ_ELSEWHERE);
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
