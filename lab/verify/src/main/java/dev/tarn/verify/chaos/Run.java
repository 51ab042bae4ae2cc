package dev.tarn.verify.chaos;

import static dev.tarn.local.Layout.REGIONS;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.embedded.EmbeddedReader;
import dev.tarn.local.LocalNode;
import dev.tarn.local.Poll;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushResult;
import dev.tarn.verify.chaos.Outcome.Mark;
import dev.tarn.verify.chaos.bed.Faults;
import dev.tarn.verify.chaos.bed.RegionClient;
import dev.tarn.verify.chaos.bed.Testbed;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.History;
import dev.tarn.verify.history.Promise;
import dev.tarn.verify.traffic.RecordedPush;
import dev.tarn.verify.traffic.Traffic;
import dev.tarn.verify.traffic.TrafficPlan;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One scenario on a testbed, and what its script can do. The script has a thread of its own, and may block. */
public final class Run implements AutoCloseable {
    /** Nine replicas on a region's four servers: one server then has a replica of every partition. */
    private static final int FEWEST_PARTITIONS = 3;

    private static final int KEYS = 10_000;
    private static final double READS_PER_SECOND = 240;
    private static final double PARTITION_WRITES_PER_SECOND = 20;
    private static final Checker.Minimum MINIMUM = new Checker.Minimum(500, 150);
    private static final long CAUGHT_UP_LAG_MS = 2_500;
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    private record OpenExcuse(Promise promise, @Nullable String region, long startMs) {}

    private final Scenario scenario;
    private final Testbed bed;
    private final Chaos.Settings settings;
    private final Consumer<String> progress;
    private final ThreadLoop loop = new ThreadLoop("chaos-traffic");
    private final History history = new History();
    private final Demands demands = new Demands();
    private final List<Mark> timeline = new ArrayList<>();
    private final List<OpenExcuse> excuses = new ArrayList<>();
    private final Map<String, TarnClient> clients = new HashMap<>();
    private final List<RegionClient> opened = new ArrayList<>();
    private final Map<String, EmbeddedReader> embedded = new HashMap<>();
    private final SplittableRandom random;
    private final Faults faults;
    private final TrafficPlan plan;
    private final Traffic traffic;
    private long startMs = nowMs();

    Run(Scenario scenario, Testbed bed, Chaos.Settings settings, Consumer<String> progress) {
        this.scenario = scenario;
        this.bed = bed;
        this.settings = settings;
        this.progress = progress;
        random = new SplittableRandom(settings.seed() + scenario.name().hashCode());
        faults = new Faults(bed, random.split(), this::mark, demands::notRun);
        plan = TrafficPlan.alone(scenario.name(), KEYS, READS_PER_SECOND, partitions() * PARTITION_WRITES_PER_SECOND);
        traffic = new Traffic(plan, loop, random.split(), history);
    }

