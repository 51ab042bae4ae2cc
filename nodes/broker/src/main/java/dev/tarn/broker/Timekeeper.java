package dev.tarn.broker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import dev.tarn.broker.Timekeeping.Heard;
import dev.tarn.log.ClockReading;
import dev.tarn.log.ClockSteps;
import dev.tarn.log.KafkaLayout;
import dev.tarn.net.ElapsedClock;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClockReport;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.Reply;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.runtime.Transport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a log node's time: asks the other log nodes for their clocks, and has {@link Timekeeping} decide. */
final class Timekeeper implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Timekeeper.class);
    private static final Call ASK =
            Call.newBuilder().setDescribeNode(Nothing.getDefaultInstance()).build();
    private static final long PERIOD_MS = 250;
    private static final long TIMEOUT_MS = 1_000;

    private static final long SAVE_MS = 2_000;
    private static final int NODES_ASKED_IN_A_REGION = 3;

    private final NodeConfig self;
    private final Roster roster;
    private final Path file;
    private final Timekeeping keeping;
    private final ClockErrors errors;
    private final Supplier<Optional<Set<Integer>>> leaders;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("tarn-log-clock").daemon().factory());
    private final CompletableFuture<SteeredTime> time = new CompletableFuture<>();
    private volatile ClockReport standing;
    private volatile Optional<Long> keptOffsetMs;
    private volatile @Nullable Long wantedSinceMs;
    // Only the thread touches these.
    private final Map<NodeConfig, Heard> earlier = new HashMap<>();
    private long savedMs = monotonicMs();
    private String lastProblem = "";

    /**
     * @param hasRun whether Kafka has run on this disk
     * @param leaders the ids of the brokers that may lead, if this node can tell
     */
    Timekeeper(Roster roster, NodeConfig self, boolean hasRun, Supplier<Optional<Set<Integer>>> leaders) {
        this.leaders = leaders;
        this.self = self;
        this.roster = roster;
        file = Path.of(self.dir(), "clock.gz");
        ClockReport saved = resumed(read(file)
                .orElse(ClockReport.newBuilder()
                        .setFloorMs(hasRun ? Timekeeping.FORGOTTEN_FLOOR_MS : 0)
                        .build()));
        keeping = new Timekeeping(roster::majority, Timekeeper::monotonicMs, saved);
        errors = new ClockErrors(saved);
        standing = keeping.report();
        keptOffsetMs = keeping.keptOffsetMs();
    }

    void start(Transport transport, KnownWitnesses servers, MeterRegistry metrics) {
        Gauge.builder("tarn.log.clock.skew.seconds", this::skewSeconds)
                .description("How far this machine's clock is ahead of the log's time")
                .register(metrics);
        Gauge.builder("tarn.log.clock.in.doubt", () -> time.isDone() && !standing.getConfirmed() ? 1 : 0)
                .description("1 while most regions' clocks don't bear out the log's time")
                .register(metrics);
        thread.scheduleWithFixedDelay(() -> round(transport, servers), 0, PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    /** Blocks until a majority of regions has answered. The log could save nothing before that. */
    Time awaitTime() throws InterruptedException, ExecutionException {
        wantedSinceMs = monotonicMs();
        return time.get();
    }

    /** Any thread may ask. */
    ClockReport report() {
        boolean set = time.isDone();
        ClockReport.Builder report = standing.toBuilder().setWallMs(System.currentTimeMillis());
        keptOffsetMs.ifPresent(offsetMs -> report.setKeptMs(monotonicMs() + offsetMs));
        if (set) {
            long nowMs = time.join().milliseconds();
            report.setLogMs(nowMs).setBehindMs(errors.behindMs(nowMs)).addAllErrors(errors.until(nowMs));
        }
        return report.build();
    }

    ClockSteps steps() {
        return keeping.steps();
    }

    /** Only once it is set. */
    SteeredTime time() {
        return time.join();
    }

    private double skewSeconds() {
        ClockReport report = report();
        return report.hasLogMs() ? (report.getWallMs() - report.getLogMs()) / 1000.0 : 0;
    }

    private void round(Transport transport, KnownWitnesses servers) {
        try {
            Set<NodeConfig> sources = sources();
            // The few that all nodes ask also ask all, and so can vouch for the whole log's stamps.
            Map<NodeConfig, Heard> all = hear(transport, sources.contains(self) ? roster.nodes() : sources);
            List<Heard> heard = List.copyOf(Maps.filterKeys(all, node -> sources.contains(node) || node.equals(self))
                    .values());
            Long sinceMs = wantedSinceMs;
            if (time.isDone()) {
                // First, since a correction would hide how far off the time has been.
                errors.noteOwn(time.join(), heard, roster.majority());
                errors.noteAll(time.join().milliseconds(), byBroker(all), leaders.get());
                keeping.steer(heard);
            } else if (sinceMs != null) {
                keeping.tryToStart(heard, () -> keptBy(servers), monotonicMs() - sinceMs);
            }
            boolean changed = !standing.equals(keeping.report());
            standing = keeping.report();
            keptOffsetMs = keeping.keptOffsetMs();
            keeping.time().ifPresent(time::complete);
            if (time.isDone() && (changed || monotonicMs() - savedMs >= SAVE_MS)) {
                save();
            }
            warn(problem(sinceMs));
        } catch (IOException | RuntimeException failure) {
            warn("Keeping the log's time failed: " + failure);
        }
    }

    private static Map<Integer, ClockReport> byBroker(Map<NodeConfig, Heard> heard) {
        Map<Integer, ClockReport> reports = new HashMap<>();
        heard.forEach((node, answer) -> reports.put(KafkaLayout.brokerId(node), answer.report()));
        return reports;
    }

    /** The nodes whose clocks steer the time. */
    private Set<NodeConfig> sources() {
        return roster.nodes().stream()
                .filter(node -> !node.region().isEmpty())
                .collect(groupingBy(NodeConfig::region))
                .values()
                .stream()
                .flatMap(nodes -> nodes.stream().limit(NODES_ASKED_IN_A_REGION))
                .collect(toSet());
    }

    private Map<NodeConfig, Heard> hear(Transport transport, Collection<NodeConfig> asked) {
        Map<NodeConfig, CompletableFuture<Optional<Heard>>> answers = new HashMap<>();
        for (NodeConfig node : Collections2.filter(asked, other -> !other.equals(self))) {
            long sentMs = monotonicMs();
            answers.put(
                    node,
                    transport
                            .call(node.guardAddress(), ASK, TIMEOUT_MS)
                            .handle((reply, failure) -> failure == null
                                    ? Optional.of(heard(
                                            node, sentMs, reply.getNodeReport().getClock()))
                                    : Optional.empty()));
        }
        Map<NodeConfig, Heard> heard = new HashMap<>();
        answers.forEach((node, answer) -> answer.join().ifPresent(now -> heard.put(node, sharpened(node, now))));
        long nowMs = monotonicMs();
        // Its own time is no witness to itself.
        heard.put(self, heard(self, nowMs, report().toBuilder().clearLogMs().build()));
        earlier.putAll(heard);
        return heard;
    }

    private static List<ClockReading> keptBy(KnownWitnesses servers) {
        long sentMs = monotonicMs();
        List<CompletableFuture<Optional<ClockReading>>> answers = servers.timekeepers().stream()
                .map(server -> servers.describe(server)
                        .thenApply(reply -> Optional.of(reply)
                                .map(Reply::getServerReport)
                                .filter(ServerReport::hasKeptLogMs)
                                .map(report -> ClockReading.of(report.getKeptLogMs(), sentMs, monotonicMs()))))
                .toList();
        return answers.stream().flatMap(answer -> answer.join().stream()).toList();
    }

    private static Heard heard(NodeConfig node, long sentMs, ClockReport report) {
        long answeredMs = monotonicMs();
        return new Heard(
                node.region(),
                report.getWallMs() == 0 ? null : ClockReading.of(report.getWallMs(), sentMs, answeredMs),
                report.hasLogMs() ? ClockReading.of(report.getLogMs(), sentMs, answeredMs) : null,
                report);
    }

    private Heard sharpened(NodeConfig node, Heard now) {
        Heard before = earlier.getOrDefault(node, now);
        return new Heard(now.region(), after(now.wall(), before.wall()), after(now.log(), before.log()), now.report());
    }

    private static @Nullable ClockReading after(@Nullable ClockReading now, @Nullable ClockReading before) {
        return now == null || before == null ? now : now.after(before);
    }

    private String problem(@Nullable Long sinceMs) {
        if (!time.isDone()) {
            return sinceMs != null && monotonicMs() - sinceMs > Timekeeping.START_PATIENCE_MS
                    ? self.name() + " is waiting: it takes its time from a majority of regions, and too few answer"
                    : "";
        }
        if (!standing.getConfirmed()) {
            return "The log's time is in doubt, since "
                    + standing.getDoubtsList().getLast().getReason() + ". Pushes as of a time from now on are refused";
        }
        return Math.abs(skewSeconds()) > 1
                ? "This machine's clock is wrong. The log keeps the other regions' time"
                : "";
    }

    private void warn(String problem) {
        if (!problem.isEmpty() && !problem.equals(lastProblem)) {
            LOG.warn(problem);
        }
        lastProblem = problem;
    }

    private static Optional<ClockReport> read(Path file) {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(file))) {
            return Optional.of(ClockReport.parseFrom(in));
        } catch (NoSuchFileException missing) {
            return Optional.empty();
        } catch (IOException damaged) {
            LOG.warn("Ignoring {}: {}", file, damaged.toString());
            return Optional.empty();
        }
    }

    /** The kernel's uptime goes on between processes, and through a suspension, whatever the wall clock is set to. */
    private static ClockReport resumed(ClockReport saved) {
        ClockReport now = withUptime(ClockReport.getDefaultInstance());
        long downMs = now.getUptimeMs() - saved.getUptimeMs();
        return saved.hasKeptMs()
                        && !now.getBootId().isEmpty()
                        && now.getBootId().equals(saved.getBootId())
                        && downMs >= 0
                ? saved.toBuilder().setKeptMs(saved.getKeptMs() + downMs).build()
                : saved.toBuilder().clearKeptMs().build();
    }

    private static ClockReport withUptime(ClockReport report) {
        OptionalLong uptimeNanos = ElapsedClock.uptimeNanos();
        try {
            return uptimeNanos.isEmpty()
                    ? report
                    : report.toBuilder()
                            .setUptimeMs(TimeUnit.NANOSECONDS.toMillis(uptimeNanos.getAsLong()))
                            .setBootId(Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                                    .strip())
                            .build();
        } catch (IOException hidden) {
            return report;
        }
    }

    private void save() throws IOException {
        savedMs = monotonicMs();
        Path next = file.resolveSibling(file.getFileName() + ".next");
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(next))) {
            withUptime(report()).writeTo(out);
        }
        Utils.flushFileIfExists(next);
        Utils.atomicMoveWithFallback(next, file);
    }

    private static long monotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void close() {
        MoreExecutors.shutdownAndAwaitTermination(thread, Duration.ofSeconds(2));
    }
}
