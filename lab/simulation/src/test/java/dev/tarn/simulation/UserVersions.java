package dev.tarn.simulation;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tarn.client.Cut;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushResult;
import dev.tarn.push.TaskResult;
import dev.tarn.simulation.Oracle.Version;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Takes cuts of the {@link RandomUser}'s dataset, runs overlapping pushes, and holds, tries, activates, aborts and rolls them back. It
 * learns only numbers and refusals from the cluster, and works out by itself what each number must read as.
 */
final class UserVersions {
    private record Moment(AsOf asOf, Oracle.Cut cut) {}

    private static final class Job {
        final PushJob push;
        final Oracle.Push data;
        TaskResult written;
        boolean held;
        /** A version has come that this patch doesn't fit, so it may have been aborted. */
        boolean misfit;

        Job(PushJob push, Oracle.Push data) {
            this.push = push;
            this.data = data;
        }
    }

    private final World world;
    private final SimClient client;
    private final Oracle oracle;
    private final Judge judge;
    private final UserWrites writes;
    private final UserCommands commands;
    private final ListedVersions listed;
    private final List<Moment> cuts = new ArrayList<>();
    private final List<Job> jobs = new ArrayList<>();
    private final TreeMap<Long, Version> told = new TreeMap<>(Map.of(0L, Version.EMPTY));
    /** What plain rollbacks go through, by {@link #ageOf}. It has no rejected push. */
    private final TreeMap<Long, Version> wayBack = new TreeMap<>(told);

    /** By full push: the number under which it, or the push that it repeats, was first served. */
    private final Map<Oracle.Push, Long> pushNumbers = new HashMap<>();

    private final boolean keepsPrevious;
    private final boolean patches;
    private final long purgeMs;
    private Version current = Version.EMPTY;
    private Job canary;
    private long canaryNumber;
    private int ranks;
    private int highestRankServed;
    private int highestRankOfFullPush;
    private boolean inDoubt;
    private SimBackup backup;
    private boolean repeats;
    private boolean streamedBeforeFirstPush;

    UserVersions(World world, DatasetSpec spec, Oracle oracle, Judge judge, UserWrites writes, Multiset<String> done) {
        this.world = world;
        client = world.newClient("user", world.pick(World.REGIONS));
        this.oracle = oracle;
        this.judge = judge;
        this.writes = writes;
        commands = new UserCommands(world, done);
        patches = !world.oneIn(3);
        listed = new ListedVersions(world, RandomUser.DATASET);
        purgeMs = spec.getPurgeMs();
        keepsPrevious = spec.getKeep() > 1 && spec.getRetireMs() == 0 && spec.getCheckpointMs() == 0;
    }

    /** Has it repeat pushes, and roll them back beneath their patches. The dataset must keep every full push. */
    void drawRepeats() {
        repeats = true;
    }

    /** None once a command's outcome was unknown, since the user can't tell any more which version another would replace. */
    List<Runnable> choices() {
        if (inDoubt) {
            return List.of();
        }
        List<Runnable> choices = new ArrayList<>(List.of(
                this::cut,
                this::begin,
                this::begin,
                this::rollBack,
                repeats ? this::rollBackPush : this::rollBackTo,
                this::overlap));
        if (!jobs.isEmpty()) {
            Job job = world.pick(jobs);
            Runnable activate = () -> activate(job);
            choices.addAll(List.of(activate, activate, activate, () -> abort(job)));
            if (job != canary) {
                Runnable next = job.held ? () -> tryOut(job) : () -> hold(job);
                choices.addAll(List.of(next, next, next));
            }
        }
        if (repeats) {
            choices.addAll(Collections.nCopies(4, this::pushAtOnce));
        }
        return choices;
    }

