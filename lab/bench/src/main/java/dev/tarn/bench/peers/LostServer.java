package dev.tarn.bench.peers;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the highest rate that a region of one-core servers holds, and then that with its busiest server dead. That server then
 * comes back with an empty disk, and is rebuilt beside reads. Reads score embeddings of 14 KB, which costs a server several
 * times what it costs the generator.
 */
public final class LostServer {
    public static final int SERVERS = 12;
    public static final int SERVER_MB = 500;

    private static final int VALUE_BYTES = 15 * 1024;
    private static final int START_KEYS_PER_CORE = 50_000;
    /** The second search starts from this share of the first one's result, and a rebuild runs beside it. */
    private static final double BUSY_SHARE = 0.55;
    /** The generator's own queues then lower the rate that holds. */
    private static final double BUSY_GENERATOR = 0.75;

    private static final Duration UNTIL_KNOWN_DEAD = Duration.ofSeconds(5);
    private static final Duration PATIENCE = Duration.ofMinutes(10);

    /**
     * What to run.
     *
     * @param serverMb what each server holds
     * @param ballastMb what the lost server holds beyond that, in a dataset that nobody reads
     * @param knownPeak in reads a second, which skips both searches; or 0
     * @param longestRebuild after this a rebuild is reported as unfinished
     * @param rebuildIn the folder for the server that returns; null for the one that it had
     */
    public record Plan(
            int servers,
            int serverMb,
            int ballastMb,
            double knownPeak,
            Duration longestRebuild,
            @Nullable Path rebuildIn,
            long seed) {}

    /**
     * The rates are the whole region's keys a second.
     *
     * @param wellFailed the lowest rate that did not hold, as is {@code oneDeadFailed}
     * @param generatorBusy the share of the readers' cores that the first rate took
     * @param spoiled whether the host or the load generator may have set either limit
     */
    public record Peaks(
            long well, long oneDead, long wellFailed, long oneDeadFailed, double generatorBusy, boolean spoiled) {
        String line() {
            return String.format(
                    Locale.ROOT,
                    "The region held %,d keys/s (failed %,d), and with one server dead %,d (failed %,d): %.0f%%%s",
                    well,
                    wellFailed,
                    oneDead,
                    oneDeadFailed,
                    100.0 * oneDead / well,
                    spoiled ? "; the host or the generator may have set a limit" : "");
        }
    }

    /** The p99 is that of the worst window of reads beside it. */
    public record Rebuild(
            long rebuildMb,
            long rebuildMbPerSecond,
            long rebuildMbFromLog,
            double rebuildP99Ms,
            long rebuildFailedReads,
            boolean rebuildFinished) {
        String line() {
            return String.format(
                    Locale.ROOT,
                    "%,d MB were rebuilt at %,d MB/s, %,d of them from the log. Reads had a p99 of %.1f ms, and %,d failed%s",
                    rebuildMb,
                    rebuildMbPerSecond,
                    rebuildMbFromLog,
                    rebuildP99Ms,
                    rebuildFailedReads,
                    rebuildFinished ? "" : ". The rebuild did NOT finish");
        }
    }

    private final Plan plan;
    private final Stage stage;
    private final Trials trials;
    private final TarnContender tarn;
    /** The replicas that the dead server had. */
    private long held;

    private LostServer(Stage stage, Plan plan) throws IOException {
        this.plan = plan;
        this.stage = stage;
        trials = stage.start(Store.TARN, stage.shape());
        tarn = stage.tarn();
        stage.clearReadersCores();
    }

    /** It has one region, so that no other can answer for the dead server. */
    static Shape shape(int servers, int serverMb) {
        return new Shape(
                "lost-server",
                servers,
                100,
                VALUE_BYTES,
                Math.toIntExact(serverMb * 1_000_000L / VALUE_BYTES * servers / Math.min(3, servers)),
                Set.of(Shape.Trait.ONE_REGION, Shape.Trait.MANY_SERVERS, Shape.Trait.SCORES, Shape.Trait.LESS_SKEW));
    }

