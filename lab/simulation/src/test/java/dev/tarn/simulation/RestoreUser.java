package dev.tarn.simulation;

import static dev.tarn.simulation.RandomUser.PATIENCE_MS;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tarn.client.Cut;
import dev.tarn.client.RecordWrite;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushResult;
import dev.tarn.push.RestoreJob;
import dev.tarn.simulation.Oracle.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Restores a dataset or a group beside its feeds, writers, patches, checkpoints, growth and faults. The command is killed or gives up at any
 * step. The oracle knows nothing of marks or stages: a served restore has the backup, all that came after its cut, and then the feed's
 * messages since the backup. Any other restore changes nothing.
 *
 * <p>With an awaited feed, nothing else may be saved between a served restore's cut and the last message that is sent again.
 */
final class RestoreUser {
    private final class Member {
        final String name;
        final Oracle oracle = new Oracle(false);
        final Judge judge = new Judge(oracle);
        final List<Oracle.Write> messages = new ArrayList<>();
        /** How many of the messages the served version has. */
        int counted;

        int countedInBackup;
        /** Whether a restore has been served since the feed last caught up. */
        boolean isBehind;
        /** What was taken since the last restore's cut, though it would lie beneath the messages that are sent again. */
        final List<String> overtaken = new ArrayList<>();

        /** Whether the dataset was made anew, and no restore has been served in it yet. */
        boolean isEmpty;

        UserWrites writes;
        UserReads reads;
        SimFeed feed;
        SimBackup backup;
        Version current = Version.EMPTY;

        Member(String name) {
            this.name = name;
            startSessions();
        }

        void startSessions() {
            writes = new UserWrites(simulation, name, oracle, judge);
            reads = new UserReads(simulation, name, judge, writes);
            feed = new SimFeed(world, user, name, writes.session);
        }

        Oracle.Cut now() {
            return new Oracle.Cut(oracle.writes().size(), ++ranks);
        }

        void addMessage() {
            int key = world.random.nextInt(Oracle.KEYS);
            long stamp = 1_000L * (messages.size() + 1);
            messages.add(
                    world.oneIn(4)
                            ? new Oracle.Write(key, Oracle.Change.PUT, Map.of("order", 0L, "required", stamp))
                            : new Oracle.Write(key, Oracle.Change.ADD, Map.of("sum", stamp)));
        }

        /** Its sender starts at any earlier message. */
        void catchUp() {
            for (int from = Math.max(0, counted - world.random.nextInt(8)); counted < messages.size(); from = counted) {
                oracle.add(messages.get(counted++));
                feed.send(encoded(counted), from);
                judge.saved(world.scheduler.nowMs());
            }
        }

        List<dev.tarn.push.write.Change> encoded(int count) {
            Dataset dataset = feed.describe();
            return Lists.transform(messages.subList(0, count), message -> UserFeed.change(dataset, oracle, message));
        }
    }

    private record Load(Member member, PushJob job, Oracle.Push data, long epochBefore) {}

    private final Simulation simulation;
    private final World world;
    private final Multiset<String> done;
    private final UserCommands commands;
    private final SimClient user;
    private final List<Member> members;
    /** Whether the feeds are of the kind that a restore waits for. */
    private final boolean awaited;

    /** Whether the dataset is also deleted, and made anew from its backup. */
    private boolean remakes;

    private boolean hasResent;
    private int ranks;
    private boolean calm = true;

    RestoreUser(Simulation simulation, Multiset<String> done, boolean ofGroup, boolean awaited) {
        this.awaited = awaited;
        this.simulation = simulation;
        this.done = done;
        world = simulation.world;
        commands = new UserCommands(world, done);
        user = world.newClient("user", world.pick(World.REGIONS));
        members = ofGroup ? List.of(new Member("left"), new Member("right")) : List.of(new Member("alone"));
    }

    /** For an awaited feed of a dataset that is in no group. */
    void runWithRemakes() {
        remakes = true;
        run();
    }

