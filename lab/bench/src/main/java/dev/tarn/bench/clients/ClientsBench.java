package dev.tarn.bench.clients;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import dev.tarn.bench.Load;
import dev.tarn.bench.TarnTarget;
import dev.tarn.bench.WindowReport;
import dev.tarn.bench.clients.ClientCrowd.Calls;
import dev.tarn.bench.clients.Episode.Reads;
import dev.tarn.bench.peers.Linux;
import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** What Java clients get from real servers under overload, through faults, and with requests of uneven size. */
public final class ClientsBench {
    private static final Duration TIMEOUT = ClientRig.TIMEOUT;
    static final int BATCH_KEYS = 100;
    private static final double P99_LIMIT_MS = 5;
    private static final double GROWTH = 1.25;
    private static final double SHARE_OF_PEAK = 0.55;
    /** The same load, once one of three servers is gone. */
    private static final double SHARE_OF_SUSTAINED = SHARE_OF_PEAK * 3 / 2;

    private static final int FAULT_CLIENTS = 100;
    private static final Duration FAULT = Duration.ofSeconds(7);
    private static final Duration FAULT_BEGINS = Duration.ofSeconds(1);

    /** A message's cost on a server, as so many further bytes for each of its keys. */
    private static final double KEY_COST_BYTES = 1024;

    private static final int WARM_UP_SECONDS = 3;
    private static final int MOST_WARM_UPS = 8;
    /** The generator is warm once its compilers work for under this share of a warm-up. */
    private static final double COMPILING_WHEN_WARM = 0.05;

    public enum Part {
        OVERLOAD,
        FAULTS,
        /** Of the faults, only a pause. */
        PAUSE,
        /** Of the faults, only a kill. */
        KILL,
        ARRIVALS,
        RESTARTS,
        BLACKOUT,
        UNEVEN,
        COST,
        FLEET,
        POWER_CUT,
        WIDE,
        LOST_SERVER;

        /** Those that {@link #run} runs on one cluster. */
        public static Set<Part> ofRig() {
            return EnumSet.range(OVERLOAD, COST);
        }

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private final ClientRig rig;
    private final Plan plan;
    private final Consumer<String> out;
    private final double firstRate;
    private final Scorecard scorecard = new Scorecard();
    /** As it was given, or as the survivors last showed it. 0 while it is unknown. */
    private double knownPeak;

    private ClientsBench(ClientRig rig, Plan plan, Consumer<String> out) {
        this.plan = plan;
        this.rig = rig;
        this.out = out;
        knownPeak = plan.peak();
        double cost = Math.max(1, (plan.valueBytes() + KEY_COST_BYTES) / (2 * KEY_COST_BYTES)) * (plan.tls() ? 2 : 1);
        firstRate = 2000 * Math.min(plan.serverCores(), rig.own.size()) / cost;
    }

    /**
     * What to measure.
     *
     * @param crowds the numbers of clients for the overload
     * @param peak reads a second, or 0 to measure it
     */
    public record Plan(
            Set<Part> parts,
            List<Integer> crowds,
            int serverCores,
            double peak,
            boolean tls,
            int valueBytes,
            long seed) {}

