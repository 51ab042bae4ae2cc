package dev.tarn.protocol.rules;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import dev.tarn.proto.Command;
import dev.tarn.proto.TryPush;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Draws an operator's commands, and predicts from the manual what dataset a serves and what each rollback reaches. */
class RollbackModelTest {
    @Test
    void eachRollbackReachesWhatTheManualSays() {
        Multiset<String> done = HashMultiset.create();
        for (long seed = 0; seed < Long.getLong("model.runs", 150); seed++) {
            Run run = new Run(seed);
            try {
                for (int step = 0; step < 30; step++) {
                    run.step();
                }
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("Seed " + seed + " failed after " + run.steps, e);
            }
            done.addAll(run.steps);
        }
        assertThat(done)
                .contains(
                        "repeat",
                        "group",
                        "checkpoint",
                        "loss",
                        "aborted canary",
                        "rollback",
                        "rollback beneath patches");
    }

    /**
     * What is served. A patch is named by its as-of time.
     *
     * @param push counts the full pushes with other rows, of any member of the group
     * @param group how many groups had been created when these rows were last served
     */
    private record Served(int push, String rows, long asOfMs, List<Long> patches, int group) {
        Served with(Stream<Long> newPatches) {
            return new Served(
                    push,
                    rows,
                    asOfMs,
                    Stream.concat(patches.stream(), newPatches).distinct().toList(),
                    group);
        }

        Served replacedBy(int nextPush, String nextRows, long nextAsOfMs) {
            return new Served(
                    nextPush,
                    nextRows,
                    nextAsOfMs,
                    patches.stream().filter(patch -> patch > nextAsOfMs).toList(),
                    group);
        }

        String text() {
            return rows + patches.stream().map(patch -> "+" + patch).collect(joining());
        }
    }

    private static final class Run {
        final Operator tarn = new Operator();
        final SplittableRandom random;
        final List<String> steps = new ArrayList<>();
        /** What plain rollbacks go through, with the served rows last. */
        final List<Served> wayBack = new ArrayList<>();

        long nowMs = 100;
        int pushes;
        int groups;
        boolean grouped;
        /** With --keep 2, until a rollback makes the rejected push the second one. */
        boolean keepsPreviousPush;

        Run(long seed) {
            random = new SplittableRandom(seed);
            tarn.push("a", "first", nowMs);
            tarn.push("b", "first", nowMs);
            wayBack.add(new Served(0, "first", nowMs, List.of(), 0));
        }

        Served served() {
            return Iterables.getLast(wayBack);
        }

        Optional<Served> previousPush() {
            return wayBack.stream()
                    .filter(earlier -> earlier.push < served().push)
                    .reduce((earlier, later) -> later);
        }

        void step() {
            nowMs += 10;
            switch (random.nextInt(12)) {
                case 0, 1 -> push();
                case 2, 3 -> repeat();
                case 4, 5, 6 -> patch();
                case 7 -> createOrDeleteGroup();
                case 8 -> rollBack(false);
                case 9 -> rollBack(true);
                default -> changeNoRows();
            }
            assertThat(tarn.served("a")).isEqualTo(served().text());
            if (keepsPreviousPush) {
                assertThat(tarn.dataset("a").getVersionsList())
                        .map(version -> tarn.rows("a", version))
                        .contains(previousPush().orElseThrow().text());
            }
        }

        /** Odd, and so that of no patch. */
        long someAsOfMs() {
            return random.nextLong(served().asOfMs, nowMs) | 1;
        }

        void push() {
            pushes++;
            keepsPreviousPush = true;
            if (grouped && random.nextInt(3) == 0) {
                steps.add("push of b");
                serve("b", "rows" + pushes, nowMs);
                wayBack.add(served().replacedBy(pushes, served().rows, served().asOfMs));
                return;
            }
            steps.add("push");
            wayBack.add(served().replacedBy(pushes, "rows" + pushes, someAsOfMs()));
            serve("a", served().rows, served().asOfMs);
        }