    /** Returns the {@link Peaks}, unless one is known, and the {@link Rebuild}. */
    public static List<Record> measure(Plan plan, Consumer<String> progress, Consumer<String> out) throws IOException {
        try (Stage stage =
                new Stage(shape(plan.servers, plan.serverMb), new Stage.Settings(plan.seed, 0, null), progress)) {
            return new LostServer(stage, plan).measure(plan.knownPeak, out);
        }
    }

    private List<Record> measure(double knownPeak, Consumer<String> out) throws IOException {
        List<Record> results = new ArrayList<>();
        List<Set<String>> replicas = tarn.replicas();
        double peak = knownPeak;
        LocalNode victim;
        if (knownPeak > 0) {
            trials.warmUpFor(BUSY_SHARE * peak);
            victim = killBusiest();
        } else {
            RateSearch well = new RateSearch(
                    stage.shape().readsPerSecond(START_KEYS_PER_CORE), RateSearch.Effort.HASTY, trials::run);
            peak = (double) well.peak().worst().keysPerSecond() / stage.shape().batchKeys();
            victim = killBusiest();
            Peaks peaks = compare(well, searchWithoutControllers(peak));
            out.accept(peaks.line());
            results.add(peaks);
        }
        Rebuild rebuild = rebuild(victim, BUSY_SHARE * peak);
        if (!tarn.replicas().equals(replicas)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Replicas moved, so the run didn't measure a dead server");
        }
        out.accept(rebuild.line());
        results.add(rebuild);
        return results;
    }

    private LocalNode killBusiest() {
        LocalNode victim = tarn.setBusiestAside();
        held = tarn.replicas().stream()
                .filter(line -> line.contains(victim.name()))
                .count();
        if (plan.ballastMb > 0) {
            // Nothing is measured meanwhile.
            List<Integer> all = Stream.concat(stage.cores().servers().stream(), stage.cores().others().stream())
                    .toList();
            Cores.pinThisProcess(all);
            tarn.pinAll(all);
            held += tarn.addBallast(victim, Math.toIntExact(plan.ballastMb * 1_000_000L / VALUE_BYTES));
            tarn.makeWayForLoad();
            stage.clearReadersCores();
        }
        victim.kill();
        stage.note(victim.name() + " is dead");
        Uninterruptibles.sleepUninterruptibly(UNTIL_KNOWN_DEAD);
        return victim;
    }

    /** They would rebuild the dead server's replicas after 30 s. By now they have moved its leaders, and told the clients. */
    private RateSearch searchWithoutControllers(double peak) {
        tarn.controllers().forEach(LocalNode::pause);
        try {
            RateSearch search = new RateSearch(BUSY_SHARE * peak, RateSearch.Effort.HASTY, trials::run).alreadyWarm();
            search.peak();
            return search;
        } finally {
            tarn.controllers().forEach(LocalNode::resume);
        }
    }

    private Peaks compare(RateSearch well, RateSearch oneDead) {
        double generatorBusy = well.peak().usage().busy().getOrDefault("readers", 0.0);
        return new Peaks(
                well.peak().worst().keysPerSecond(),
                oneDead.peak().worst().keysPerSecond(),
                Math.round(well.lowestFailed() * stage.shape().batchKeys()),
                Math.round(oneDead.lowestFailed() * stage.shape().batchKeys()),
                generatorBusy,
                generatorBusy > BUSY_GENERATOR || well.limitedByVoids() || oneDead.limitedByVoids());
    }