    /** Returns the figures by name. */
    public static Map<String, Object> run(Path dir, Layout layout, Plan plan, Consumer<String> out)
            throws IOException, GeneralSecurityException {
        Set<Part> parts = plan.parts();
        if (parts.contains(Part.FLEET)) {
            LargeRegion.run(dir.resolve("fleet"), out);
        }
        Map<String, Object> figures = new LinkedHashMap<>();
        if (parts.contains(Part.POWER_CUT)) {
            try (ClientRig rig = new ClientRig(dir.resolve("whole"), Layout.onFreePorts(3, 6), plan, true)) {
                ClientsBench bench = new ClientsBench(rig, plan, out);
                ClientCrowd crowd = rig.crowd(FAULT_CLIENTS, TIMEOUT);
                bench.blackout("all nodes restart", crowd, bench.firstRate / 4, rig.cluster.nodes());
                figures.put("power_cut", bench.scorecard.figures());
            }
        }
        if (Collections.disjoint(parts, Part.ofRig())) {
            return figures;
        }
        try (ClientRig rig = new ClientRig(dir.resolve("cluster"), layout, plan, false)) {
            ClientsBench bench = new ClientsBench(rig, plan, out);
            bench.warmUp();
            if (parts.contains(Part.COST)) {
                bench.cost();
            }
            if (parts.contains(Part.UNEVEN)) {
                bench.largeBesideSmall();
            }
            if (parts.contains(Part.OVERLOAD)) {
                plan.crowds().forEach(bench::overload);
            }
            if (!Collections.disjoint(parts, EnumSet.range(Part.FAULTS, Part.RESTARTS))) {
                bench.faults(parts);
            }
            if (parts.contains(Part.BLACKOUT)) {
                bench.blackout();
            }
            figures.putAll(bench.scorecard.figures());
            return figures;
        }
    }

    /** Warms the servers, this process and the quiet reader, whose own rate would take it minutes. */
    private void warmUp() {
        rig.quiet.begin(Math.max(firstRate, QuietReader.READS_PER_SECOND));
        rig.quiet.end();
        offer(rig.crowd(4, TIMEOUT), firstRate, 8);
        var _ = rig.quiet.windows();
    }

    /** Offers the rate until this process's compilers have settled. It meets no fault, since the first is part of the test. */
    private void warmUp(ClientCrowd crowd, double rate) {
        CompilationMXBean compilers = ManagementFactory.getCompilationMXBean();
        for (int round = 0; round < MOST_WARM_UPS; round++) {
            long beforeMs = compilers.getTotalCompilationTime();
            offer(crowd, rate, WARM_UP_SECONDS);
            if (compilers.getTotalCompilationTime() - beforeMs < COMPILING_WHEN_WARM * WARM_UP_SECONDS * 1000) {
                return;
            }
        }
        print("  The generator's compilers had not settled after %d s", MOST_WARM_UPS * WARM_UP_SECONDS);
    }

    private record Observed(List<WindowReport> windows, Episode episode) {}

    /** Runs the load beside the quiet reader, which one of the tasks must end. */
    private Observed observe(String name, Load load, @Nullable Sustained before, List<Runnable> alongside) {
        GetCost cost = new GetCost(rig.servers);
        double stolenBefore = Linux.stolenSeconds(rig.timed);
        Stopwatch watch = Stopwatch.createStarted();
        rig.quiet.begin(QuietReader.READS_PER_SECOND);
        List<WindowReport> windows = ClientRig.run(load, alongside);
        double stolen = (Linux.stolenSeconds(rig.timed) - stolenBefore)
                * 1000
                / watch.elapsed().toMillis();
        double cores = windows.stream()
                .mapToDouble(window -> 1e-9 * window.clientNanosPerKey() * window.keysPerSecond())
                .max()
                .orElseThrow();
        return new Observed(
                windows,
                new Episode(
                        name,
                        Reads.of(windows),
                        Reads.of(rig.quiet.windows()),
                        before,
                        cost.micros(),
                        cores / rig.own.size(),
                        stolen / rig.timed.size()));
    }

    private WindowReport offer(ClientCrowd crowd, double rate, int seconds) {
        return ClientRig.run(rig.load(crowd, rate(rate), "seconds = " + seconds));
    }