    void run() {
        world.scheduler.after(3_000, simulation.traffic::stop);
        members.forEach(this::create);
        if (members.size() > 1) {
            await(user.admin().group("both").create(List.of("left", "right")));
        }
        members.forEach(member -> member.reads.start());
        work(awaited ? 6 : 16);
        if (remakes) {
            remake(members.getFirst());
            work(2);
            remake(members.getFirst());
        }
        calm = false;
        RandomSchedule.inBackground(simulation, 8_000);
        work(awaited ? 3 : 6);
        simulation.faults.heal();
        world.scheduler.runFor(20_000);
        work(awaited ? 1 : 4);
        while (awaited && !hasResent) {
            members.forEach(Member::addMessage);
            members.forEach(Member::catchUp);
            restore();
        }
        for (Member member : members) {
            world.scheduler.await(
                    PATIENCE_MS, () -> readOwnWrites(member) ? Optional.empty() : Optional.of("no read is answered"));
            member.reads.stop();
            done.add("answer", member.judge.check());
        }
    }

    private void create(Member member) {
        DatasetSpec spec = DatasetSpec.newBuilder()
                .setName(member.name)
                .addKeyColumns("id")
                .setPartitions(world.random.nextInt(1, 3))
                .setKeep(world.random.nextInt(1, 4))
                .setCheckpointMs(world.oneIn(2) ? world.random.nextLong(2_000, 6_000) : 0)
                .build();
        await(user.admin().createDataset(spec, Oracle.SCHEMA));
        await(user.admin().submit(UserFeed.creation(member.name)));
        member.writes.write(true);
        if (awaited) {
            await(member.feed.put(feed -> feed.setRounds(1), false));
        }
    }

    /** The new dataset knows nothing of the feed, which has sent messages since the backup. */
    private void remake(Member member) {
        while (member.backup == null) {
            backUp();
        }
        member.addMessage();
        member.catchUp();
        member.reads.stop();
        world.scheduler.runFor(15_000);
        done.add("answer", member.judge.check());
        DatasetSpec spec = member.feed.describe().getSpec();
        await(user.admin().deleteDataset(member.name));
        await(user.admin().createDataset(spec, Oracle.SCHEMA));
        world.scheduler.runFor(5_000);
        member.isEmpty = true;
        member.current = Version.EMPTY;
        member.judge.startOverAt(1);
        member.startSessions();
        done.add("remake");
    }

    private void work(int steps) {
        while (members.getFirst().isEmpty) {
            restore();
        }
        for (int left = steps; left > 0; left--) {
            for (Member member : members) {
                writeSome(member);
                for (int more = world.random.nextInt(4); more > 0; more--) {
                    member.addMessage();
                }
                member.catchUp();
                readOwnWrites(member);
            }
            Member one = world.pick(members);
            world.pick(List.<Runnable>of(
                            this::backUp,
                            this::restore,
                            this::restore,
                            () -> patch(one),
                            () -> grow(one),
                            () -> world.scheduler.runFor(world.random.nextLong(7_000))))
                    .run();
        }
    }

    private void writeSome(Member member) {
        for (int left = world.random.nextInt(4); left > 0; left--) {
            member.writes.write(calm);
        }
    }

    private void grow(Member member) {
        int partitions = Partitions.count(member.feed.describe());
        if (partitions < 4 && calm && !remakes) {
            commands.attempt("growth", user.admin().grow(member.name, 2 * partitions, Duration.ofSeconds(60)), false);
        }
    }

    private void patch(Member member) {
        if (!calm) {
            return;
        }
        var data = new Oracle.Push(
                "patch " + ranks, true, member.current.label(), member.now(), commands.someRows(true, member.writes));
        AsOf cut = AsOf.cut(await(Cut.take(user.tarn(), member.name, Duration.ZERO)));
        // A checkpoint may pass the cut first.
        commands.attempt("begin", PushJob.begin(user.tarn(), member.name, cut, 0, PushOptions.DEFAULT.asPatch()), false)
                .ifPresent(job -> {
                    PushResult result = await(commands.write(job, data, member.oracle)
                            .thenCompose(task -> job.commit(List.of(task), PushJob.Option.UNCHECKED)));
                    member.current = member.current.after(data);
                    member.judge.served(result.version(), member.current);
                    done.add(member.feed.describe().hasRestore() ? "patch during a restore" : "patch");
                });
    }

