package dev.tarn.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tarn.client.GroupAdmin;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Together;
import dev.tarn.client.Write;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Groups;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.PushResult;
import dev.tarn.push.TaskWriter;
import dev.tarn.verify.traffic.FreshCut;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every row holds its push's label, so an answer shows which model it is of. */
class GroupsTest {
    private static final List<String> MEMBERS = List.of("items", "members");
    private static final List<byte[]> KEYS =
            Stream.of("a", "b", "c", "d").map(key -> key.getBytes(UTF_8)).toList();
    private static final Duration WAIT = Duration.ofSeconds(40);

    @Test
    void noCallMixesTwoModelsThroughSwapsAndFaults() {
        Multiset<String> done = ConcurrentHashMultiset.create();
        long count = Math.max(6, Long.getLong("simulation.schedules", 2_000) / 100);
        Schedules.check(
                Long.getLong("simulation.seed", 1),
                count,
                _ -> Shape.of(3, 1),
                simulation -> new Run(simulation, done).run());
        System.out.println(count + " schedules passed, with " + done);
        assertThat(done).contains("answer", "second read", "activate", "canary", "abort", "rollback", "patch", "write");
    }

    @Test
    void aClientThatHasNotHeardOfAVersionReportsItsLabel() {
        Quiet.play(quiet -> {
            quiet.push(quiet.cut(), 1);
            SimClient deaf = quiet.world.newClient("deaf", "east");
            quiet.await(deaf.tarn().connected());
            quiet.world.network.deafToControlState.add(deaf.process().machine.name());
            PushJob job = quiet.await(
                    FreshCut.begin(quiet.client.tarn(), Rows.DATASET, PushOptions.DEFAULT.withLabel("m42")));
            quiet.await(job.commit(quiet.write(job, 2).tasks()));
            Session session = new Session();
            quiet.read(1, ReadOptions.in(session));

            var read = quiet.await(deaf.tarn().records(Rows.DATASET).getAllAsync(List.of(1), ReadOptions.in(session)));
            assertThat(States.version(deaf.admin().state().getDatasetsOrThrow(Rows.DATASET), 2))
                    .isEmpty();
            assertThat(read.version()).isEqualTo(2);
            assertThat(read.label()).isEqualTo("m42");
        });
    }

    private static final class Run {
        final Simulation simulation;
        final World world;
        final Multiset<String> done;
        final SimClient user;
        final GroupAdmin group;
        final List<String> wrong = new ArrayList<>();
        int models;
        boolean reading = true;

        Run(Simulation simulation, Multiset<String> done) {
            this.simulation = simulation;
            this.done = done;
            world = simulation.world;
            user = world.newClient("user", world.pick(World.REGIONS));
            group = user.admin().group("towers");
        }

        void run() {
            simulation.traffic.stop();
            for (String name : MEMBERS) {
                await(user.admin()
                        .createDataset(
                                DatasetSpec.newBuilder()
                                        .setName(name)
                                        .setPartitions(2)
                                        .setCheckpointMs(world.oneIn(2) ? 4_000 : 0)
                                        .build(),
                                null));
                await(push(name, PushOptions.DEFAULT.withLabel("m0"), "m0"));
            }
            await(push("items", PushOptions.DEFAULT.asPatch(), "m0"));
            assertThat(await(group.create(MEMBERS))).isEqualTo(3);
            for (String region : World.REGIONS) {
                SimClient reader = world.newClient("reader-of-" + region, region);
                await(reader.tarn().connected());
                read(reader, Maps.toMap(MEMBERS, _ -> new Session()), 0);
            }
            workFor(25_000);
            RandomSchedule.inBackground(simulation, 8_000);
            workFor(16_000);
            simulation.faults.heal();
            workFor(15_000);
            reading = false;
            assertThat(wrong).isEmpty();
        }

