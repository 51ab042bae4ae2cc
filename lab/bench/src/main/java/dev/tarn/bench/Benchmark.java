package dev.tarn.bench;

import static java.util.stream.Collectors.averagingLong;

import com.google.common.base.Stopwatch;
import dev.tarn.bench.Workload.Event;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedStatus;
import dev.tarn.local.LocalNode;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.push.PushJob;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Future.State;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Runs a workload on a dataset of its own: the first push, the load, and the timeline of pushes and rollbacks. */
public final class Benchmark {
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final Workload workload;
    private final TarnTarget target;
    private final Corpus corpus;
    private final Consumer<String> progress;
    private final List<EventReport> events = new ArrayList<>();
    private final Queue<Held> held = new ArrayDeque<>();
    private long pushes;

    private record Held(TarnTarget.Written push, long tag) {}

    /**
     * An event of the workload that made a version.
     *
     * @param seconds from the command until the healthy regions served the version
     */
    public record EventReport(int atSecond, String action, long version, double seconds) {}

    public record Report(double worstP99Ms, long wrongReads, List<WindowReport> windows, List<EventReport> events) {
        static Report of(List<WindowReport> windows, List<EventReport> events) {
            return new Report(
                    windows.stream().mapToDouble(WindowReport::p99Ms).max().orElseThrow(),
                    windows.stream().mapToLong(WindowReport::wrongReads).sum(),
                    windows,
                    List.copyOf(events));
        }

        public String summary() {
            return String.format(
                    Locale.ROOT,
                    "Worst window: p99 %.2f ms. Mean CPU per key: server %.0f ns, client %.0f ns. Failed: %d. Wrong: %d.",
                    worstP99Ms,
                    windows.stream().collect(averagingLong(WindowReport::serverNanosPerKey)),
                    windows.stream().collect(averagingLong(WindowReport::clientNanosPerKey)),
                    windows.stream()
                            .mapToLong(window -> window.failedReads() + window.failedWrites())
                            .sum(),
                    wrongReads);
        }
    }

    private Benchmark(Workload workload, TarnTarget target, Consumer<String> progress) {
        this.workload = workload;
        this.target = target;
        this.corpus = new Corpus(workload);
        this.progress = progress;
    }

    /**
     * Runs one workload.
     *
     * @param servers those whose CPU time counts, if they run on this machine
     */
    public static Report run(
            Workload workload,
            ClusterConfig cluster,
            String region,
            int clients,
            List<LocalNode> servers,
            Consumer<String> progress) {
        return run(workload, cluster, region, clients, servers, progress, (target, _) -> target);
    }

    /** The same, with one client whose writers await room. Their writes are still timed from when they were due. */
    public static Report runAwaitingRoom(
            Workload workload, ClusterConfig cluster, String region, Consumer<String> progress) {
        return run(workload, cluster, region, 1, List.of(), progress, (target, _) -> target.awaitingRoom());
    }

    /** The same, with so many threads that read from an embedded reader, whose files go in the directory. */
    public static Report runEmbedded(
            Workload workload, ClusterConfig cluster, String region, int threads, Path dir, Consumer<String> progress) {
        List<EmbeddedTarget> opened = new ArrayList<>();
        try {
            return run(workload, cluster, region, 0, List.of(), progress, (target, dataset) -> {
                opened.add(new EmbeddedTarget(TarnClient.connect(cluster, region), dataset, dir, threads, target));
                return opened.getLast();
            });
        } finally {
            for (EmbeddedTarget embedded : opened) {
                EmbeddedStatus status = embedded.status();
                progress.accept("The embedded reader answered %,d reads, and sent %,d to the servers"
                        .formatted(status.localReads(), status.forwardedReads()));
                embedded.close();
            }
        }
    }

    private static Report run(
            Workload workload,
            ClusterConfig cluster,
            String region,
            int clients,
            List<LocalNode> servers,
            Consumer<String> progress,
            BiFunction<TarnTarget, String, Target> readThrough) {
        String dataset = "bench-" + UUID.randomUUID();
        try (TarnTarget target = new TarnTarget(cluster, region, dataset, clients, servers);
                FreshnessProbe probe = new FreshnessProbe(cluster, dataset)) {
            target.create(workload, DatasetSpec.newBuilder());
            try {
                return new Benchmark(workload, target, progress).run(probe, readThrough.apply(target, dataset));
            } finally {
                target.delete();
            }
        }
    }

    private Report run(FreshnessProbe probe, Target reads) {
        Load load = new Load(workload, reads, PATIENCE);
        perform(new Event(-workload.warmupSeconds(), Workload.Action.PUSH), load);
        reads.awaitVersion(events.getFirst().version());
        FutureTask<?> timeline = new FutureTask<>(() -> playTimeline(load), null);
        List<Runnable> alongside = new ArrayList<>(List.of(timeline));
        if (workload.writesPerSecond() > 0) {
            alongside.add(() -> probe.run(load, target));
        }
        progress.accept(WindowReport.HEADING);
        List<WindowReport> windows = load.run(alongside, window -> progress.accept(window.line()));
        if (timeline.state() == State.FAILED) {
            throw TarnException.from(timeline.exceptionNow());
        }
        return Report.of(windows, events);
    }

    private void playTimeline(Load load) {
        workload.events().stream()
                .sorted(Comparator.comparingInt(Event::atSecond))
                .forEach(event -> {
                    Load.sleepUntil(load.nanosAt(event.atSecond()));
                    perform(event, load);
                });
    }

    private void perform(Event event, Load load) {
        Stopwatch watch = Stopwatch.createStarted();
        long version = switch (event.action()) {
            case PUSH -> checked(load, target.push(corpus, ++pushes).version(), pushes);
            case HOLD -> hold();
            case RELEASE -> release(load);
            case ROLLBACK -> target.rollBack();
        };
        String action = event.action().name().toLowerCase(Locale.ROOT);
        events.add(new EventReport(
                event.atSecond(), action, version, watch.elapsed().toMillis() / 1000.0));
        String outcome = version == 0 ? "loaded" : "served as version " + version;
        progress.accept("The " + action + " is " + outcome + " after " + watch);
    }

    private long hold() {
        TarnTarget.Written written = target.writePush(corpus, ++pushes);
        held.add(new Held(written, pushes));
        return written.commit(PushJob.Option.HOLD).version();
    }

    private long release(Load load) {
        Workload.require(!held.isEmpty(), "A release needs a hold before it");
        Held next = held.remove();
        return checked(load, target.release(next.push), next.tag);
    }

    private static long checked(Load load, long version, long tag) {
        if (!load.checker().shows(version, tag)) {
            throw new TarnException(ErrorCode.CORRUPT, "Version " + version + " showed another push's values");
        }
        return version;
    }
}
