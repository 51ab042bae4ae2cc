package dev.tarn.simulation;

import static dev.tarn.simulation.RandomUser.PATIENCE_MS;
import static java.util.stream.Collectors.toCollection;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Multiset;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.simulation.Oracle.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes two datasets through every step of a version's life, alone and as a group. Beside the answers, it predicts which versions are
 * kept, where each rollback leads or that it is refused, and which columns show.
 */
final class LifecycleUser {
    private static final int CALM_STEPS = 36;
    private static final long TTL_MS = 30_000;
    /** A value expires at a heartbeat, which then has to reach every replica. */
    private static final long EXPIRY_MS = 4_000;

    private final Simulation simulation;
    private final World world;
    private final Multiset<String> done;
    private final UserCommands commands;
    private final SimClient client;
    private final List<JudgedDataset> datasets;
    private final UserRollouts rollouts;
    private final boolean expires;
    private final boolean eventful;
    private final List<Integer> habits;
    /** When the first value was written that has yet to expire. */
    private long writingSinceMs;

    private boolean streams;

    LifecycleUser(Simulation simulation, Multiset<String> done) {
        this(simulation, done, 4);
    }

    LifecycleUser(Simulation simulation, Multiset<String> done, int chances) {
        this(simulation, done, chances, false);
    }

    /**
     * @param chances its values expire in one of so many schedules
     * @param eventful whether it also erases keys, often loses writes, and begins growths that end within the schedule
     */
    LifecycleUser(Simulation simulation, Multiset<String> done, int chances, boolean eventful) {
        this.eventful = eventful;
        this.simulation = simulation;
        this.done = done;
        world = simulation.world;
        commands = new UserCommands(world, done);
        client = world.newClient("user", World.REGIONS.getFirst());
        expires = world.oneIn(chances);
        habits = world.random.ints(6, 0, Integer.MAX_VALUE).boxed().toList();
        DatasetSpec.Builder spec = world.keys
                .spec()
                .setPartitions(1)
                .setKeep(world.pick(List.of(2, 2, 3)))
                .setRetireMs(eventful || world.oneIn(4) ? world.random.nextLong(5_000, 20_000) : 0)
                .setTtlMs(expires ? TTL_MS : 0);
        datasets = Stream.of("left", "right")
                .map(name -> spec.setName(name)
                        .setOrderBy(world.oneIn(2) ? "order" : "")
                        .setCheckpointMs(world.oneIn(2) ? world.random.nextLong(2_000, 6_000) : 0)
                        .build())
                .map(drawn -> new JudgedDataset(simulation, client, commands, drawn))
                .toList();
        rollouts = new UserRollouts(simulation, client, commands, datasets);
    }

    /** It also tries the checks of a push after each step. */
    LifecycleUser withGuards() {
        datasets.forEach(each -> each.guards = Optional.of(new UserGuards(world, client, commands, each)));
        return this;
    }

    void run() {
        simulation.runFor(1_000);
        simulation.traffic.stop();
        datasets.forEach(dataset -> await(client.admin().createDataset(dataset.spec, world.keys.schema())));
        datasets.forEach(dataset -> dataset.reads.start());
        int firstWrite = world.oneIn(2) ? 0 : world.random.nextInt(CALM_STEPS / 2);
        for (int step = 0; step < CALM_STEPS; step++) {
            writingSinceMs = streams ? writingSinceMs : world.scheduler.nowMs();
            streams = step >= firstWrite;
            step();
        }
        // Under faults a step could outlast a value, whose time would then not be known.
        if (!expires && world.oneIn(2)) {
            rollouts.calm = false;
            datasets.forEach(dataset -> dataset.moments.clear());
            RandomSchedule.inBackground(simulation, 5_000);
            for (long endMs = world.scheduler.nowMs() + 10_000; world.scheduler.nowMs() < endMs; ) {
                step();
            }
            simulation.faults.heal();
        }
        for (JudgedDataset dataset : datasets) {
            awaitAnswer(dataset);
            dataset.reads.stop();
            done.add("answer", dataset.judge.check());
        }
    }

