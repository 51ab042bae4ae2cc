package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.client.Admin;
import dev.tarn.client.GroupAdmin;
import dev.tarn.protocol.control.States;
import dev.tarn.push.PushResult;
import dev.tarn.push.RestoreJob;
import dev.tarn.simulation.JudgedDataset.Written;
import dev.tarn.simulation.Oracle.Version;
import dev.tarn.simulation.WayBack.Served;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/** The {@link LifecycleUser}'s commands that make a version. Each goes to one dataset, or to both while they are a group. */
final class UserRollouts {
    private static final Duration WAIT = Duration.ofSeconds(60);

    boolean calm = true;
    /** A command's outcome was unknown, so the user can't tell any more which version another would replace. */
    boolean inDoubt;

    private final Simulation simulation;
    private final World world;
    private final Admin admin;
    private final GroupAdmin group;
    private final UserCommands commands;
    private final List<JudgedDataset> datasets;
    private boolean grouped;
    private long groupCreatedAs;

    UserRollouts(Simulation simulation, SimClient client, UserCommands commands, List<JudgedDataset> datasets) {
        this.simulation = simulation;
        this.commands = commands;
        this.datasets = datasets;
        world = simulation.world;
        admin = client.admin();
        group = admin.group("judged");
    }

    List<Runnable> choices(JudgedDataset one) {
        Runnable push = () -> rollOut(one);
        Runnable patch = () -> patch(one);
        Runnable repeat = () -> repeat(one);
        Runnable restore = () -> restore(one);
        Runnable back = () -> rollBack(one, null, false);
        return inDoubt
                ? List.of()
                : List.of(
                        push,
                        push,
                        push,
                        patch,
                        patch,
                        patch,
                        patch,
                        repeat,
                        repeat,
                        restore,
                        restore,
                        back,
                        back,
                        () -> rollBack(one, null, true),
                        () -> rollBackByName(one),
                        this::createOrDeleteGroup,
                        () -> interruptGroup(one));
    }

    /** Those that change version together with this one. */
    List<JudgedDataset> party(JudgedDataset one) {
        return grouped ? datasets : List.of(one);
    }

    void rollOut(JudgedDataset one) {
        String label = world.oneIn(2) ? one.current().label() : one.writes.someLabel();
        boolean alone = label.equals(one.current().label()) && world.oneIn(2);
        serve(one, write(alone ? List.of(one) : party(one), each -> each.writePush(label, calm)));
    }

    void patch(JudgedDataset one) {
        if (one.current().equals(Version.EMPTY)) {
            rollOut(one);
        } else {
            serve(one, write(List.of(one), each -> each.writePatch(calm)));
        }
    }

    /** For a command that changes no rows. */
    void renumber(String what, JudgedDataset one, CompletableFuture<Long> command) {
        change(what, one, command, JudgedDataset::current, calm)
                .ifPresent(number -> party(one).forEach(each -> each.wayBack.rollBack(number, each.wayBack.current())));
    }

    private void repeat(JudgedDataset one) {
        List<JudgedDataset> repeated = world.oneIn(2) ? List.of(one) : party(one);
        if (repeated.stream().allMatch(JudgedDataset::mayRepeat)) {
            serve(one, write(repeated, each -> each.writeRepeat(calm)));
        }
    }

    void restore(JudgedDataset one) {
        boolean pushed = world.oneIn(3);
        if (calm
                && party(one).stream().allMatch(each -> each.backup != null)
                && haveOneLabel(party(one), each -> each.backup.meaning.of())) {
            RestoreJob restore = pushed ? null : beginRestore(one);
            serve(one, write(party(one), each -> each.writeBackup(restore)));
        }
    }

    private RestoreJob beginRestore(JudgedDataset one) {
        RestoreJob restore = new RestoreJob(one.client.tarn(), Lists.transform(party(one), JudgedDataset::part));
        commands.attempt("begin", restore.hold(true), true);
        return restore;
    }

    private void createOrDeleteGroup() {
        if (calm && grouped) {
            grouped = world.oneIn(2)
                    || commands.attempt("end of a group", group.delete().thenApply(_ -> true), true)
                            .isEmpty();
        } else if (calm && haveOneLabel(datasets, JudgedDataset::current)) {
            grouped = true;
            renumber("group", datasets.getFirst(), group.create(Lists.transform(datasets, each -> each.name)));
            groupCreatedAs = datasets.getFirst().number();
        }
    }

    private static boolean haveOneLabel(List<JudgedDataset> party, Function<JudgedDataset, Version> version) {
        return party.stream().map(version).map(Version::label).distinct().count() == 1;
    }

    /** Empty unless all are sealed. */
    private Map<JudgedDataset, Written> write(
            List<JudgedDataset> pushed, Function<JudgedDataset, Optional<Written>> push) {
        Map<JudgedDataset, Written> written = new LinkedHashMap<>();
        pushed.forEach(each -> push.apply(each).ifPresent(rows -> written.put(each, rows)));
        if (written.size() < pushed.size()) {
            abort(written);
            return Map.of();
        }
        return written;
    }

