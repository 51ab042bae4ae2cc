package dev.tarn.simulation;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.push.PushResult;
import dev.tarn.store.memory.Arenas;
import dev.tarn.verify.check.Checker;
import dev.tarn.verify.check.Verdict;
import dev.tarn.verify.history.Event;
import dev.tarn.verify.history.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One run: start a cluster and its traffic, play a script, heal everything, and check the promises. */
final class Simulation {
    /** From the end of the last fault until every replica serves, and is fresh. */
    private static final long RECOVERY_MS = 20_000;

    private static final long REQUEST_MS = 70_000;

    /** A value expires at a heartbeat, which is sent about once a second and then has to be applied. */
    private static final long EXPIRY_MS = 3_000;

    final World world;
    final Faults faults;
    final Traffic traffic;
    final ReplicaProbe replicas;

    private final Scheduler scheduler;
    private final List<Function<Long, Event.Excuse>> excuses = new ArrayList<>();
    private long expiresLateUntilMs = Long.MAX_VALUE;

    /** The failure is null if all promises were kept. */
    record Result(
            long hash,
            long simulatedMs,
            List<String> trace,
            @Nullable Throwable failure) {}

    private Simulation(World world) {
        this.world = world;
        scheduler = world.scheduler;
        faults = new Faults(world);
        traffic = new Traffic(world);
        replicas = new ReplicaProbe(world);
    }

    static Result run(long seed, Function<RandomGenerator, Shape> shape, Consumer<Simulation> script, boolean tracing) {
        Scheduler scheduler = new Scheduler(tracing);
        RandomGenerator random = new SplittableRandom(seed);
        return ScopedValue.where(TraceAppender.SCHEDULER, scheduler)
                .call(() -> Arenas.confined(() -> {
                    Throwable failure = null;
                    try (World world = new World(scheduler, random, shape.apply(random))) {
                        new Simulation(world).play(script);
                    } catch (AssertionError | RuntimeException e) {
                        failure = e;
                    }
                    return new Result(scheduler.hash(), scheduler.nowMs(), scheduler.trace(), failure);
                }));
    }

    Pusher pusher(String region, Pusher.Kind kind) {
        return new Pusher(world, region, kind, (_, _) -> {});
    }

    /** Pushes a version, and waits until the healthy regions serve it. */
    PushResult push(String region) {
        return push(region, Pusher.Stage.BEGINNING, () -> {});
    }

    PushResult push(String region, Pusher.Stage at, Runnable fault) {
        Pusher pusher = new Pusher(world, region, Pusher.Kind.PLAIN, (_, stage) -> {
            if (stage == at) {
                scheduler.after(0, fault);
            }
        });
        return scheduler.await(REQUEST_MS, "A push", pusher.run());
    }

    void runFor(long durationMs) {
        scheduler.runFor(durationMs);
    }

    void readWithNewClient(String region) {
        scheduler.await(REQUEST_MS, "A new client's read", traffic.readAll(world.newClient("new", region), false));
    }

    /** The age of the oldest saved write that any read so far has lacked. */
    long stalestReadMs() {
        return check().staleReads().stream()
                .mapToLong(Checker.Stale::ageMs)
                .max()
                .orElse(0);
    }

    /** From now until the cluster has recovered, in one region or (null) in all. */
    void excuse(Promise promise, @Nullable String region) {
        long startMs = scheduler.nowMs();
        excuses.add(endMs -> new Event.Excuse(promise, region, startMs, endMs));
    }

    void excuse(Promise promise, @Nullable String region, long forMs) {
        long startMs = scheduler.nowMs();
        excuses.add(endMs -> new Event.Excuse(promise, region, startMs, Math.min(endMs, startMs + forMs)));
    }