    /** The server that returns has the generator's background cores too, since one core can't take in what its peers give. */
    private Rebuild rebuild(LocalNode server, double readsPerSecond) throws IOException {
        Path dir = Path.of(server.config().dir());
        MoreFiles.deleteRecursively(dir.resolve("replicas"), RecursiveDeleteOption.ALLOW_INSECURE);
        if (plan.rebuildIn != null) {
            moveAndLink(dir, stage.scratchIn(plan.rebuildIn).resolve(server.name()));
        }
        List<Integer> cpus = new ArrayList<>(stage.cores().background());
        cpus.add(stage.cores().servers().getLast());
        server.setOptions(PinnedCluster.FULL_SPEED.pinnedTo(Cores.list(cpus)));
        Timeline timeline = new Timeline(server);
        Trial reads = trials.runBeside(readsPerSecond, PATIENCE, () -> {
            tarn.start(server);
            await(() -> server.metrics().isPresent() && Meters.sum(server, "tarn_server_base_bytes_total") > 0);
            timeline.follow();
            stage.note(timeline.text());
        });
        return new Rebuild(
                Math.round(timeline.megabytes),
                Math.round(timeline.megabytes * 1000 / timeline.watch.elapsed().toMillis()),
                Math.round(timeline.megabytesFromLog),
                reads.worst().p99Ms(),
                reads.windows().stream()
                        .mapToLong(window -> window.failedReads())
                        .sum(),
                timeline.finished);
    }

    private static void moveAndLink(Path dir, Path target) throws IOException {
        for (Path file : MoreFiles.fileTraverser().depthFirstPreOrder(dir)) {
            Files.copy(file, target.resolve(dir.relativize(file)));
        }
        MoreFiles.deleteRecursively(dir, RecursiveDeleteOption.ALLOW_INSECURE);
        Files.createSymbolicLink(dir, target);
    }

    /** Where a rebuild stood in each second. */
    private final class Timeline {
        private final LocalNode server;
        private final Stopwatch watch = Stopwatch.createUnstarted();
        private final List<String> lines = new ArrayList<>();
        private long nextSecond;
        private boolean finished;
        private double megabytes;
        private double megabytesFromLog;

        Timeline(LocalNode server) {
            this.server = server;
        }

        /** Returns once all replicas serve, or the time is up. */
        void follow() {
            watch.start();
            finished = Poll.until(plan.longestRebuild, () -> serving() == held);
            megabytes = (Meters.sum(server, "tarn_server_base_bytes_total") + ofStreams(server)) / 1e6;
            watch.stop();
            megabytesFromLog = fromLog(server) / 1e6;
        }

        /** The number of replicas that serve now. */
        private long serving() {
            long serving = (long) Meters.sum(server, "tarn_server_replicas_serving");
            double second = watch.elapsed().toMillis() / 1000.0;
            if (second >= nextSecond) {
                nextSecond = (long) second + 1;
                lines.add(String.format(
                        Locale.ROOT,
                        "%.1f %.0f %.0f %.0f %d %.0f %.0f%s",
                        second,
                        Meters.sum(server, "tarn_server_base_bytes_total") / 1e6,
                        fromLog(server) / 1e6,
                        ofStreams(server) / 1e6,
                        serving,
                        Meters.sum(server, "tarn_server_budget_in_bytes_per_second") / 1e6,
                        Meters.sum(tarn.anyLiving(), "tarn_server_budget_out_bytes_per_second") / 1e6,
                        Meters.sum(server, "tarn_server_warming") > 0 ? " spared" : ""));
            }
            return serving;
        }

        String text() {
            return "Second, MB of bases, of those from the log, MB of streams, replicas that serve, its budget and a peer's in MB/s:\n"
                    + String.join("\n", lines);
        }
    }

    private static double ofStreams(LocalNode server) {
        return Meters.sum(server, "tarn_server_stream_bytes_total", "source=\"copy");
    }

    private static double fromLog(LocalNode server) {
        return Meters.sum(server, "tarn_server_base_bytes_total", "source=\"log");
    }

    private static void await(BooleanSupplier condition) {
        if (!Poll.until(PATIENCE, condition)) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The server did not get its replicas back");
        }
    }
}