    private void step() {
        if (world.scheduler.nowMs() - writingSinceMs > TTL_MS / 2) {
            letAllExpire();
        }
        // One dataset gets most steps, so that its history grows long.
        JudgedDataset dataset = datasets.get(world.oneIn(4) ? 1 : 0);
        writeSome(dataset);
        if (eventful && rollouts.calm && world.oneIn(5)) {
            grow(dataset);
        } else if (eventful && streams && world.oneIn(15)) {
            dataset.writes.erase();
        }
        List<Runnable> choices = new ArrayList<>(rollouts.choices(dataset));
        choices.add(() -> world.scheduler.runFor(world.random.nextLong(7_000)));
        if (rollouts.calm) {
            choices.addAll(List.of(
                    dataset::takeCut,
                    dataset::takeTime,
                    () -> backUp(dataset),
                    () -> lose(dataset),
                    () -> world.pick(List.<Consumer<JudgedDataset>>of(this::grow, this::rename, this::verify))
                            .accept(dataset)));
        }
        if (rollouts.calm && eventful) {
            choices.addAll(Collections.nCopies(3, () -> lose(dataset)));
        }
        if (rollouts.calm && dataset.guards.isPresent() && world.oneIn(4)) {
            // Most of what the guards are about follows a restore.
            choices = List.of(dataset.backup == null ? () -> backUp(dataset) : () -> rollouts.restore(dataset));
        }
        beginCommand();
        pickFavoured(choices).run();
        if (!rollouts.inDoubt) {
            datasets.forEach(JudgedDataset::checkKept);
        }
        datasets.forEach(each -> each.columns.check(each.describe()));
        datasets.forEach(this::readOwnWrites);
        dataset.guards.filter(_ -> rollouts.calm).ifPresent(UserGuards::tryOne);
    }

    /** Each user has habits, since equal chances seldom give a long run of patches or of rollbacks. */
    private Runnable pickFavoured(List<Runnable> choices) {
        return world.oneIn(2) ? world.pick(choices) : choices.get(world.pick(habits) % choices.size());
    }

    private void beginCommand() {
        datasets.forEach(each -> each.wayBack.begin(
                world.scheduler.nowMs(), !each.oracle.writes().isEmpty(), each.listed()));
    }

    private void writeSome(JudgedDataset dataset) {
        if (streams && (dataset.oracle.writes().isEmpty() || world.oneIn(4))) {
            dataset.writes.putLateWhereAbsent(dataset.current());
        }
        for (int left = streams ? world.random.nextInt(1, 5) : 0; left > 0; left--) {
            dataset.writes.write(rollouts.calm);
        }
    }

    private void letAllExpire() {
        if (!expires) {
            return;
        }
        assertThat(world.scheduler.nowMs() - writingSinceMs)
                .as("the age of the oldest value")
                .isLessThan(TTL_MS);
        List<JudgedDataset> streamed = datasets.stream()
                .filter(each -> !each.oracle.writes().isEmpty())
                .toList();
        streamed.forEach(each -> each.oracle.add(new Oracle.Write(-1, Oracle.Change.EXPIRE, Map.of())));
        world.scheduler.runFor(TTL_MS + EXPIRY_MS);
        writingSinceMs = world.scheduler.nowMs();
        streamed.forEach(each -> each.judge.saved(writingSinceMs));
        world.scheduler.note(() -> "user: all values have expired");
        done.add("expiry");
    }

    /** The simulated restore doesn't carry the event times of single patched keys. */
    private void backUp(JudgedDataset one) {
        for (JudgedDataset dataset : rollouts.party(one)) {
            Version saved = dataset.current();
            if (!saved.equals(Version.EMPTY)
                    && IntStream.rangeClosed(0, Oracle.KEYS + 1)
                                    .mapToLong(saved::eventsFromMs)
                                    .distinct()
                                    .count()
                            == 1) {
                SimBackup next = new SimBackup(
                        new Oracle.Backup(saved, dataset.oracle.writes().size(), false));
                commands.attempt(
                                "backup",
                                next.take(world, client, dataset.describe(), dataset.number(), dataset.writes.session),
                                false)
                        .ifPresent(_ -> {
                            dataset.backup = next;
                            dataset.guards.ifPresent(guards -> guards.noteBackup(next));
                        });
            }
        }
    }