    /** The peak is the most that was answered at any rate up to the first that is clearly too much. */
    private void overload(int clients) {
        rig.closeClients();
        ClientCrowd crowd = rig.crowd(clients, TIMEOUT);
        offer(crowd, firstRate, 3);
        double peak = plan.peak();
        for (double rate = 1.5 * firstRate; plan.peak() == 0 && (rate < 1.6 * peak || peak == 0); rate *= GROWTH) {
            peak = Math.max(peak, answered(offer(crowd, rate, 2)));
        }
        for (int times : new int[] {3, 10}) {
            Calls before = crowd.calls();
            Moments moments = crowd.watch();
            // The overload ends at second 8, so the second window begins 2 s after it.
            String relief = "read_steps = [{at_second = 8, times = " + 0.3 / times + "}]";
            Load load = rig.load(crowd, rate(times * peak), "warmup_seconds = 3", "seconds = 13", relief);
            // The quiet reader's first window begins with the overload, and its second covers the end.
            FutureTask<Boolean> ending = load.at(Duration.ofSeconds(12), () -> {
                rig.quiet.end();
                return true;
            });
            Observed observed =
                    observe(clients + " clients, " + times + " times the peak", load, null, List.of(ending));
            List<WindowReport> windows = observed.windows();
            double atOnset = moments.answeredPerSecond(0, 0.5) / peak;
            scorecard.addOverload(observed.episode(), atOnset);
            Calls calls = crowd.calls().minus(before);
            print(
                    "%d clients, %d x %,.0f/s (sent %.1f x): %.0f%% answered (%.0f, %.0f and %.0f in the first seconds), servers %.0f%% busy, %.3f repeats a read, %d abroad; 2 s after: %s",
                    clients,
                    times,
                    peak,
                    (calls.reads() - 1.5 * peak) / 11 / peak,
                    100 * answered(windows.getFirst()) / 0.8 / peak,
                    100 * moments.answeredPerSecond(0, 1) / peak,
                    100 * moments.answeredPerSecond(1, 2) / peak,
                    100 * moments.answeredPerSecond(2, 3) / peak,
                    windows.getFirst().serverNanosPerKey()
                            * 1e-7
                            * windows.getFirst().keysPerSecond()
                            / plan.serverCores(),
                    calls.perRead(calls.repeated()),
                    calls.abroad(),
                    describe(windows.subList(1, 2)));
            print(
                    "  The last read that failed was sent %.1f s after the overload was to end. The generator ended it %.1f s late",
                    moments.lastFailure() - 11, moments.lastAbove(peak / 2) - 11);
            print(
                    "  %.0f%% of the peak was answered in the first half second; %s",
                    100 * atOnset, observed.episode().surroundings());
        }
    }

    private void faults(Set<Part> parts) {
        rig.closeClients();
        ClientCrowd crowd = rig.crowd(FAULT_CLIENTS, TIMEOUT);
        offer(crowd, firstRate, 3);
        if (plan.peak() > 0) {
            print("%d clients at %,.0f/s, of a peak of %,.0f:", FAULT_CLIENTS, SHARE_OF_PEAK * knownPeak, knownPeak);
        } else {
            print("%d clients at %.1f%% of what two servers sustain:", FAULT_CLIENTS, 100 * SHARE_OF_SUSTAINED);
            // The first measurements only warm the code that serves a backlog.
            for (int round = 0; round < 2; round++) {
                knownPeak = peakOf(Sustained.measure(rig, crowd, Math.max(firstRate, knownPeak)));
            }
        }
        warmUp(crowd, SHARE_OF_PEAK * knownPeak);
        faults(parts, (name, fault) -> {
            Sustained before = plan.peak() > 0 ? null : Sustained.measure(rig, crowd, knownPeak);
            knownPeak = before == null ? knownPeak : peakOf(before);
            double rate = SHARE_OF_PEAK * knownPeak;
            scorecard.addFault(run(name, crowd, rate, before, () -> fault.accept(rate)));
        });
    }

    private static double peakOf(Sustained survivors) {
        return SHARE_OF_SUSTAINED * survivors.perSecond() / SHARE_OF_PEAK;
    }

