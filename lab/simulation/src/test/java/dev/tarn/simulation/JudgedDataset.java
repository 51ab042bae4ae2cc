package dev.tarn.simulation;

import com.google.common.collect.Maps;
import dev.tarn.client.Cut;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.push.AsOf;
import dev.tarn.push.PushJob;
import dev.tarn.push.PushOptions;
import dev.tarn.push.RestoreJob;
import dev.tarn.push.TaskResult;
import dev.tarn.records.DatasetCodec;
import dev.tarn.simulation.Oracle.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One dataset of the {@link LifecycleUser}, with the models that say what it must read as, keep and show. */
final class JudgedDataset {
    /** @param pinned whether no checkpoint may pass it */
    record Moment(AsOf asOf, Oracle.Cut cut, boolean pinned) {}

    /** @param column the one that it adds, or null */
    record Written(PushJob job, Oracle.Push data, String column) {}

    final String name;
    final Oracle oracle;
    final Judge judge;
    final UserWrites writes;
    final UserReads reads;
    final WayBack wayBack;
    final UserColumns columns = new UserColumns();
    final DatasetSpec spec;
    /** Cuts and times that jobs have taken. */
    final List<Moment> moments = new ArrayList<>();

    SimBackup backup;
    /** With these, each push has a run's id. */
    Optional<UserGuards> guards = Optional.empty();

    private final World world;
    final SimClient client;
    private final UserCommands commands;
    private final ListedVersions listed;
    private int ranks;
    private int rankOfFullPush;
    private int rankOfAnyPush;
    /** By the name of a full push: {@link UserColumns#changes} once it was served. */
    private final Map<String, Integer> schemas = new HashMap<>();

    JudgedDataset(Simulation simulation, SimClient client, UserCommands commands, DatasetSpec spec) {
        world = simulation.world;
        this.client = client;
        this.commands = commands;
        this.spec = spec;
        name = spec.getName();
        oracle = new Oracle(!spec.getOrderBy().isEmpty(), spec.getTtlMs() > 0);
        judge = new Judge(oracle);
        writes = new UserWrites(simulation, name, oracle, judge);
        writes.timed = world.oneIn(2);
        reads = new UserReads(simulation, name, judge, writes);
        wayBack = new WayBack(spec.getKeep(), spec.getRetireMs());
        listed = new ListedVersions(world, name);
    }

    Version current() {
        return wayBack.current().rows;
    }

    long number() {
        return wayBack.current().number;
    }

    boolean hasCheckpoints() {
        return spec.getCheckpointMs() > 0;
    }

    /** An earlier version without a push has no as-of time, so it is past any checkpoint age. */
    boolean mayHaveCheckpoint(WayBack.Served version) {
        return hasCheckpoints() || (version.rows.equals(Version.EMPTY) && version.number != number() && keeps(version));
    }

    Dataset describe() {
        return States.requireDataset(world.truth.state(), name, 0);
    }

    boolean keeps(WayBack.Served version) {
        return listed.now().contains(version.number);
    }

    void checkKept() {
        for (WayBack.Served version : wayBack.promised(world.scheduler.nowMs())) {
            if (!keeps(version)) {
                throw new AssertionError(name + " keeps " + listed.now() + ", and has given up " + version);
            }
        }
    }

    void takeCut() {
        commands.attempt("cut", Cut.take(client.tarn(), name), true)
                .ifPresent(cut -> moments.add(new Moment(AsOf.cut(cut), nextCut(), true)));
    }

    /** No write comes near that time, so the cut is known. */
    void takeTime() {
        world.scheduler.runFor(1_500);
        long timeMs = World.EPOCH_MS + world.scheduler.nowMs();
        var cut = new Oracle.Cut(oracle.writes().size(), ++ranks, timeMs);
        moments.add(new Moment(AsOf.time(Instant.ofEpochMilli(timeMs)), cut, !hasCheckpoints()));
        world.scheduler.runFor(1_500);
    }

    Optional<Written> writePatch(boolean calm) {
        var rows = commands.someRows(true, writes);
        guards.ifPresent(tried -> tried.widen(rows));
        return write(true, current().label(), rows, calm && world.oneIn(8), calm);
    }

    Optional<Written> writePush(String label, boolean calm) {
        return write(false, label, commands.someRows(false, writes), calm && world.oneIn(3), calm);
    }

    boolean mayRepeat() {
        return !current().pushes().getFirst().rows().isEmpty();
    }

    Optional<Written> writeRepeat(boolean calm) {
        return write(false, current().label(), current().pushes().getFirst().rows(), false, calm);
    }

    /** A member without a backup can still be held by its group's restore. */
    RestoreJob.Part part() {
        return (backup == null ? new SimBackup(null) : backup).part(describe(), false);
    }