    private void play(Consumer<Simulation> script) {
        start();
        script.accept(this);
        scheduler.note(() -> "healing");
        faults.heal();
        replicas.awaitFresh(scheduler.nowMs(), RECOVERY_MS);
        excuses.forEach(excuse -> world.history.add(excuse.apply(scheduler.nowMs())));
        traffic.stop();
        scheduler.awaitRequests(REQUEST_MS);
        if (world.oneIn(4)) {
            push(world.pick(World.REGIONS));
        }
        settle();
        checkLateExpiry();
        judge();
    }

    /**
     * While the log's time is in doubt, values may expire late until a leader has run for one time to live. This comes after
     * {@link #settle}, whose reads could miss no write once all had expired.
     */
    private void checkLateExpiry() {
        if (world.shape.ttlMs() > 0 && world.log.clockRangeMs() > 0) {
            expiresLateUntilMs = scheduler.nowMs() + world.shape.ttlMs() + EXPIRY_MS;
            scheduler.runFor(world.shape.ttlMs() + world.log.clockRangeMs() + 2 * EXPIRY_MS);
            // A checkpoint may have changed the version since the settled reads.
            readEverything(world.shape.checkpointMs() == 0);
        }
    }

    private void start() {
        scheduler.note(world.shape::toString);
        world.nodes().forEach(SimNode::start);
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setKeep(world.shape.keep())
                .setRetireMs(world.shape.retireMs())
                .setName(Rows.DATASET)
                .addKeyColumns("id")
                .setPartitions(world.shape.partitions())
                .setTtlMs(world.shape.ttlMs())
                .setCheckpointMs(world.shape.checkpointMs())
                .build();
        scheduler.await(
                REQUEST_MS,
                "Creating the dataset",
                world.pick(traffic.clients()).admin().createDataset(spec, Rows.schema(0)));
        replicas.awaitFresh(0, RECOVERY_MS);
        traffic.start();
        replicas.watch(world.servers, 50);
    }

    /** Waits until every replica has all that was saved, and no push or rollback changes that meanwhile. */
    private void settle() {
        long version;
        do {
            version = world.truth.version();
            replicas.awaitFresh(scheduler.nowMs(), RECOVERY_MS);
            scheduler.await(RECOVERY_MS, this::unfinishedPush);
        } while (version != world.truth.version());
        long quietMs = scheduler.nowMs();
        world.applications.forEach(application -> scheduler.await(RECOVERY_MS, () -> application.behind(quietMs)));
        readEverything(true);
    }

    private void readEverything(boolean settled) {
        // The checker wants one version in all of the last reads, and checkpoints never stop.
        List<SimClient> readers =
                traffic.clients().subList(0, world.shape.checkpointMs() == 0 ? World.REGIONS.size() : 1);
        readers.forEach(client -> traffic.readAll(client, settled));
        if (world.shape.checkpointMs() == 0) {
            world.applications.forEach(traffic::readAllSettled);
        }
        scheduler.awaitRequests(REQUEST_MS);
    }

    private Optional<String> unfinishedPush() {
        return world.truth.dataset().getPushesList().stream()
                .filter(push -> push.getStage() == Push.Stage.SEALED && !push.getHeld())
                .findFirst()
                .map(push -> "sealed push " + push.getId() + " is neither served nor aborted");
    }

    private Checker.Result check() {
        long rangeMs = world.log.clockRangeMs();
        // Every leader may be down for any time. Truth knows just which heartbeats there were.
        long lateUntilMs = rangeMs > 0 ? expiresLateUntilMs : Long.MIN_VALUE;
        world.history.add(new Event.TimeToLive(world.shape.ttlMs(), rangeMs, Integer.MAX_VALUE, lateUntilMs));
        return Checker.check(List.of(world.history), new Checker.Minimum(1, 0));
    }

    private void judge() {
        List<Verdict> broken = check().verdicts().stream()
                .filter(verdict -> verdict.status() == Verdict.Status.BROKEN)
                .toList();
        if (!broken.isEmpty()) {
            throw new AssertionError(broken.toString());
        }
    }
}
