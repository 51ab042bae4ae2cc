package dev.tarn.simulation;

import static dev.tarn.simulation.RandomUser.PATIENCE_MS;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tarn.client.GroupAdmin;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.Together;
import dev.tarn.log.Topic;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushResult;
import dev.tarn.push.RestoreJob;
import dev.tarn.push.TaskResult;
import dev.tarn.simulation.Oracle.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** As {@link RandomUser}, with a group whose members each have an oracle. It also restores the group, and accepts losses of its streams. */
final class GroupUser {
    private static final Duration WAIT = Duration.ofSeconds(60);

    private final class Member {
        final String name;
        final Oracle oracle = new Oracle(world.oneIn(3));
        final Judge judge = new Judge(oracle);
        final UserWrites writes;
        final UserReads reads;
        /** A checkpoint may or may not keep lost writes, so such a member loses none. */
        final boolean checkpoints = world.oneIn(2);

        final TreeMap<Long, Version> told = new TreeMap<>(Map.of(0L, Version.EMPTY));

        Member(String name) {
            this.name = name;
            writes = new UserWrites(simulation, name, oracle, judge);
            reads = new UserReads(simulation, name, judge, writes);
        }

        Version current() {
            return told.lastEntry().getValue();
        }

        Oracle.Cut now() {
            return new Oracle.Cut(oracle.writes().size(), ++ranks);
        }
    }

    private record Held(PushJob job, Version version) {}

    private final Simulation simulation;
    private final World world;
    private final Multiset<String> done;
    private final UserCommands commands;
    private final SimClient client;
    private final GroupAdmin group;
    private final List<Member> members;
    private final List<String> mixed = new ArrayList<>();
    private Map<Member, SimBackup> backups = Map.of();
    private int ranks;
    private boolean calm = true;
    private boolean inDoubt;
    private boolean stopped;

    GroupUser(Simulation simulation, Multiset<String> done) {
        this.simulation = simulation;
        this.done = done;
        world = simulation.world;
        commands = new UserCommands(world, done);
        client = world.newClient("user", world.pick(World.REGIONS));
        group = client.admin().group("judged");
        members = List.of(new Member("left"), new Member("right"));
    }

    void run() {
        world.scheduler.after(3_000, simulation.traffic::stop);
        members.forEach(this::create);
        change("group", group.create(List.of("left", "right")), Member::current, true);
        rollOut();
        members.forEach(member -> member.reads.start());
        readTogether(Maps.toMap(members, _ -> new Session()));
        if (world.keys.placed()) {
            readTogetherByLabel();
        }
        workFor(world.random.nextLong(20_000, 50_000));
        calm = false;
        RandomSchedule.inBackground(simulation, 6_000);
        workFor(12_000);
        simulation.faults.heal();
        workFor(10_000);
        members.forEach(member -> world.scheduler.await(
                PATIENCE_MS, () -> readOwnWrites(member) ? Optional.empty() : Optional.of("no read is answered")));
        stopped = true;
        members.forEach(member -> member.reads.stop());
        members.forEach(member -> done.add("answer", member.judge.check()));
        world.scheduler.check(mixed.isEmpty(), () -> "One call gave the versions " + mixed);
    }

    private void create(Member member) {
        DatasetSpec spec = world.keys
                .spec()
                .setName(member.name)
                .setPartitions(member.checkpoints ? 2 : 1)
                .setOrderBy(member.oracle.ordered() ? "order" : "")
                .setKeep(4)
                .setCheckpointMs(member.checkpoints ? world.random.nextLong(2_000, 6_000) : 0)
                .build();
        await(client.admin().createDataset(spec, world.keys.schema()));
    }

    private void workFor(long durationMs) {
        for (long endMs = world.scheduler.nowMs() + durationMs; world.scheduler.nowMs() < endMs; ) {
            Member member = world.pick(members);
            writeSome(member);
            List<Runnable> choices = new ArrayList<>(
                    List.of(() -> readOwnWrites(member), () -> world.scheduler.runFor(world.random.nextLong(4_000))));
            if (!inDoubt) {
                choices.addAll(List.of(this::rollOut, this::rollBack, () -> patch(member)));
            }
            // Under faults a write's copy could land at a time that the user doesn't know.
            if (calm && !inDoubt) {
                choices.addAll(List.of(
                        this::backUpOrRestore, this::backUpOrRestore, () -> sendAgain(member), () -> lose(member)));
            }
            world.pick(choices).run();
        }
    }

    private void writeSome(Member member) {
        for (int left = world.random.nextInt(1, 6); left > 0; left--) {
            member.writes.write(calm);
        }
    }

    private void sendAgain(Member member) {
        done.add("copy", member.writes.sendAgain());
        readOwnWrites(member);
    }

