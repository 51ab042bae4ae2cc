package dev.tarn.bench.control;

import static dev.tarn.bench.control.Plane.REGION;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.bench.Cpu;
import dev.tarn.client.TarnClient;
import dev.tarn.local.Layout;
import dev.tarn.local.LocalNode;
import dev.tarn.log.KafkaLog;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Server;
import dev.tarn.proto.SetDrained;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.WitnessRules;
import dev.tarn.protocol.state.StateSources;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Takes the real controllers and log through the events of a full-size cluster, and times each. */
public final class ControlBench implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Duration POLL = Duration.ofMillis(5);
    private static final Duration IDLE = Duration.ofSeconds(10);
    private static final int TRIALS = 3;
    private static final int LOST_ONE_IN = 10;
    private static final int SMALL_DATASETS = 200;
    private static final int CREATED_TOGETHER = 10;
    private static final int REPLICAS = 3;

    /**
     * One measured figure, with its target.
     *
     * @param limit null where there is no target
     */
    public record Figure(
            String name,
            double value,
            String unit,
            @Nullable Double limit) {
        public String line() {
            String verdict = limit == null ? "" : value <= limit ? "  met" : "  MISSED (" + limit + ")";
            return String.format(Locale.ROOT, "%-52s %9.2f %s%s", name, value, unit, verdict);
        }
    }

    private record Usage(long controller, long server, long client, long changes, long nanos) {}

    private final int servers;
    private final Plane plane;
    private final KafkaLog log;
    private final Datasets datasets;
    private final WatchedClient client;
    private final Consumer<String> progress;
    private final List<Figure> figures = new ArrayList<>();
    private Fleet fleet;

    /** @param servers light servers in each region */
    public ControlBench(Path dir, Layout layout, int servers, int partitions, Consumer<String> progress) {
        this.servers = servers;
        this.progress = progress;
        plane = new Plane(dir, layout, servers);
        log = new KafkaLog(plane.config(), REGION);
        datasets = new Datasets(log, plane::state, partitions);
        client = new WatchedClient(plane.config(), REGION, log);
        fleet = new Fleet(plane.config(), servers, plane::holdings);
    }

    public List<Figure> run() {
        plane.start();
        startAll("All servers start, in an empty cluster");
        fill();
        activate();
        Usage idle = idle();
        loseLeaders();
        loseMany(idle);
        loseController();
        fleet.close();
        await("the servers to be missed", () -> serversUp() <= 1);
        datasets.append(plane.state().getRemovedServersList().stream()
                .map(name -> Command.newBuilder()
                        .setDrainServer(SetDrained.newBuilder().setName(name))));
        fleet = new Fleet(plane.config(), servers, plane::holdings);
        startAll("All servers start, with no saved state");
        HeartbeatCost heartbeat = HeartbeatCost.measure(plane.config(), log, plane.nodes(Role.LOG));
        note("A stream heartbeat: CPU of three brokers", heartbeat.cpuMicros(), "us");
        note("A stream heartbeat: disk of each broker", heartbeat.bytes(), "B");
        loseRegion();
        note("Load average", ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(), "");
        return List.copyOf(figures);
    }

    private void startAll(String name) {
        long before = plane.state().getNextOffset();
        Stopwatch watch = Stopwatch.createStarted();
        fleet.start();
        Set<String> seenUp = new HashSet<>();
        Set<String> flapped = new HashSet<>();
        await("all servers to be up", () -> {
            for (Server server : Servers.of(plane.state()).values()) {
                if (server.getUp()) {
                    seenUp.add(server.getName());
                } else if (seenUp.contains(server.getName())) {
                    flapped.add(server.getName());
                }
            }
            return serversUp() > fleet.servers().size() && fleet.allHave(before);
        });
        note(name, seconds(watch), "s");
        note("  control records meanwhile", (double) (plane.state().getNextOffset() - before), "");
        target("  servers wrongly taken for dead", flapped.size(), "", 0);
    }

    private void fill() {
        // The real server is there for what the state costs it. It could never serve these datasets.
        SetDrained.Builder drain = SetDrained.newBuilder()
                .setName(plane.nodes(Role.SERVER).getFirst().name())
                .setDrained(true);
        datasets.append(Stream.of(Command.newBuilder().setDrainServer(drain)));
        createSmallDatasets();
        Stopwatch watch = Stopwatch.createStarted();
        awaitServed(datasets.createLarge());
        note("The large dataset is placed and served", seconds(watch), "s");
        holdPush();
    }

    private void createSmallDatasets() {
        Stopwatch watch = Stopwatch.createStarted();
        for (int created = 0; created < SMALL_DATASETS; created += CREATED_TOGETHER) {
            List<CompletableFuture<Long>> offsets = IntStream.range(created, created + CREATED_TOGETHER)
                    .mapToObj(i -> plane.createDataset("small-" + i, Datasets.LARGE_ID + 1 + i))
                    .toList();
            awaitServed(offsets.stream().mapToLong(TarnClient::await).max().orElseThrow());
        }
        note(SMALL_DATASETS + " datasets are created with the defaults", seconds(watch), "s");
    }

    private void holdPush() {
        long sealed = datasets.push();
        await("the push to be ready", () -> States.readyToActivate(plane.state(), datasets.heldPush()));
        awaitServed(sealed);
    }

    private void activate() {
        for (int trial = 0; trial < TRIALS; trial++) {
            Stopwatch watch = Stopwatch.createStarted();
            datasets.release();
            await("the activation", () -> currentVersion().getPushId() == datasets.heldPush());
            long offset = currentVersion().getActivatedOffset() + 1;
            await("all servers to hear of it", () -> fleet.allHave(offset));
            target("From a release until all servers know the version", seconds(watch), "s", 1);
            holdPush();
        }
        note("The control state", plane.state().getSerializedSize() / 1e6, "MB");
        await("the client", () -> client.state().containsDatasets(Datasets.LARGE));
        note("A session token after 10,000 keys", client.tokenLength() / 1e3, "KB");
    }

    private Usage idle() {
        Stopwatch warmUp = Stopwatch.createStarted();
        readUntil(() -> warmUp.elapsed().compareTo(IDLE) > 0);
        long offset = plane.state().getNextOffset();
        Usage before = usage();
        Stopwatch watch = Stopwatch.createStarted();
        Histogram reads = readUntil(() -> watch.elapsed().compareTo(IDLE) > 0);
        Usage used = since(before);
        target("Idle: the active controller", (double) used.controller() / used.nanos(), "cores", 1);
        note("Idle: a real server", (double) used.server() / used.nanos(), "cores");
        note("Idle: a real client", (double) used.client() / used.nanos(), "cores");
        note("Idle: p99 of a read in the client", reads.getValueAtPercentile(99) / 1e3, "ms");
        note("Idle: control records", (plane.state().getNextOffset() - offset) / seconds(watch), "a second");
        return used;
    }

    /** The first to die is a relay. */
    private void loseLeaders() {
        for (int trial = 0; trial < TRIALS; trial++) {
            LightServer leader = fleet.servers().get(1 + trial * (servers / LOST_ONE_IN / TRIALS) * LOST_ONE_IN);
            target("From a silent death until all know new leaders", silence(List.of(leader)), "s", 3);
        }
    }

    private double silence(List<LightServer> victims) {
        Stopwatch watch = Stopwatch.createStarted();
        victims.forEach(LightServer::silence);
        Set<String> names = Set.copyOf(dead());
        awaitLines(
                "new leaders",
                line -> !names.contains(line.getReplicas(0)) || names.containsAll(line.getReplicasList()));
        long offset = plane.state().getNextOffset();
        await("all servers to hear of them", () -> fleet.allHave(offset));
        return seconds(watch);
    }

    private List<String> dead() {
        return fleet.servers().stream()
                .filter(LightServer::silent)
                .map(LightServer::name)
                .toList();
    }

    private void loseMany(Usage idle) {
        List<LightServer> lost = IntStream.range(0, servers)
                .filter(i -> i % LOST_ONE_IN == LOST_ONE_IN / 2)
                .mapToObj(fleet.servers()::get)
                .toList();
        target("The same, for " + lost.size() + " servers at once", silence(lost), "s", 3);
        List<String> dead = dead();
        await(
                "all to be down",
                () -> dead.stream()
                        .noneMatch(name -> Servers.named(plane.state(), name).getUp()));
        Usage before = usage();
        Stopwatch watch = Stopwatch.createStarted();
        datasets.append(dead.stream().map(name -> Command.newBuilder().setRemoveServer(name)));
        Set<String> removed = Set.copyOf(dead);
        Predicate<Placement> planned = line -> line.getReplicasList().stream().noneMatch(removed::contains);
        awaitLines("a plan", planned);
        target("From their removal until rebuilds are planned", seconds(watch), "s", 1);
        Histogram reads = new Histogram(2);
        // The budget spreads rebuilds out, the more so the fewer servers there are. Only a standstill is a failure.
        while (missingReplicas() > 0) {
            long missing = missingReplicas();
            reads.add(readUntil(() -> missingReplicas() < missing));
        }
        noteChurn(since(before), idle, reads);
    }

    private long missingReplicas() {
        return lines().mapToLong(line -> Math.max(0, REPLICAS - line.getReplicasCount()))
                .sum();
    }

    private void noteChurn(Usage used, Usage idle, Histogram reads) {
        double idleShare = (double) used.nanos() / idle.nanos();
        note("Their replicas are rebuilt, at 2 s a copy", used.nanos() / 1e9, "s");
        note("  the active controller", (double) used.controller() / used.nanos(), "cores");
        note("  changes of the state", (double) used.changes(), "");
        note(
                "  a change costs a real server",
                (used.server() - idleShare * idle.server()) / used.changes() / 1e6,
                "ms");
        note(
                "  a change costs a real client",
                (used.client() - idleShare * idle.client()) / used.changes() / 1e6,
                "ms");
        note("  p99 of a read in the client", reads.getValueAtPercentile(99) / 1e3, "ms");
    }

    private void loseController() {
        long upBefore = serversUp();
        LocalNode active = plane.activeController();
        Stopwatch watch = Stopwatch.createStarted();
        active.pause();
        await("a standby", () -> !plane.activeController().equals(active));
        long offset = plane.state().getNextOffset();
        await("all servers to hear of it", () -> fleet.allHave(offset));
        target("From a controller's pause until all know the next", seconds(watch), "s", 5);
        long fewestUp = upBefore;
        for (watch.reset().start(); watch.elapsed().toSeconds() < 5; Uninterruptibles.sleepUninterruptibly(POLL)) {
            fewestUp = Math.min(fewestUp, serversUp());
        }
        target("  servers wrongly taken for dead", (double) (upBefore - fewestUp), "", 0);
        active.resume();
    }

    /** Its connections stay open, as when its power fails. */
    private void loseRegion() {
        String lost = plane.config().regions().get(1);
        // A small region may have no list of witnesses, and all its servers listen already.
        if (servers > StateSources.relayCount(servers)) {
            await(
                    "the witnesses",
                    () -> plane.config().regions().stream()
                            .allMatch(region ->
                                    WitnessRules.of(plane.state(), region).getAlone()));
            fleet.openWitnesses(plane.state());
        }
        Duration longest = RegionLoss.longestSave(plane.config(), log, lost, () -> {
            plane.pause(lost);
            fleet.servers().stream()
                    .filter(server -> server.node().region().equals(lost))
                    .forEach(LightServer::silence);
        });
        target("The longest save when a region is lost", longest.toMillis() / 1e3, "s", 4);
    }

    private Histogram readUntil(BooleanSupplier done) {
        Histogram micros = new Histogram(2);
        await("the reads to end", () -> {
            micros.recordValueWithExpectedInterval(client.timeReadMicros(), POLL.toNanos() / 1000);
            return done.getAsBoolean();
        });
        return micros;
    }

    private Usage usage() {
        return new Usage(
                Cpu.nanosOf(List.of(plane.activeController())),
                Cpu.nanosOf(plane.nodes(Role.SERVER)),
                client.cpuNanos(),
                plane.changes(),
                System.nanoTime());
    }

    private Usage since(Usage before) {
        Usage now = usage();
        return new Usage(
                now.controller() - before.controller(),
                now.server() - before.server(),
                now.client() - before.client(),
                now.changes() - before.changes(),
                now.nanos() - before.nanos());
    }

    private long serversUp() {
        return Servers.of(plane.state()).values().stream().filter(Server::getUp).count();
    }

    private Version currentVersion() {
        return States.currentVersion(plane.state().getDatasetsOrThrow(Datasets.LARGE));
    }

    private Stream<Placement> lines() {
        return plane.state().getDatasetsMap().values().stream()
                .flatMap(dataset -> dataset.getPlacementsOrThrow(REGION).getPartitionsList().stream());
    }

    private void awaitLines(String what, Predicate<Placement> condition) {
        await(what, () -> lines().allMatch(condition));
    }

    private void awaitServed(long offset) {
        await("all regions to serve", () -> {
            ClusterState state = plane.state();
            return States.healthyRegions(state).size() == state.getRegionsCount()
                    && States.served(state, Datasets.LARGE_ID, offset);
        });
    }

    private static void await(String what, BooleanSupplier condition) {
        for (Stopwatch watch = Stopwatch.createStarted(); !condition.getAsBoolean(); ) {
            if (watch.elapsed().compareTo(PATIENCE) > 0) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "Gave up waiting for " + what);
            }
            Uninterruptibles.sleepUninterruptibly(POLL);
        }
    }

    private static double seconds(Stopwatch watch) {
        return watch.elapsed().toMillis() / 1e3;
    }

    private void note(String name, double value, String unit) {
        add(new Figure(name, value, unit, null));
    }

    private void target(String name, double value, String unit, double limit) {
        add(new Figure(name, value, unit, limit));
    }

    private void add(Figure figure) {
        figures.add(figure);
        progress.accept(figure.line());
    }

    @Override
    public void close() {
        try (plane;
                log;
                client) {
            fleet.close();
        }
    }
}