    private void abort(Map<JudgedDataset, Written> pushes) {
        pushes.values()
                .forEach(push -> commands.attempt(
                        "abort", push.job().abort("It was given up").thenApply(_ -> true), calm));
        pushes.forEach(JudgedDataset::noteFailed);
    }

    private void serve(JudgedDataset one, Map<JudgedDataset, Written> pushes) {
        if (pushes.isEmpty()) {
            return;
        }
        List<Long> ids = ids(pushes);
        Written first = pushes.values().iterator().next();
        if (calm && world.oneIn(3)) {
            String region = world.pick(World.REGIONS);
            var tried =
                    grouped ? group.activate(ids, region, WAIT) : admin.tryPush(one.name, ids.getFirst(), region, WAIT);
            long number = change("canary", one, tried, after(pushes), true).orElseThrow();
            pushes.forEach(JudgedDataset::noteTried);
            if (!one.oracle.writes().isEmpty()) {
                one.writes.write(true);
            }
            if (world.oneIn(2)) {
                renumber(
                        "abort of a canary",
                        one,
                        grouped
                                ? group.abortTrial()
                                : first.job().abort("It was bad").thenApply(_ -> number + 1));
                pushes.forEach(JudgedDataset::noteFailed);
                return;
            }
        }
        var served = grouped
                ? group.activate(ids, WAIT)
                : admin.releasePush(one.name, ids.getFirst())
                        .thenCompose(_ -> first.job().awaitDone())
                        .thenApply(PushResult::version);
        activate(one, pushes, served);
    }

    private void activate(JudgedDataset one, Map<JudgedDataset, Written> pushes, CompletableFuture<Long> command) {
        Oracle.Push data = pushes.values().iterator().next().data();
        Map<JudgedDataset, Version> next = Maps.toMap(party(one), after(pushes)::apply);
        boolean repeats = !data.patch()
                && pushes.keySet().stream()
                        .allMatch(each -> each.isRepeatedBy(pushes.get(each).data()));
        boolean outlived =
                pushes.keySet().stream().anyMatch(each -> each.current().outlives(next.get(each)));
        String what =
                (repeats ? "repeated " : "") + (data.patch() ? "patch" : data.restores() == null ? "push" : "restore");
        change(what, one, command, next::get, calm).ifPresent(number -> {
            pushes.forEach(JudgedDataset::noteServed);
            next.forEach((each, version) -> {
                if (data.patch()) {
                    each.wayBack.patch(number, version);
                } else if (repeats) {
                    each.wayBack.repeat(number, version, outlived, each.listedBefore(number));
                } else {
                    each.wayBack.push(number, version);
                }
            });
        });
    }

    private void interruptGroup(JudgedDataset one) {
        if (!grouped) {
            createOrDeleteGroup();
        } else if (calm && one.backup != null && world.oneIn(2)) {
            rollOutBesideStoppedRestore(one);
        } else if (calm && isKept(targets(one, null, false))) {
            rollBackWhileLoading(one);
        }
    }

    private void rollOutBesideStoppedRestore(JudgedDataset restored) {
        RestoreJob restore = beginRestore(restored);
        Map<JudgedDataset, Written> left = write(List.of(restored), each -> each.writeBackup(restore));
        JudgedDataset other = datasets.get(1 - datasets.indexOf(restored));
        Map<JudgedDataset, Written> pushes =
                write(List.of(other), each -> each.writePush(each.current().label(), true));
        if (!pushes.isEmpty()) {
            activate(other, pushes, group.activate(null, null, null, WAIT));
        }
        abort(left);
        commands.attempt("abort", restore.abort(), true);
    }

    /** A paused region mostly keeps the push from being served before the rollback. */
    private void rollBackWhileLoading(JudgedDataset one) {
        world.servers(World.REGIONS.getLast()).forEach(server -> simulation.faults.pause(server, 2_000));
        Map<JudgedDataset, Written> pushes =
                write(List.of(one), each -> each.writePush(each.current().label(), true));
        if (pushes.isEmpty()) {
            return;
        }
        var activation = group.activate(ids(pushes), WAIT);
        long id = ids(pushes).getFirst();
        while (!activation.isDone()
                && States.push(one.describe(), id).orElseThrow().getHeld()) {
            world.scheduler.runFor(1);
        }
        var targets = targets(one, null, false);
        boolean kept = isKept(targets);
        var rollback = group.rollBack(null, one.number());
        if (commands.attempt("rollback during a load", rollback, false).isEmpty()) {
            activate(one, pushes, activation);
            return;
        }
        judgeRollback(one, rollback, targets, kept, false);
        assertThat(commands.attempt("activation", activation, false))
                .as("the version of a push that loaded during a rollback")
                .isEmpty();
        abort(pushes);
    }

    private void rollBackByName(JudgedDataset one) {
        if (!one.wayBack.recent().isEmpty()) {
            rollBack(one, world.pick(one.wayBack.recent()).number, world.oneIn(4));
        }
    }