    /** A restore then goes on as any push does. */
    void backUpOrRestore() {
        Dataset dataset = client.admin().state().getDatasetsMap().get(RandomUser.DATASET);
        if (inDoubt || dataset == null) {
            return;
        }
        if (backup == null || world.oneIn(3)) {
            SimBackup next =
                    new SimBackup(new Oracle.Backup(current, oracle.writes().size(), true));
            commands.attempt("backup", next.take(world, client, dataset, told.lastKey(), writes.session), false)
                    .ifPresent(_ -> backup = next);
            return;
        }
        String label = backup.meaning.of().label();
        var data = new Oracle.Push("restore " + ranks, false, label, nextCut(), Map.of(), backup.meaning);
        commands.attempt(
                        "begin",
                        FreshCut.begin(client.tarn(), RandomUser.DATASET, PushOptions.DEFAULT.withLabel(label)),
                        true)
                .map(push -> new Job(push, data))
                .ifPresent(job -> commands.attempt(
                                backup.hasDeltas() ? "restore of deltas" : "restore", backup.writeTo(job.push), false)
                        .ifPresent(written -> {
                            job.written = written;
                            jobs.add(job);
                            if (world.oneIn(2)) {
                                activate(job);
                            }
                        }));
    }

    /** Chance alone seldom serves a push over a version that came after its seal. */
    private void overlap() {
        int others = jobs.size();
        begin();
        begin();
        List<Job> both = List.copyOf(jobs.subList(others, jobs.size()));
        both.forEach(this::hold);
        both.stream().filter(job -> job.held && !inDoubt).forEach(this::activate);
    }

    private void pushAtOnce() {
        int others = jobs.size();
        begin();
        if (jobs.size() > others) {
            activate(jobs.getLast());
        }
    }

    private void cut() {
        commands.attempt("cut", Cut.take(client.tarn(), RandomUser.DATASET), true)
                .ifPresent(cut -> cuts.add(moment(AsOf.cut(cut))));
    }

    private Moment moment(AsOf asOf) {
        return new Moment(asOf, nextCut());
    }

    private Oracle.Cut nextCut() {
        return new Oracle.Cut(oracle.writes().size(), ++ranks);
    }

    private void begin() {
        if (cuts.isEmpty() || world.oneIn(2)) {
            commands.freshCut(client, RandomUser.DATASET).map(this::moment).ifPresent(this::begin);
        } else {
            begin(world.oneIn(2) ? cuts.getLast() : world.pick(cuts));
        }
    }

    /** A fresh cut has no pin, so a checkpoint may pass it while faults hold the command up. */
    private boolean checkpointMayPass(CompletableFuture<?> begun) {
        Set<Long> earlier = checkpoints();
        world.scheduler.await(RandomUser.PATIENCE_MS, "The user's begin", begun.handle((_, _) -> true));
        return !earlier.containsAll(checkpoints())
                && begun.isCompletedExceptionally()
                && String.valueOf(begun.exceptionNow().getMessage()).contains("The cut was taken before");
    }

    private Set<Long> checkpoints() {
        return States.requireDataset(world.truth.state(), RandomUser.DATASET, 0).getPushesList().stream()
                .filter(dev.tarn.proto.Push::hasCheckpointOf)
                .map(dev.tarn.proto.Push::getId)
                .collect(Collectors.toSet());
    }

    private void begin(Moment moment) {
        boolean patch = patches && !current.equals(Version.EMPTY) && world.oneIn(2);
        String label = patch || world.oneIn(2) ? current.label() : writes.someLabel();
        // A repeat draws no rows, but its name must still tell when it began.
        commands.rowsPushed += repeats ? 1 : 0;
        var data = new Oracle.Push(
                (patch ? "patch " : "push ") + commands.rowsPushed,
                patch,
                label,
                moment.cut(),
                repeats && !patch && !current.equals(Version.EMPTY) && world.oneIn(2)
                        ? current.pushes().getFirst().rows()
                        : commands.someRows(patch, writes));
        PushOptions options = (patch ? PushOptions.DEFAULT.asPatch() : PushOptions.DEFAULT).withLabel(label);
        var begun = PushJob.begin(client.tarn(), RandomUser.DATASET, moment.asOf(), 0, options);
        // A dataset with erasures pins a cut for half of its --purge-within.
        boolean pinned = cuts.contains(moment) ? purgeMs == 0 : !checkpointMayPass(begun);
        commands.attempt(patch ? "patch" : "begin", begun, pinned && isNewest(data) && (!patch || canary == null))
                .ifPresent(push -> write(new Job(push, data)));
    }