    private void rollOut() {
        String served = members.getFirst().current().label();
        String label = world.pick(List.of(served, "a", "b"));
        boolean loaded = members.stream().noneMatch(member -> member.current().equals(Version.EMPTY));
        serve("activate", loaded && label.equals(served) ? List.of(world.pick(members)) : members, member -> {
            Oracle.Push data = draw(member, false, label);
            return hold(member, data);
        });
    }

    private Oracle.Push draw(Member member, boolean patch, String label) {
        return new Oracle.Push(
                (patch ? "patch " : "push ") + commands.rowsPushed,
                patch,
                label,
                member.now(),
                commands.someRows(patch, member.writes));
    }

    private Optional<Held> hold(Member member, Oracle.Push data) {
        return commands.freshCut(client, member.name)
                .flatMap(cut -> hold(member, data, cut, job -> commands.write(job, data, member.oracle)));
    }

    private Optional<Held> hold(
            Member member, Oracle.Push data, AsOf asOf, Function<PushJob, CompletableFuture<TaskResult>> rows) {
        PushOptions options =
                (data.patch() ? PushOptions.DEFAULT.asPatch() : PushOptions.DEFAULT).withLabel(data.label());
        return hold(
                member,
                data,
                commands.attempt("begin", PushJob.begin(client.tarn(), member.name, asOf, 0, options), true),
                rows);
    }

    private Optional<Held> hold(
            Member member,
            Oracle.Push data,
            Optional<PushJob> begun,
            Function<PushJob, CompletableFuture<TaskResult>> rows) {
        return begun.flatMap(job -> commands.attempt("write", rows.apply(job), calm)
                .flatMap(task -> commands.attempt(
                        "hold", job.commit(List.of(task), PushJob.Option.UNCHECKED, PushJob.Option.HOLD), calm))
                .map(_ -> new Held(job, member.current().after(data))));
    }

    private void serve(String what, List<Member> pushed, Function<Member, Optional<Held>> push) {
        Map<Member, Held> held = new LinkedHashMap<>();
        pushed.forEach(member -> push.apply(member).ifPresent(loaded -> held.put(member, loaded)));
        if (held.size() < pushed.size()) {
            return;
        }
        Function<Member, Version> next =
                member -> held.containsKey(member) ? held.get(member).version : member.current();
        Map<Member, Version> before = Maps.toMap(members, Member::current);
        List<Long> ids =
                held.values().stream().map(one -> one.job.target().pushId()).toList();
        if (calm && world.oneIn(3)) {
            change("canary", group.activate(ids, world.pick(World.REGIONS), WAIT), next, true);
            members.forEach(this::writeSome);
            if (world.oneIn(2)) {
                change("abort of a canary", group.abortTrial(), before::get, true);
                return;
            }
        }
        change(what, group.activate(ids, WAIT), next, calm);
    }

    private void patch(Member member) {
        Oracle.Push data = draw(member, true, member.current().label());
        hold(member, data)
                .ifPresent(held -> change(
                        "patch",
                        client.admin()
                                .releasePush(member.name, held.job.target().pushId())
                                .thenCompose(_ -> held.job.awaitDone())
                                .thenApply(PushResult::version),
                        other -> other == member ? held.version : other.current(),
                        calm));
    }

    private void rollBack() {
        long number = world.pick(members.getFirst().told.tailMap(2L, true).descendingKeySet().stream()
                .limit(4)
                .toList());
        change("rollback", group.rollBack(number, null), member -> member.told.get(number), false);
    }

    private void backUpOrRestore() {
        if (backups.isEmpty() || world.oneIn(3)) {
            Map<Member, SimBackup> next = Maps.toMap(
                    members,
                    member -> new SimBackup(new Oracle.Backup(
                            member.current(), member.oracle.writes().size(), false)));
            boolean whole = members.stream()
                    .allMatch(member -> commands.attempt(
                                    "backup",
                                    next.get(member)
                                            .take(
                                                    world,
                                                    client,
                                                    describe(member),
                                                    member.told.lastKey(),
                                                    member.writes.session),
                                    false)
                            .isPresent());
            backups = whole ? next : backups;
            return;
        }
        Map<Member, RestoreJob.Part> parts =
                Maps.toMap(members, member -> backups.get(member).part(describe(member), false));
        RestoreJob restore = new RestoreJob(client.tarn(), List.copyOf(parts.values()));
        if (commands.attempt("begin", restore.hold(true), true).isEmpty()) {
            return;
        }
        serve("restore", members, member -> {
            SimBackup backup = backups.get(member);
            var data = new Oracle.Push(
                    "restore " + ranks, false, backup.meaning.of().label(), member.now(), Map.of(), backup.meaning);
            return hold(
                    member,
                    data,
                    commands.attempt("begin", restore.begin(parts.get(member)).exceptionally(this::excuseUndo), true),
                    backup::writeTo);
        });
        sendAgain(world.pick(members));
    }