    private void grow(JudgedDataset dataset) {
        int count = Partitions.count(dataset.describe());
        if (count < 4 && !dataset.describe().hasGrowth()) {
            commands.attempt("growth", client.admin().grow(dataset.name, 2 * count, Duration.ofSeconds(10)), false);
        }
    }

    private void rename(JudgedDataset dataset) {
        commands.attempt(
                "rename",
                client.admin().addSchema(dataset.name, dataset.columns.withSumRenamed(dataset.describe())),
                true);
    }

    private void verify(JudgedDataset dataset) {
        commands.attempt("verify", client.admin().verify(dataset.name), true)
                .ifPresent(report -> assertThat(report.differing())
                        .as("the replicas that verify blames")
                        .isEmpty());
    }

    /** The log loses the last writes, which a checkpoint may hold, or a push's cut may have passed. */
    private void lose(JudgedDataset dataset) {
        if (dataset.oracle.writes().isEmpty() || world.oneIn(2)) {
            return;
        }
        letAllExpire();
        Topic stream = Topic.stream(dataset.describe().getId());
        long keptOffset = await(world.log.memory().endOffsets(stream, 1)).getFirst();
        int keptWrites = dataset.oracle.writes().size();
        writeSome(dataset);
        if (world.oneIn(2)) {
            beginCommand();
            world.pick(List.<Consumer<JudgedDataset>>of(rollouts::rollOut, rollouts::patch))
                    .accept(dataset);
            writeSome(dataset);
            done.add("loss past a cut");
        }
        world.scheduler.runFor(dataset.hasCheckpoints() ? world.random.nextLong(1_000, 7_000) : 1_000);
        Set<Integer> keys = dataset.oracle.writes().stream()
                .skip(keptWrites)
                .map(Oracle.Write::key)
                .collect(toCollection(TreeSet::new));

        long number = dataset.number() + 1;
        done.add("answer", dataset.judge.check());
        dataset.judge.startOverAt(number);
        if (dataset.wayBack.hasServed(dataset::mayHaveCheckpoint)) {
            dataset.oracle.loseUnlessCheckpointed(keptWrites);
            dataset.wayBack.mayRetire(dataset::mayHaveCheckpoint);
            done.add("loss with checkpoints");
        } else {
            dataset.oracle.lose(keptWrites);
        }
        dataset.moments.clear();
        world.scheduler.datasetsWithLosses.add(stream.datasetId());
        world.log.truncate(stream, keptOffset);
        world.scheduler.runFor(8_000);
        Command accept = Command.newBuilder()
                .setDataset(dataset.name)
                .setAcceptLoss(Nothing.getDefaultInstance())
                .build();
        rollouts.renumber(
                "accepted loss", dataset, client.admin().submit(accept).thenApply(_ -> number));
        awaitAnswer(dataset);
        // A checkpoint may hold their lost writes, and a push their lost deletes.
        keys.forEach(dataset.writes::deleteForSure);
    }

    private void awaitAnswer(JudgedDataset dataset) {
        world.scheduler.await(
                PATIENCE_MS, () -> readOwnWrites(dataset) ? Optional.empty() : Optional.of("no read is answered"));
    }

    private boolean readOwnWrites(JudgedDataset dataset) {
        SimClient reader = world.pick(simulation.traffic.clients());
        return await(dataset.reads.read(
                "the writer",
                reader,
                dataset.writes.session,
                dataset.oracle.writes().size()));
    }

    private <T> T await(CompletableFuture<T> step) {
        return world.scheduler.await(PATIENCE_MS, "A step of the user", step);
    }
}