    private void backUp() {
        List<SimBackup> next = new ArrayList<>();
        for (Member member : members) {
            Dataset dataset = member.feed.describe();
            var backup = new SimBackup(
                    new Oracle.Backup(member.current, member.oracle.writes().size(), false));
            long version = States.currentVersion(dataset).getNumber();
            if (commands.attempt("backup", backup.take(world, user, dataset, version, member.writes.session), false)
                            .isEmpty()
                    || !backup.hasMarksOf(dataset)) {
                return;
            }
            next.add(backup);
        }
        for (Member member : members) {
            member.backup = next.get(members.indexOf(member));
            member.countedInBackup = member.counted;
        }
    }

    private void restore() {
        if (members.getFirst().backup == null) {
            backUp();
            return;
        }
        List<Load> loads;
        boolean sealing;
        do {
            RestoreProcess command = new RestoreProcess();
            loads = command.run();
            sealing = command.sealing;
        } while (!sealing && world.oneIn(3) && done.add("next restore at once"));
        for (Member member : members) {
            world.scheduler.await(PATIENCE_MS, () -> {
                if (awaited) {
                    intrude(member);
                } else {
                    member.writes.write(calm);
                }
                world.scheduler.runFor(3_000);
                return member.feed.describe().hasRestore() ? Optional.of("the restore has no end") : Optional.empty();
            });
        }
        List<Load> served = loads.stream().filter(this::noteIfServed).toList();
        world.scheduler.check(
                served.isEmpty() || served.size() == members.size(), () -> "Only a part of the group was restored");
        done.add(served.isEmpty() ? "undone restore" : "restore");
        if (awaited && world.oneIn(4) && done.add("restore while the feeds are behind")) {
            restore();
        } else if (awaited && !members.getFirst().isEmpty) {
            members.forEach(this::resend);
        }
    }

    /** Tries a write, and a push or a patch. None of them has a key that the oracle knows, so an unknown outcome does no harm. */
    private void intrude(Member member) {
        var write = world.pick(simulation.traffic.clients())
                .tarn()
                .records(member.name)
                .writeAsync(List.of(RecordWrite.delete(Oracle.KEYS + 1)));
        if (await(write).failure() == null) {
            member.overtaken.add("a write");
        }
        if (cut(member).filter(cut -> begins(member, cut)).isPresent()) {
            member.overtaken.add("a push or a patch");
        }
    }

    private Optional<Cut> cut(Member member) {
        return commands.attempt("cut", Cut.take(user.tarn(), member.name, Duration.ZERO), false);
    }

    private boolean begins(Member member, Cut cut) {
        PushOptions options = world.oneIn(2) ? PushOptions.DEFAULT.asPatch() : PushOptions.DEFAULT;
        Optional<PushJob> job = commands.attempt(
                "intrusion", PushJob.begin(user.tarn(), member.name, AsOf.cut(cut), 0, options), false);
        job.ifPresent(begun ->
                commands.attempt("abort", begun.abort("It was only a try").thenApply(_ -> true), false));
        return job.isPresent();
    }

    private void resend(Member member) {
        boolean behind = member.isBehind;
        Optional<Cut> early = cut(member);
        if (behind) {
            intrude(member);
            world.scheduler.check(
                    member.overtaken.isEmpty(), () -> "Old messages will land on top of " + member.overtaken);
        }
        boolean resends = member.counted < member.messages.size();
        member.catchUp();
        member.feed.reportCaughtUp();
        member.isBehind = false;
        if (behind && resends && early.isPresent()) {
            world.scheduler.check(!begins(member, early.get()), () -> "Old messages count on top of a late push");
            done.add("resend");
            hasResent = true;
        }
    }

    private boolean noteIfServed(Load load) {
        Member member = load.member;
        Optional<Push> served = States.push(
                        member.feed.describe(), load.job.target().pushId())
                .filter(push -> push.getStage() == Push.Stage.ACTIVATED);
        served.ifPresent(push -> {
            member.current = member.current.after(load.data);
            member.judge.served(push.getVersion(), member.current);
            member.counted = member.countedInBackup;
            member.isBehind = true;
            sendAsOfOld(load);
            if (member.isEmpty) {
                member.isEmpty = false;
                member.reads.start();
            }
        });
        return served.isPresent();
    }