    /** Among faults, a command can be silent for long enough that the controllers undo its restore. */
    private PushJob excuseUndo(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        throw !calm && cause.getMessage().contains("was undone, or another has taken its place")
                ? new TarnException(ErrorCode.UNAVAILABLE, cause.getMessage())
                : cause;
    }

    private void lose(Member member) {
        if (member.checkpoints) {
            return;
        }
        long id = describe(member).getId();
        long keptOffset =
                await(world.log.memory().endOffsets(Topic.stream(id), 1)).getFirst();
        int keptWrites = member.oracle.writes().size();
        writeSome(member);
        world.scheduler.runFor(1_000);
        long number = member.told.lastKey() + 1;
        done.add("answer", member.judge.check());
        member.judge.startOverAt(number);
        member.oracle.lose(keptWrites);
        world.scheduler.datasetsWithLosses.add(id);
        world.log.truncate(Topic.stream(id), keptOffset);
        world.scheduler.runFor(8_000);
        Command accept = Command.newBuilder()
                .setDataset(member.name)
                .setDatasetId(id)
                .setAcceptLoss(Nothing.getDefaultInstance())
                .build();
        change("accepted loss", client.admin().submit(accept).thenApply(_ -> number), Member::current, true);
        world.scheduler.runFor(10_000);
        sendAgain(member);
    }

    private void change(String what, CompletableFuture<Long> command, Function<Member, Version> next, boolean valid) {
        Optional<Long> number = commands.attempt(what, command, valid);
        for (Member member : members) {
            Version version = next.apply(member);
            if (number.isPresent()) {
                world.scheduler.note(() -> "user: version " + number.get() + " of " + member.name + " is " + version);
                member.told.put(number.get(), version);
                member.judge.served(number.get(), version);
            } else if (!UserCommands.isRefusal(command)) {
                inDoubt = true;
                member.judge.mayServe(member.told.lastKey() + 1, List.of(member.current(), version));
            }
        }
    }

    private void readTogether(Map<Member, Session> sessions) {
        long startMs = world.scheduler.nowMs();
        SimClient reader = world.pick(simulation.traffic.clients());
        Together call = reader.tarn().together();
        var results = Maps.toMap(
                members,
                member -> call.add(
                        member.name,
                        ReadOptions.in(sessions.get(member)),
                        options -> reader.tarn().records(member.name).getAllAsync(world.keys.all(), options)));
        call.send().whenComplete((_, failure) -> {
            if (failure == null) {
                done.add("call");
                results.forEach((member, result) ->
                        member.judge.add(UserReads.answer("one call", result.resultNow(), startMs), 0));
                List<Long> numbers = results.values().stream()
                        .map(result -> result.resultNow().version())
                        .distinct()
                        .toList();
                if (numbers.size() > 1) {
                    mixed.add(numbers.toString());
                }
            }
            if (!stopped) {
                world.scheduler.after(world.random.nextLong(1, 200), () -> readTogether(sessions));
            }
        });
    }

    private void readTogetherByLabel() {
        long startMs = world.scheduler.nowMs();
        SimClient reader = world.pick(simulation.traffic.clients());
        String label = world.pick(List.of("a", "b"));
        Together call = reader.tarn().together();
        var results = Maps.toMap(
                members,
                member -> call.add(
                        member.name,
                        ReadOptions.DEFAULT.withLabel(label),
                        options -> reader.tarn().records(member.name).getAllAsync(world.keys.all(), options)));
        call.send().whenComplete((_, failure) -> {
            if (failure == null) {
                done.add("call by label");
                results.forEach((member, result) ->
                        member.judge.add(UserReads.answer("a call from " + startMs, result.resultNow(), startMs), 0));
                var got = results.values().stream()
                        .map(result -> result.resultNow().version() + " "
                                + result.resultNow().label())
                        .distinct()
                        .toList();
                if (got.size() > 1 || !got.getFirst().endsWith(" " + label)) {
                    mixed.add(got + " for the label " + label);
                }
            }
            if (!stopped) {
                world.scheduler.after(world.random.nextLong(1, 100), this::readTogetherByLabel);
            }
        });
    }

    private boolean readOwnWrites(Member member) {
        return await(member.reads.read(
                "the writer",
                world.pick(simulation.traffic.clients()),
                member.writes.session,
                member.oracle.writes().size()));
    }

    private Dataset describe(Member member) {
        return await(client.admin().describe(member.name));
    }

    private <T> T await(CompletableFuture<T> step) {
        return world.scheduler.await(PATIENCE_MS, "A step of the user", step);
    }
}