    /** Nothing may outdate its cut, as that is still pinned or its push is running. */
    private boolean isNewest(Oracle.Push data) {
        return data.cut().rank() > (data.patch() ? highestRankServed : highestRankOfFullPush);
    }

    private void write(Job job) {
        commands.attempt("write", commands.write(job.push, job.data, oracle), false)
                .ifPresent(written -> {
                    job.written = written;
                    jobs.add(job);
                });
    }

    private void hold(Job job) {
        var loaded = job.push.commit(List.of(job.written), PushJob.Option.UNCHECKED, PushJob.Option.HOLD);
        job.held = commands.attempt("hold", loaded, isNewest(job.data) && !job.misfit)
                .isPresent();
        if (!job.held) {
            jobs.remove(job);
        }
    }

    private void tryOut(Job job) {
        if (waitsForCanary(job)) {
            return;
        }
        var tried = client.admin()
                .tryPush(RandomUser.DATASET, idOf(job), world.pick(World.REGIONS), Duration.ofSeconds(60));
        serve("canary", job, tried).ifPresent(number -> {
            canary = job;
            canaryNumber = number;
            jobs.add(job);
        });
    }

    private void activate(Job job) {
        if (waitsForCanary(job)) {
            return;
        }
        CompletableFuture<PushResult> served = job.held
                ? client.admin().releasePush(RandomUser.DATASET, idOf(job)).thenCompose(_ -> job.push.awaitDone())
                : job.push.commit(List.of(job.written), PushJob.Option.UNCHECKED);
        serve("activate", job, served.thenApply(PushResult::version)).ifPresent(number -> {
            Version next = versionOf(job);
            pushNumbers.putIfAbsent(
                    next.pushes().getFirst(),
                    (job.data.patch() || current.hasFullPushOf(next)) ? pushNumberOf(current) : number);
            boolean keptEarlierPush = keptEarlierPush(number);
            // A repeat's rollback goes back past the push that it repeats, unless that leaves no way back.
            boolean passes = !job.data.patch() && (keptEarlierPush || !current.outlives(next));
            while (passes && wayBack.lastEntry().getValue().hasFullPushOf(next)) {
                wayBack.pollLastEntry();
            }
            streamedBeforeFirstPush =
                    current.equals(Version.EMPTY) ? job.push.dataset().getStreamed() : streamedBeforeFirstPush;
            becomes(number, next);
        });
    }

    /** Whether `tarn versions` listed the full push before the served one, just before that version came. */
    private boolean keptEarlierPush(long number) {
        Version earlier = earlierPush();
        return (!earlier.equals(Version.EMPTY) || streamedBeforeFirstPush)
                && listed.before(number).stream()
                        .anyMatch(kept -> told.floorEntry(kept).getValue().equals(earlier));
    }

    private Version earlierPush() {
        return Iterables.getLast(
                Iterables.filter(wayBack.values(), earlier -> !current.hasFullPushOf(earlier)), Version.EMPTY);
    }

    private Optional<Long> serve(String what, Job job, CompletableFuture<Long> command) {
        jobs.remove(job);
        if (canary != null && canary != job) {
            mayEndCanary();
        }
        Optional<Long> number = change(what, command, versionOf(job), isNewest(job.data) && !job.misfit);
        if (number.isPresent()) {
            world.scheduler.check(current.takes(job.data), () -> job.data + " was served over " + current);
            int rank = job.data.cut().rank();
            highestRankServed = Math.max(highestRankServed, rank);
            highestRankOfFullPush = Math.max(highestRankOfFullPush, job.data.patch() ? 0 : rank);
            noteMisfits(versionOf(job));
        }
        return number;
    }