    /** As a part of that restore, or as a push if there is none. */
    Optional<Written> writeBackup(RestoreJob restore) {
        boolean pushed = restore == null;
        Oracle.Backup saved = backup.meaning;
        var meaning = new Oracle.Backup(saved.of(), saved.writes(), pushed, saved.file());
        var data = new Oracle.Push(
                "restore " + ++commands.rowsPushed, false, saved.of().label(), nextCut(), Map.of(), meaning);
        return (pushed
                        ? commands.freshCut(client, name).flatMap(cut -> begin(data, backup.pushing(cut), true))
                        : commands.attempt("begin", restore.begin(part()), true))
                .flatMap(job -> seal(new Written(job, data, null), backup.writeTo(job), true));
    }

    /** Rows that are stored under another schema aren't known for the same. */
    boolean isRepeatedBy(Oracle.Push data) {
        Oracle.Push served = current().pushes().getFirst();
        return current().after(data).hasFullPushOf(current())
                && (data.restores() != null || schemas.get(served.name()) == columns.changes());
    }

    List<Long> listed() {
        return listed.now();
    }

    List<Long> listedBefore(long number) {
        return listed.before(number);
    }

    /** Even a trial aborts the pushes of older data. */
    void noteTried(Written push) {
        rankOfAnyPush = Math.max(rankOfAnyPush, push.data.cut().rank());
        rankOfFullPush = push.data.patch() ? rankOfFullPush : push.data.cut().rank();
    }

    void noteServed(Written push) {
        noteTried(push);
        Optional.ofNullable(push.column).ifPresent(columns::served);
        guards.ifPresent(tried -> tried.noteServed(push.data));
        schemas.put(push.data.name(), columns.changes());
    }

    void noteFailed(Written push) {
        Optional.ofNullable(push.column).ifPresent(columns::failed);
    }

    private Oracle.Cut nextCut() {
        return new Oracle.Cut(oracle.writes().size(), ++ranks);
    }

    private Optional<Written> write(
            boolean patch, String label, Map<Integer, Map<String, Object>> rows, boolean widens, boolean calm) {
        List<Moment> recent = moments.stream()
                .filter(moment -> moment.cut.rank() > (patch ? rankOfAnyPush : rankOfFullPush))
                .toList();
        Optional<Moment> drawn = recent.isEmpty() || world.oneIn(4)
                ? commands.freshCut(client, name).map(cut -> new Moment(cut, nextCut(), true))
                : Optional.of(world.pick(recent));
        if (drawn.isEmpty()) {
            return Optional.empty();
        }
        Moment moment = drawn.get();
        String column = widens ? columns.newName() : null;
        var data = new Oracle.Push(
                (patch ? "patch " : "push ") + ++commands.rowsPushed,
                patch,
                label,
                moment.cut,
                widens ? with(column, rows) : rows);
        return begin(data, moment.asOf, calm && moment.pinned).flatMap(job -> {
            Dataset dataset = widens ? addColumn(job, column) : job.dataset();
            return seal(
                    new Written(job, data, column), commands.write(job, DatasetCodec.of(dataset), data, oracle), calm);
        });
    }

    private static Map<Integer, Map<String, Object>> with(String column, Map<Integer, Map<String, Object>> rows) {
        Map<Integer, Map<String, Object>> wider = new TreeMap<>(Maps.transformValues(rows, TreeMap::new));
        wider.values().stream().filter(row -> row.size() > 1).forEach(row -> row.put(column, row.get("required")));
        return wider;
    }

    /** Returns the dataset as it is once the push is served. */
    private Dataset addColumn(PushJob job, String column) {
        String schema = DatasetCodec.of(job.dataset()).schemas().evolve(columns.inputWith(column, job.dataset()));
        Command add = Command.newBuilder()
                .setDataset(name)
                .setAddSchema(schema)
                .setSchemaOfPush(job.target().pushId())
                .build();
        commands.attempt("new column", client.admin().submit(add), true);
        return PushSchemas.preview(describe(), job.target().pushId());
    }

    private Optional<PushJob> begin(Oracle.Push data, AsOf asOf, boolean valid) {
        PushOptions options = (data.patch() ? PushOptions.DEFAULT.asPatch() : PushOptions.DEFAULT)
                .withLabel(data.label())
                .withRun(guards.isPresent() && data.restores() == null ? data.name() : "");
        return commands.attempt("begin", PushJob.begin(client.tarn(), name, asOf, 0, options), valid);
    }

    private Optional<Written> seal(Written push, CompletableFuture<TaskResult> rows, boolean valid) {
        var held =
                rows.thenCompose(task -> push.job.seal(List.of(task), PushJob.Option.UNCHECKED, PushJob.Option.HOLD));
        return commands.attempt("seal", held.thenApply(_ -> push), valid);
    }
}