    /** {@code during} runs a named fault under the crowd's load, and tells the fault that rate. */
    private void faults(Set<Part> parts, BiConsumer<String, DoubleConsumer> during) {
        LocalNode victim = rig.servers.getFirst();
        during.accept("well", _ -> {});
        if (parts.contains(Part.ARRIVALS)) {
            // A lost region's readers come with the sessions that they began there.
            TarnTarget.Written push = rig.writePush();
            during.accept("readers arrive in a swap", rate -> arrive(rate / 2, push::commit));
            during.accept("readers arrive in a rollback", rate -> arrive(rate / 2, rig::rollBack));
        }
        if (parts.contains(Part.PAUSE) && !parts.contains(Part.FAULTS)) {
            during.accept("paused", _ -> stall(victim, FAULT, Duration.ZERO));
        }
        if (parts.contains(Part.KILL) && !parts.contains(Part.FAULTS)) {
            during.accept("killed", _ -> victim.kill());
            if (parts.contains(Part.RESTARTS) || parts.contains(Part.BLACKOUT)) {
                rig.cluster.up();
            }
        }
        if (parts.contains(Part.FAULTS)) {
            during.accept("half more readers come and go", rate -> visit(rate / 2));
            during.accept("paused", _ -> stall(victim, FAULT, Duration.ZERO));
            during.accept("stalls of 8 ms", _ -> stall(victim, Duration.ofMillis(8), Duration.ofMillis(42)));
            during.accept("stalls of 40 ms", _ -> stall(victim, Duration.ofMillis(40), Duration.ofMillis(10)));
            during.accept("killed", _ -> victim.kill());
            during.accept("rebuilt", _ -> rebuild(victim));
        }
        if (parts.contains(Part.RESTARTS)) {
            during.accept(
                    "rolling restart",
                    _ -> rig.servers.forEach(server -> {
                        rig.cluster.stop(List.of(server));
                        rig.cluster.up();
                    }));
        }
    }

    /** New clients connect, read and close, as those of a lost region do. */
    private void visit(double rate) {
        ClientCrowd visitors = rig.crowd(FAULT_CLIENTS / 2, TIMEOUT);
        print("  the readers that came: %s", describe(List.of(offer(visitors, rate, Load.WINDOW_SECONDS))));
        visitors.close();
    }

    private void arrive(double rate, Runnable change) {
        ClientCrowd visitors = rig.crowd(FAULT_CLIENTS / 2, TIMEOUT);
        try (SessionsAbroad sessions = new SessionsAbroad(rig.connectAbroad(), rig.workload())) {
            visitors.takeSessionsFrom(sessions);
            Load load = rig.load(visitors, rate(rate), "seconds = " + Load.WINDOW_SECONDS);
            FutureTask<Boolean> changing = new FutureTask<>(change, true);
            Reads reads = Reads.of(ClientRig.run(load, List.of(changing)));
            Futures.getUnchecked(changing);
            scorecard.addVisitors(reads);
            print(
                    "  the readers that came: %s. %s %s",
                    reads.text(), visitors.moments().worst(), visitors.moments().errors());
        }
        visitors.close();
    }

    /** At a quarter of the peak if that is known, and otherwise at a low rate. */
    private void blackout() {
        rig.closeClients();
        ClientCrowd crowd = rig.crowd(FAULT_CLIENTS, TIMEOUT);
        blackout("all servers restart", crowd, Math.max(knownPeak, firstRate) / 4, rig.servers);
    }

    private void blackout(String name, ClientCrowd crowd, double rate, List<LocalNode> nodes) {
        warmUp(crowd, rate);
        Episode episode = run(name, crowd, rate, null, () -> {
            rig.cluster.kill(nodes);
            rig.cluster.up();
        });
        double seconds = Math.max(0, crowd.moments().lastFailure() - FAULT_BEGINS.toSeconds());
        print(
                "    At %,.0f/s, most reads were answered from %.1f s after the kill, and the last that failed was sent at %.1f",
                rate, crowd.moments().lastOut() - FAULT_BEGINS.toSeconds(), seconds);
        print(
                "    Failed in each half second from the kill: %s",
                crowd.moments().failuresFrom((double) FAULT_BEGINS.toSeconds()));
        scorecard.addBlackout(episode, seconds);
    }