    private void noteMisfits(Version version) {
        jobs.forEach(job -> job.misfit |= job.data.patch() && !version.takes(job.data));
    }

    /** Such a command would wait for the trial's end. */
    private boolean waitsForCanary(Job job) {
        return job.data.patch() && canary != null && canary != job;
    }

    /** Its end gives the old base the next number, unless a newer push takes that. */
    private void mayEndCanary() {
        judge.served(canaryNumber + 1, current);
    }

    private void abort(Job job) {
        jobs.remove(job);
        if (job == canary) {
            mayEndCanary();
        }
        var aborted = commands.attempt(
                job == canary ? "abort of a canary" : "abort",
                job.push.abort("It was given up").thenApply(_ -> true),
                false);
        if (job == canary && aborted.isPresent()) {
            canary = null;
        }
    }

    private void rollBack() {
        var before = wayBack.lowerEntry(ageOf(current));
        if (before != null) {
            boolean valid =
                    keepsPrevious && canary == null && before.getKey() > 0 && firstNumberOf(current) == told.lastKey();
            rollBack(client.admin().rollBack(RandomUser.DATASET), before.getValue(), valid);
        }
    }

    private void rollBackPush() {
        // Chance alone seldom has a patch over a second full push.
        for (int left = world.random.nextInt(8);
                left > 0 && !inDoubt && (current.pushes().size() == 1 || wayBack.size() < 4);
                left--) {
            pushAtOnce();
        }
        Version target = earlierPush();
        if (inDoubt || target.equals(Version.EMPTY)) {
            return;
        }
        Version next = target.withPatchesOf(current);
        boolean valid = canary == null
                && (next.equals(target)
                        || (keepsPrevious
                                && target.pushes().size() == 1
                                && target.label().equals(current.label())));
        var command = client.admin()
                .versions(RandomUser.DATASET, Duration.ofMinutes(1))
                .rollBack(null, true);
        change(next.equals(target) ? "rollback" : "rollback beneath patches", command, next, valid)
                .ifPresent(number -> {
                    wayBack.tailMap(ageOf(target), false).clear();
                    becomes(number, next);
                });
    }

    private void rollBackTo() {
        long number = world.pick(told.descendingKeySet().stream().limit(4).toList());
        rollBack(client.admin().rollBack(RandomUser.DATASET, number), told.get(number), false);
    }

    private void rollBack(CompletableFuture<Long> command, Version target, boolean valid) {
        change("rollback", command, target, valid).ifPresent(number -> becomes(number, target));
    }

    private void becomes(long number, Version version) {
        told.put(number, version);
        current = version;
        canary = null;
        noteMisfits(version);
        wayBack.tailMap(ageOf(version)).clear();
        wayBack.put(ageOf(version), version);
        writes.putLateWhereAbsent(version);
    }

    /** Orders versions by their full pushes, and those of one push by when they were first served. */
    private long ageOf(Version version) {
        return (pushNumberOf(version) << Integer.SIZE) + firstNumberOf(version);
    }

    private long pushNumberOf(Version version) {
        return pushNumbers.getOrDefault(version.pushes().getFirst(), 0L);
    }

    private long firstNumberOf(Version version) {
        return Maps.filterValues(told, version::equals).firstKey();
    }

    private Optional<Long> change(String what, CompletableFuture<Long> command, Version version, boolean valid) {
        Optional<Long> number = commands.attempt(what, command, valid);
        if (number.isPresent()) {
            world.scheduler.note(() -> "user: version " + number.get() + " is " + version);
            judge.served(number.get(), version);
        } else if (!UserCommands.isRefusal(command)) {
            inDoubt = true;
            judge.mayServe(Math.max(told.lastKey(), canaryNumber) + 1, List.of(current, version));
        }
        return number;
    }

    private Version versionOf(Job job) {
        return current.after(job.data);
    }

    private static long idOf(Job job) {
        return job.push.target().pushId();
    }
}