        void repeat() {
            steps.add("repeat");
            // With no earlier push to go to, a rollback would bring dropped patches back instead.
            Served again = served().replacedBy(
                            served().push, served().rows, keepsPreviousPush ? someAsOfMs() : served().asOfMs);
            wayBack.removeIf(earlier -> earlier.push == again.push);
            wayBack.add(again);
            serve("a", again.rows, again.asOfMs);
        }

        void patch() {
            boolean other = grouped && random.nextBoolean();
            steps.add(other ? "patch of b" : "patch");
            tarn.patch(other ? "b" : "a", Long.toString(nowMs), nowMs);
            wayBack.add(served().with(other ? Stream.of() : Stream.of(nowMs)));
        }

        void createOrDeleteGroup() {
            grouped = !grouped;
            steps.add(grouped ? "group" : "end of the group");
            if (!grouped) {
                tarn.deleteGroup();
                return;
            }
            tarn.createGroup();
            Served was = wayBack.remove(wayBack.size() - 1);
            wayBack.add(new Served(was.push, was.rows, was.asOfMs, was.patches, ++groups));
        }

        void rollBack(boolean keepPatches) {
            Served left = served();
            int index = keepPatches ? previousPush().map(wayBack::lastIndexOf).orElse(-1) : wayBack.size() - 2;
            boolean allowed = index >= 0 && (!grouped || wayBack.get(index).group == groups);
            try {
                tarn.rollBack("a", command -> command.setKeepsPatches(keepPatches));
            } catch (TarnException refusal) {
                assertThat(allowed && keepsPreviousPush && wayBack.get(index).push != left.push)
                        .as(refusal.getMessage())
                        .isFalse();
                return;
            }
            steps.add(keepPatches ? "rollback beneath patches" : "rollback");
            assertThat(allowed).as("whether the manual has a way back").isTrue();
            wayBack.subList(index + 1, wayBack.size()).clear();
            keepsPreviousPush &= served().push == left.push;
            // Patches of b make such a version too. Only its target then keeps its own number.
            if (keepPatches && States.currentVersion(tarn.dataset("a")).getFirstNumber() == tarn.version("a")) {
                wayBack.add(served());
            }
            if (keepPatches) {
                wayBack.set(wayBack.size() - 1, served().with(left.patches.stream()));
            }
        }

        void changeNoRows() {
            switch (random.nextInt(4)) {
                case 0 -> {
                    steps.add("checkpoint");
                    tarn.checkpoint("a", served().asOfMs);
                }
                case 1 -> {
                    steps.add("aborted canary");
                    long id = tarn.hold("a", "canary", nowMs, begin -> {});
                    tryOut("a", id);
                    if (grouped) {
                        tarn.inGroup(Operator.abort(id));
                    } else {
                        tarn.run("a", Operator.abort(id));
                    }
                }
                case 2 ->
                    KeptVersions.surplusTwin(tarn.dataset("a")).ifPresent(twin -> {
                        steps.add("a minute passes");
                        tarn.run("a", Command.newBuilder().setRetireRepeated(twin.getNumber()));
                    });
                default -> {
                    // The manual lets a loss retire a version that has a checkpoint.
                    if (!steps.contains("checkpoint")) {
                        steps.add("loss");
                        tarn.run("a", Command.newBuilder().setAcceptLoss(Operator.NOTHING));
                    }
                }
            }
        }

        void serve(String name, String rows, long asOfMs) {
            long id = tarn.hold(name, rows, asOfMs, begin -> {});
            if (random.nextInt(4) == 0) {
                tryOut(name, id);
            }
            if (grouped) {
                tarn.release(List.of(id), "");
                tarn.load(name, List.of(id));
            } else {
                tarn.serve(name, id);
            }
        }

        void tryOut(String name, long id) {
            if (grouped) {
                tarn.release(List.of(id), "east");
            } else {
                tarn.run(
                        name,
                        Command.newBuilder()
                                .setTryPush(TryPush.newBuilder().setPushId(id).setRegion("east")));
            }
            tarn.load(name, List.of(id));
        }
    }
}