    /** As a sender that has missed the restore. A deleted dataset's senders can't reach the new one. */
    private void sendAsOfOld(Load load) {
        Member member = load.member;
        if (!member.isEmpty) {
            member.feed.sendIn(load.epochBefore, member.encoded(member.messages.size()), member.counted);
        }
    }

    /** One run of the command, in a process that dies after some of its tasks, or between two of its steps. */
    private final class RestoreProcess {
        final SimClient client = world.newClient("restore " + ++ranks, world.pick(World.REGIONS));
        final CompletableFuture<Void> death = new CompletableFuture<>();
        final List<Load> loads = new ArrayList<>();
        boolean sealing;

        List<Load> run() {
            if (world.oneIn(3)) {
                client.process().afterSteps(world.random.nextInt(1, 120), () -> die("at a task"));
            }
            List<Long> epochs = members.stream()
                    .map(member -> member.feed.feed().getEpoch())
                    .toList();
            List<RestoreJob.Part> parts = new ArrayList<>();
            for (Member member : members) {
                Dataset dataset = member.feed.describe();
                step(
                                "ids",
                                () -> client.admin()
                                        .describe(member.name)
                                        .thenCompose(_ -> member.backup.carryIds(client, dataset)))
                        .ifPresent(_ -> parts.add(member.backup.part(dataset, true)));
            }
            if (parts.size() == members.size()) {
                RestoreJob restore = new RestoreJob(client.tarn(), parts);
                boolean served = step("hold", () -> restore.hold(true))
                        .flatMap(_ -> step(
                                "cut",
                                () -> StreamMarks.all(
                                        parts.stream().map(restore::begin).toList())))
                        .filter(jobs -> load(jobs, epochs))
                        .flatMap(_ -> step("serve", restore::serve))
                        .isPresent();
                if (!served) {
                    step("abort of a restore", restore::abort);
                }
            }
            client.process().kill();
            return loads;
        }

        private boolean load(List<PushJob> jobs, List<Long> epochs) {
            for (Member member : members) {
                int index = members.indexOf(member);
                var data =
                        new Oracle.Push("restore " + ranks, false, "", member.now(), Map.of(), member.backup.meaning);
                loads.add(new Load(member, jobs.get(index), data, epochs.get(index)));
            }
            for (Load load : loads) {
                Member member = load.member;
                if (awaited) {
                    member.overtaken.clear();
                    intrude(member);
                } else {
                    writeSome(member);
                }
                member.addMessage();
                sendAsOfOld(load);
                if (!awaited && world.oneIn(2)) {
                    patch(member);
                }
            }
            return !world.oneIn(6) && loads.stream().allMatch(this::upload);
        }

        private boolean upload(Load load) {
            return step("upload", () -> load.member.backup.writeTo(load.job))
                    .flatMap(task -> step("seal", () -> {
                        sealing = true;
                        return load.job
                                .seal(List.of(task), PushJob.Option.UNCHECKED)
                                .thenApply(_ -> true);
                    }))
                    .isPresent();
        }

        private <T> Optional<T> step(String what, Supplier<CompletableFuture<T>> action) {
            if (world.oneIn(16)) {
                die("before its " + what);
            }
            if (death.isDone()) {
                return Optional.empty();
            }
            CompletableFuture<T> step = action.get();
            await(CompletableFuture.anyOf(death, step.handle((_, _) -> true)));
            return death.isDone() ? Optional.empty() : commands.attempt(what, step, calm);
        }

        private void die(String when) {
            if (death.complete(null)) {
                client.process().kill();
                done.add("kill " + when);
            }
        }
    }

    private boolean readOwnWrites(Member member) {
        return await(member.reads.read(
                "the writer",
                world.pick(simulation.traffic.clients()),
                member.writes.session,
                member.oracle.writes().size()));
    }

    private <T> T await(CompletableFuture<T> step) {
        return world.scheduler.await(PATIENCE_MS, "A step of the user", step);
    }
}