    Outcome execute() {
        try {
            prepare();
            scenario.script().accept(this);
            recover();
            finish();
        } catch (RuntimeException e) {
            demands.that(
                    "The scenario runs to its end", false, TarnException.from(e).getMessage());
            endExcuses();
            traffic.stop();
        }
        Checker.Result result = Checker.check(List.of(history), MINIMUM);
        Figures figures = Figures.of(history, result.staleReads());
        String machine = "%d cores, load average %.0f"
                .formatted(
                        Runtime.getRuntime().availableProcessors(),
                        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
        return new Outcome(
                scenario,
                settings.seed(),
                startMs,
                nowMs(),
                List.copyOf(timeline),
                figures,
                result.verdicts(),
                demands.judge(figures),
                machine);
    }

    private void prepare() {
        faults.heal();
        REGIONS.forEach(this::connect);
        awaitHealthy(() -> CAUGHT_UP_LAG_MS);
        await(
                "Creating the dataset",
                Traffic.createDataset(anyClient(), plan.dataset(), partitions(), scenario.timeToLive()));
        push(REGIONS.getFirst());
        awaitHealthy(() -> CAUGHT_UP_LAG_MS);
        timeline.clear();
        startMs = nowMs();
        traffic.start();
        sleep(3_000);
    }

    private void finish() {
        // So that the recovered cluster takes writes too.
        long recoveredMs = nowMs();
        sleep(2_000);
        await("Stopping the traffic", traffic.stop());
        long stoppedMs = nowMs();
        demands.count(
                "Writes are saved at the end",
                figures -> figures.between(recoveredMs, stoppedMs).saved().size(),
                saved -> saved > 0);
        awaitHealthy(() -> nowMs() - stoppedMs);
        mark("Read everything back, and verify");
        await("Reading back", traffic.finish());
        await("Deleting the dataset", anyClient().admin().deleteDataset(plan.dataset()));
    }

    /** Ends every fault and excuse, and waits until all has caught up. Returns how long that took. */
    public long recover() {
        faults.crashed().forEach(node -> demands.that("No node exits by itself", false, node.name()));
        long healedMs = nowMs();
        faults.heal();
        REGIONS.stream().filter(region -> !clients.containsKey(region)).forEach(this::connect);
        awaitHealthy(() -> Math.min(CAUGHT_UP_LAG_MS, nowMs() - healedMs));
        endExcuses();
        mark("Recovered");
        return nowMs() - healedMs;
    }

    /** As {@link #recover}, with the time in the report. */
    public void recoverUnaided() {
        demands.that("It recovers unaided", true, "%,d ms".formatted(recover()));
    }

    /** Returns whether every replica has come to serve and caught up, in a drained region too. */
    public boolean awaitReplicas() {
        return Poll.until(
                PATIENCE,
                () -> Health.firstReplicaProblem(bed, anyClient().admin().state(), CAUGHT_UP_LAG_MS)
                        .isEmpty());
    }

    private void awaitHealthy(LongSupplier lagMs) {
        if (!Poll.until(PATIENCE, () -> problem(lagMs).isEmpty())) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Not healthy after " + PATIENCE.toMinutes() + " minutes: "
                            + problem(lagMs).orElse("it flaps"));
        }
    }

    private Optional<String> problem(LongSupplier lagMs) {
        for (LocalNode node : faults.crashed()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, node.name() + " exited; see " + node.logFile());
        }
        return Health.firstProblem(bed, anyClient().admin().state(), lagMs.getAsLong());
    }

    /** Until the next recovery, the faults go beyond what the promise covers: in the region, or with null in all. */
    public void excuse(Promise promise, @Nullable String region) {
        excuses.add(new OpenExcuse(promise, region, nowMs()));
    }

    private void endExcuses() {
        excuses.forEach(open -> history.add(new Event.Excuse(open.promise(), open.region(), open.startMs(), nowMs())));
        excuses.clear();
    }

    /** The region's traffic goes through a new client from now on. */
    public TarnClient connect(String region) {
        TarnClient client = newClient(region).client();
        clients.put(region, client);
        traffic.join(region, client);
        return client;
    }

    /** Half of the region's reads go through an embedded reader from now on, while it loads too. */
    public EmbeddedReader embed(String region, List<Integer> partitions) {
        EmbeddedReader reader = bed.newEmbeddedReader(client(region), plan.dataset(), partitions);
        embedded.put(region, reader);
        traffic.embed(region, reader.records());
        return reader;
    }

    /** Closes the region's embedded reader under its traffic. */
    public void unembed(String region) {
        requireNonNull(embedded.remove(region)).close();
    }

    public void startMerges() {
        traffic.startMerges();
    }

    /** For measuring on an idle cluster. */
    public void withoutTraffic(Runnable work) {
        clients.keySet().forEach(traffic::leave);
        try {
            work.run();
        } finally {
            clients.forEach(traffic::join);
        }
    }

    /** The region goes silent and its processes die, its clients among them. */
    public void loseRegion(String region) {
        traffic.leave(region);
        clients.remove(region);
        // For the reads that its clients have under way.
        history.add(new Event.Excuse(Promise.SERVED, region, nowMs(), nowMs() + 1_000));
        faults.isolate(region);
        faults.kill(bed.nodes(region));
    }

    /** It is closed with the run, if not before. */
    public RegionClient newClient(String region) {
        opened.add(bed.newClient(region));
        return opened.getLast();
    }

    public TarnClient client(String region) {
        return requireNonNull(clients.get(region));
    }

    private TarnClient anyClient() {
        return client(REGIONS.stream().filter(clients::containsKey).findFirst().orElseThrow());
    }

    public CompletableFuture<RecordedPush> beginPush(TarnClient client) {
        return RecordedPush.begin(client, plan, loop, history, null);
    }

    public CompletableFuture<PushResult> startPush(String region) {
        mark("Push from " + region);
        return RecordedPush.run(client(region), plan, loop, history);
    }

    public CompletableFuture<PushResult> startPush(String region, RecordedPush.Moment moment) {
        mark("Push from " + region + ", as of %.1f s before".formatted((nowMs() - moment.latestMs()) / 1000.0));
        return RecordedPush.begin(client(region), plan, loop, history, moment).thenCompose(RecordedPush::finish);
    }

    public CompletableFuture<RecordedPush.Moment> cut(String region) {
        return RecordedPush.Moment.byCut(client(region), plan, loop);
    }

    /** Returns the new version. */
    public long push(String region) {
        long version = await("The push", startPush(region)).version();
        mark("Version " + version + " is served");
        return version;
    }

    public void rollBack(String region) {
        mark("Roll back");
        await("The rollback", client(region).admin().rollBack(plan.dataset()));
    }

    /** Enough for every server to hold a replica. */
    public int partitions() {
        return Math.max(
                FEWEST_PARTITIONS, bed.nodes(Role.SERVER, REGIONS.getFirst()).size() / 2);
    }

    public Dataset dataset() {
        return States.requireDataset(anyClient().admin().state(), plan.dataset(), 0);
    }

    /** The partition's servers in the region, the leader first. */
    public List<LocalNode> line(String region, int partition) {
        return States.placement(dataset(), region, partition).getReplicasList().stream()
                .map(bed::node)
                .toList();
    }

    public <T> T await(String what, CompletableFuture<T> future) {
        try {
            return TarnClient.await(future.copy().orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS));
        } catch (TarnException e) {
            throw new TarnException(e.code(), what + " failed: " + e.getMessage(), e);
        }
    }

    public void mark(String text) {
        timeline.add(new Mark(nowMs(), text));
        // The time of day leads to the nodes' logs.
        LocalTime wall = LocalTime.now(ZoneId.systemDefault());
        progress.accept("%1$tT.%1$tL %2$s %3$6.1f s  %4$s"
                .formatted(wall, scenario.name(), (nowMs() - startMs) / 1000.0, text));
    }

    public void sleep(long ms) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(ms));
    }

    /** The first for a full run, and the second for a short one. */
    public <T> T fullOrShort(T full, T brief) {
        return settings.brief() ? brief : full;
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public static List<String> otherRegions(String region) {
        return REGIONS.stream().filter(other -> !other.equals(region)).toList();
    }

    public long nowMs() {
        return loop.nowMs();
    }

    public RandomGenerator random() {
        return random;
    }

    public Testbed bed() {
        return bed;
    }

    public Faults faults() {
        return faults;
    }

    public Demands demand() {
        return demands;
    }

    History history() {
        return history;
    }

    @Override
    public void close() {
        embedded.values().forEach(EmbeddedReader::close);
        opened.parallelStream().forEach(RegionClient::close);
        loop.close();
    }
}