        void workFor(long ms) {
            for (long endMs = world.scheduler.nowMs() + ms; world.scheduler.nowMs() < endMs; ) {
                String served = States.currentVersion(user.admin().state().getDatasetsOrThrow("items"))
                        .getLabel();
                switch (world.random.nextInt(9)) {
                    case 0, 1 -> rollOut("m" + ++models, MEMBERS);
                    case 2 -> rollOut(served, List.of(world.pick(MEMBERS)));
                    case 3 -> attempt("rollback", group.rollBack(null, null));
                    case 4, 5 ->
                        attempt(
                                "patch",
                                push(
                                        world.pick(MEMBERS),
                                        PushOptions.DEFAULT.asPatch().withLabel(served),
                                        served));
                    case 6, 7 -> {
                        String label = "m" + (models + 1 - world.random.nextInt(3));
                        attempt(
                                "write",
                                user.tarn()
                                        .raw(world.pick(MEMBERS))
                                        .writeAsync(List.of(Write.put(world.pick(KEYS), label.getBytes(UTF_8))
                                                .withLabel(label))));
                    }
                    default -> world.scheduler.runFor(world.random.nextLong(6_000));
                }
                assertThat(Groups.members(user.admin().state(), "towers").stream()
                                .map(member -> List.of(
                                        States.currentVersion(member).getNumber(),
                                        member.getCanary().getNumber()))
                                .distinct())
                        .hasSize(1);
            }
        }

        void rollOut(String label, List<String> members) {
            members.forEach(name -> attempt("hold", push(name, PushOptions.DEFAULT.withLabel(label), label)));
            if (world.oneIn(2)) {
                attempt("canary", group.activate(label, world.pick(World.REGIONS), null, WAIT));
            }
            if (world.oneIn(3) && attempt("abort", group.abortTrial())) {
                return;
            }
            attempt("activate", group.activate(label, null, null, WAIT));
        }

        CompletableFuture<PushResult> push(String name, PushOptions options, String label) {
            return FreshCut.begin(user.tarn(), name, options).thenCompose(job -> {
                TaskWriter task = job.newTask(1 << 20);
                (options.patch() ? List.of(world.pick(KEYS)) : KEYS)
                        .forEach(key -> task.putAsync(key, label.getBytes(UTF_8)));
                return task.finish().thenCompose(written -> job.commit(List.of(written), PushJob.Option.UNCHECKED));
            });
        }

        void read(SimClient client, Map<String, Session> sessions, long floor) {
            Together call = client.tarn().together();
            List<ReadOptions> sent = new ArrayList<>();
            var reads = MEMBERS.stream()
                    .map(name -> call.add(name, ReadOptions.in(sessions.get(name)), options -> {
                        sent.add(options);
                        return client.tarn().raw(name).getAllAsync(KEYS, options);
                    }))
                    .toList();
            call.send().whenComplete((_, failure) -> {
                long version = failure == null
                        ? judge(reads.stream().map(CompletableFuture::resultNow).toList(), floor)
                        : floor;
                done.add(failure == null ? "answer" : "failed read");
                if (failure == null
                        && sent.stream()
                                .anyMatch(options -> sessions.values().stream()
                                        .noneMatch(real -> real.token()
                                                .equals(options.session().token())))) {
                    wrong.add("a read's options gave another token than its session's");
                }
                done.add("second read", sent.size() - MEMBERS.size());
                if (reading) {
                    world.scheduler.after(world.random.nextLong(40), () -> read(client, sessions, version));
                }
            });
        }

        long judge(List<ReadResult<byte[]>> results, long floor) {
            long version = results.getFirst().version();
            Set<String> labels = new HashSet<>();
            for (ReadResult<byte[]> result : results) {
                labels.add(result.label());
                result.values().forEach(value -> labels.add(value == null ? "absent" : new String(value, UTF_8)));
            }
            if (labels.size() != 1 || version < floor || results.getLast().version() != version) {
                wrong.add(labels + " in versions " + version + " and "
                        + results.getLast().version() + " after " + floor);
            }
            return version;
        }

        boolean attempt(String what, CompletableFuture<?> command) {
            boolean worked = await(command.handle((_, failure) -> failure == null));
            done.add(
                    worked
                            ? what
                            : "failed " + what + " "
                                    + world.scheduler
                                            .expected(command.exceptionNow())
                                            .code());
            return worked;
        }

        <T> T await(CompletableFuture<T> future) {
            return world.scheduler.await(RandomUser.PATIENCE_MS, "The user's command", future);
        }
    }
}