    private Map<JudgedDataset, Optional<Served>> targets(JudgedDataset one, Long to, boolean keepPatches) {
        return Maps.toMap(
                party(one),
                each -> to != null
                        ? each.wayBack.numbered(to)
                        : keepPatches ? each.wayBack.previousPush() : each.wayBack.previous());
    }

    private boolean isKept(Map<JudgedDataset, Optional<Served>> targets) {
        return targets.entrySet().stream()
                .allMatch(each -> each.getValue()
                        .filter(target -> each.getKey().keeps(target) && (!grouped || target.number >= groupCreatedAs))
                        .isPresent());
    }

    private void rollBack(JudgedDataset one, Long to, boolean keepPatches) {
        Map<JudgedDataset, Optional<Served>> targets = targets(one, to, keepPatches);
        world.scheduler.note(() -> "user: rolls %s back (--to %s, --keep-patches %s), and expects %s"
                .formatted(one.name, to, keepPatches, targets.values()));
        boolean kept = isKept(targets);
        Supplier<CompletableFuture<Long>> send = () -> grouped
                ? group.rollBack(to, null, keepPatches)
                : admin.versions(one.name, WAIT).rollBack(to, keepPatches);
        var command = send.get();
        judgeRollback(one, command, targets, kept, keepPatches);
        // A target beneath further patches stays a version of its own, and may retire at any time.
        if (to != null && calm && !keepPatches && command.state() == Future.State.SUCCESS) {
            assertThat(commands.attempt("repeated rollback", send.get(), true))
                    .as("the version of a rollback that is run again")
                    .contains(command.resultNow());
        }
    }

    /** It must succeed if the manual's target was kept, and be refused if not. */
    private void judgeRollback(
            JudgedDataset one,
            CompletableFuture<Long> command,
            Map<JudgedDataset, Optional<Served>> targets,
            boolean kept,
            boolean keepPatches) {
        if (!kept) {
            assertThat(change("rollback", one, command, JudgedDataset::current, false))
                    .as("the version of a rollback that has no target")
                    .isEmpty();
            return;
        }
        Map<JudgedDataset, Served> reached = Maps.transformValues(targets, Optional::orElseThrow);
        Map<JudgedDataset, Version> next = Maps.toMap(
                party(one),
                each -> keepPatches ? reached.get(each).rows.withPatchesOf(each.current()) : reached.get(each).rows);
        boolean beneath = party(one).stream().anyMatch(each -> !next.get(each).equals(reached.get(each).rows));
        boolean changesNothing =
                party(one).stream().allMatch(each -> next.get(each).equals(each.current()));
        long before = one.number();
        Optional<Long> number =
                change(beneath ? "rollback beneath patches" : "rollback", one, command, next::get, false);
        if (number.equals(Optional.of(before))) {
            assertThat(changesNothing)
                    .as("whether a rollback that made no version names the served rows")
                    .isTrue();
            commands.count("rollback that would change nothing");
        } else if (number.isPresent()) {
            reached.forEach((each, target) -> {
                each.wayBack.endAtRetiredPush(each.listedBefore(number.get()));
                if (beneath) {
                    each.wayBack.rollBackBeneath(number.get(), target, next.get(each));
                } else {
                    each.wayBack.rollBack(number.get(), target);
                }
            });
        } else if (calm
                && isKept(targets)
                && party(one).stream().allMatch(each -> !keepPatches || takesPatches(each, next.get(each)))) {
            throw new AssertionError("A rollback to " + reached.values() + " failed: "
                    + command.exceptionNow().getMessage());
        }
    }

    /** Whether no checkpoint can have passed the served patches, and they have the label and more recent data. */
    private static boolean takesPatches(JudgedDataset dataset, Version patched) {
        return (!dataset.hasCheckpoints() || dataset.current().pushes().size() == 1)
                && patched.pushes().stream().allMatch(push -> push.label().equals(patched.label()))
                && Comparators.isInOrder(
                        patched.pushes(),
                        Comparator.comparingInt(push -> push.cut().rank()));
    }

    private static Function<JudgedDataset, Version> after(Map<JudgedDataset, Written> pushes) {
        return each ->
                pushes.containsKey(each) ? each.current().after(pushes.get(each).data()) : each.current();
    }

    private static List<Long> ids(Map<JudgedDataset, Written> pushes) {
        return pushes.values().stream()
                .map(push -> push.job().target().pushId())
                .toList();
    }

    private Optional<Long> change(
            String what,
            JudgedDataset one,
            CompletableFuture<Long> command,
            Function<JudgedDataset, Version> next,
            boolean valid) {
        Optional<Long> number = commands.attempt(what, command, valid);
        for (JudgedDataset each : party(one)) {
            Version version = next.apply(each);
            if (number.isPresent()) {
                world.scheduler.note(() -> "user: version " + number.get() + " of " + each.name + " is " + version);
                each.judge.served(number.get(), version);
            } else if (!UserCommands.isRefusal(command)) {
                assertThat(calm)
                        .as("whether no fault explains: " + command.exceptionNow())
                        .isFalse();
                inDoubt = true;
                each.judge.mayServe(each.number() + 1, List.of(each.current(), version));
            }
        }
        return number;
    }
}
