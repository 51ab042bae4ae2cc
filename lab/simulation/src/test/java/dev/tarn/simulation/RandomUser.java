package dev.tarn.simulation;

import com.google.common.collect.Multiset;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Works with a dataset of its own at random, before, through and after faults, and has every answer judged. */
final class RandomUser {
    static final String DATASET = "judged";
    static final long PATIENCE_MS = 200_000;

    private final Simulation simulation;
    private final World world;
    private final Scheduler scheduler;
    private final Oracle oracle;
    private final DatasetSpec spec;
    private final Judge judge;
    private final UserWrites writes;
    private final UserVersions versions;
    private final UserReads reads;
    private final Multiset<String> done;
    private final Set<Long> counted = new HashSet<>();
    private final boolean erases;
    private boolean asFeed;
    private boolean calm = true;
    private boolean grows;

    /** @param done counts the operations that succeeded, and the answers */
    RandomUser(Simulation simulation, Multiset<String> done) {
        this(simulation, done, false);
    }

    RandomUser(Simulation simulation, Multiset<String> done, boolean erases) {
        this(simulation, done, erases, false);
    }

    RandomUser(Simulation simulation, Multiset<String> done, boolean erases, boolean repeats) {
        this.erases = erases;
        this.simulation = simulation;
        this.done = done;
        world = simulation.world;
        scheduler = world.scheduler;
        oracle = new Oracle(world.oneIn(2));
        judge = new Judge(oracle);
        writes = new UserWrites(simulation, DATASET, oracle, judge);
        spec = repeats ? someSpec().toBuilder().setKeep(32).clearRetireMs().build() : someSpec();
        versions = new UserVersions(world, spec, oracle, judge, writes, done);
        if (repeats) {
            versions.drawRepeats();
        }
        reads = new UserReads(simulation, DATASET, judge, writes);
    }

    RandomUser growingAndRestoring() {
        grows = true;
        return this;
    }

    RandomUser asFeed() {
        asFeed = true;
        return this;
    }

    RandomUser counting() {
        writes.counts = new UserCounts(world, DATASET, judge, done);
        return this;
    }

    void run() {
        Dataset dataset = create();
        writes.feed = asFeed ? new UserFeed(simulation, oracle, dataset, writes.session) : null;
        // The other dataset's traffic has its own schedules, and would double this one's cost.
        scheduler.after(3_000, simulation.traffic::stop);
        reads.start();
        workFor(world.random.nextLong(5_000, 25_000));
        if (!world.oneIn(4)) {
            setCalm(false);
            Optional.ofNullable(writes.counts).ifPresent(counts -> counts.mayFail = true);
            long faultsMs = world.random.nextLong(3_000, 10_000);
            RandomSchedule.inBackground(simulation, faultsMs);
            workFor(2 * faultsMs);
            simulation.faults.heal();
            setCalm(true);
        }
        workFor(10_000);
        for (SimClient client : simulation.traffic.clients()) {
            scheduler.await(
                    PATIENCE_MS, () -> readOwnWrites(client) ? Optional.empty() : Optional.of("no read is answered"));
        }
        reads.stop();
        done.add("answer", judge.check());
        Dataset after = States.requireDataset(someClient().admin().state(), DATASET, 0);
        done.add("rewrite", (int) after.getPushesList().stream()
                .filter(push -> push.getStoredAs() != 0)
                .count());
        done.add("shrunk put", (int) world.log.shrunkPuts());
        done.add("doubling", after.getSpec().getDoublings());
        done.add("trimmed erasure", Long.signum(after.getLedger().getTrimmedThrough()));
    }

    private void setCalm(boolean isCalm) {
        calm = isCalm;
        Optional.ofNullable(writes.feed).ifPresent(feed -> feed.calm = isCalm);
    }

    private DatasetSpec someSpec() {
        return world.keys
                .spec()
                .setName(DATASET)
                .setPartitions(world.random.nextInt(1, 3))
                .setOrderBy(oracle.ordered() ? "order" : "")
                .setPurgeMs(erases ? world.random.nextLong(4_000, 40_000) : 0)
                .setKeep(world.pick(List.of(1, 2, 2, 4)))
                .setCheckpointMs(world.oneIn(2) ? world.random.nextLong(2_000, 6_000) : 0)
                .setRetireMs(
                        grows
                                ? world.random.nextLong(500, 15_000)
                                : world.oneIn(4) ? world.random.nextLong(500, 5_000) : 0)
                .build();
    }

    private Dataset create() {
        scheduler.note(() -> "user: creates " + Network.oneLine(spec));
        return scheduler.await(
                PATIENCE_MS, "Creating a dataset", someClient().admin().createDataset(spec, world.keys.schema()));
    }

    private void workFor(long durationMs) {
        for (long endMs = scheduler.nowMs() + durationMs; scheduler.nowMs() < endMs; ) {
            for (int left = world.random.nextInt(6); left > 0; left--) {
                writes.write(calm);
            }
            List<Runnable> choices = new ArrayList<>(versions.choices());
            choices.add(writes::replay);
            if (grows) {
                choices.add(this::grow);
                choices.add(versions::backUpOrRestore);
                choices.add(versions::backUpOrRestore);
            }
            if (erases) {
                choices.add(writes::erase);
            }
            choices.add(() -> readOwnWrites(someClient()));
            // Long enough for a checkpoint to come between two versions.
            choices.add(() -> scheduler.runFor(world.random.nextLong(world.oneIn(3) ? 7_000 : 500)));
            world.pick(choices).run();
            countServersPushes();
        }
    }

    /** It changes no answer, so the oracle isn't told. A factor of 1 calls a growth off. */
    private void grow() {
        Admin admin = someClient().admin();
        States.dataset(admin.state(), DATASET)
                .map(Partitions::count)
                .filter(count -> count < 8)
                .ifPresent(
                        count -> admin.grow(DATASET, count * world.pick(List.of(1, 2, 2, 4)), Duration.ofSeconds(10)));
    }

    private void countServersPushes() {
        States.requireDataset(world.truth.state(), DATASET, 0).getPushesList().stream()
                .filter(push -> push.getStage() == Push.Stage.ACTIVATED
                        && !PushKind.of(push).makesVersion()
                        && counted.add(push.getId()))
                .forEach(push -> done.add(PushKind.of(push).name()));
    }

    private boolean readOwnWrites(SimClient client) {
        return scheduler.await(
                PATIENCE_MS,
                "A read",
                reads.read("the writer", client, writes.session, oracle.writes().size()));
    }

    private SimClient someClient() {
        return world.pick(simulation.traffic.clients());
    }
}