    /** Measures one window after another until the fault is over. */
    private Episode run(String name, ClientCrowd crowd, double rate, @Nullable Sustained sustained, Runnable fault) {
        Calls before = crowd.calls();
        Load load = rig.load(crowd, rate(rate), "seconds = 200");
        Moments moments = crowd.watch();
        FutureTask<Boolean> task = load.at(FAULT_BEGINS, () -> {
            try {
                fault.run();
                return true;
            } finally {
                rig.quiet.end();
                load.endWithWindow();
            }
        });
        Episode episode = observe(name, load, sustained, List.of(task)).episode();
        Futures.getUnchecked(task);
        Calls calls = crowd.calls().minus(before);
        print(
                "  %s: %s, %.3f repeats a read, %d abroad",
                name, episode.crowd().text(), calls.perRead(calls.repeated()), calls.abroad());
        if (sustained != null) {
            print("    at %,.0f/s, as with --peak %.0f; before it %s", rate, rate / SHARE_OF_PEAK, sustained.text());
        }
        print("    %s", episode.surroundings());
        if (episode.crowd().failed() > 0 || episode.crowd().p99Ms() >= P99_LIMIT_MS) {
            print(
                    "    Reads failed for %.1f s of %.0f, and most for %.1f. Second:slow/failed %s. %s",
                    moments.secondsFailing(), moments.now(), moments.secondsOut(), moments.worst(), moments.errors());
        }
        return episode;
    }

    private static void stall(LocalNode server, Duration each, Duration between) {
        for (long endNanos = System.nanoTime() + FAULT.toNanos(); System.nanoTime() < endNanos; ) {
            server.pause();
            Uninterruptibles.sleepUninterruptibly(each);
            server.resume();
            Uninterruptibles.sleepUninterruptibly(between);
        }
    }

    private void rebuild(LocalNode server) {
        try {
            MoreFiles.deleteRecursively(
                    rig.cluster.file().resolveSibling(server.config().dir()), RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        rig.cluster.up();
    }

    private void largeBesideSmall() {
        ClientCrowd one = rig.crowd(1, ReadOptions.DEFAULT.timeout());
        String small = "batch_keys = 2\nreads_per_second = 3000\nwarmup_seconds = 10\nseconds = 6";
        double alone = ClientRig.run(rig.load(one.readers(1), small)).p99Ms();
        Load large = rig.load(
                one.readers(1),
                "batch_keys = 5000",
                "skew = 0",
                rate(5),
                "writes_per_second = 0",
                "warmup_seconds = 10",
                "seconds = 6");
        FutureTask<WindowReport> beside = new FutureTask<>(() -> ClientRig.run(large));
        double shared = ClientRig.run(rig.load(one.readers(1), small), List.of(beside))
                .getFirst()
                .p99Ms();
        print(
                "Small reads' p99: %.2f ms alone, %.2f beside reads of 5,000 keys (whose p50 is %.1f)",
                alone, shared, requireNonNull(Futures.getUnchecked(beside)).p50Ms());
    }

    /** Reads stay unchecked here, since a check costs more than the client does. */
    private void cost() {
        RawDataset dataset = rig.connect().raw(ClientRig.DATASET);
        ReadCost cost = new ReadCost(dataset, rig.workload());
        cost.nanosPerKey(BATCH_KEYS, 16, Duration.ofSeconds(4));
        long perKey = cost.nanosPerKey(BATCH_KEYS, 16, Duration.ofSeconds(4));
        cost.blockingMicros(1, Duration.ofSeconds(10));
        long cpuBefore = ReadCost.cpuNanos();
        Histogram blocking = cost.blockingMicros(1, Duration.ofSeconds(3));
        print(
                "Client CPU: %d ns a key. A blocking get: %d us of CPU, p50 %d us, p99 %d",
                perKey,
                (ReadCost.cpuNanos() - cpuBefore) / blocking.getTotalCount() / 1000,
                blocking.getValueAtPercentile(50),
                blocking.getValueAtPercentile(99));
    }

    private static String describe(List<WindowReport> windows) {
        return Reads.of(windows).text();
    }

    private static double answered(WindowReport window) {
        return (double) window.keysPerSecond() / BATCH_KEYS;
    }

    private static String rate(double readsPerSecond) {
        return "reads_per_second = " + readsPerSecond;
    }

    @FormatMethod
    private void print(String pattern, Object... values) {
        out.accept(String.format(Locale.ROOT, pattern, values));
    }
}
