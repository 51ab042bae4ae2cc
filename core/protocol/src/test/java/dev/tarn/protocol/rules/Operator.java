package dev.tarn.protocol.rules;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.tarn.proto.AbortPush;
import dev.tarn.proto.Activate;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClaimRegion;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Found;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.ReleaseGroup;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Gives commands to the rules of a cluster with the datasets a and b, whose servers load at once. A push's rows are just a name. */
final class Operator {
    static final List<String> MEMBERS = List.of("a", "b");
    static final Nothing NOTHING = Nothing.getDefaultInstance();

    private final Map<Long, String> rowsByPush = new HashMap<>(Map.of(0L, "nothing"));
    private ClusterState state = ControlFold.EMPTY;
    private long lastId;

    Operator() {
        this(ControlFold.FORMAT, DatasetSpec.newBuilder().addKeyColumns("id"));
    }

    Operator(int format, DatasetSpec.Builder spec) {
        fold(ControlFold.record(ClaimRegion.newBuilder()
                .setRegion("east")
                .setTerm(1)
                .addClusterRegions("east")
                .build()));
        Found.Builder found = Found.newBuilder().setLogId(1).setKnownFormat(format);
        found.getMembersBuilder().addServingRegions("east");
        fold(ControlFold.record(found.build(), format));
        MEMBERS.forEach(name -> run(
                name,
                Command.newBuilder()
                        .setDatasetId(++lastId)
                        .setCreateDataset(CreateDataset.newBuilder().setSpec(spec.setPartitions(1)))));
    }

    void upgradeTo(int format) {
        fold(ControlRecord.newBuilder()
                .setFormat(format)
                .setRaiseFormat(NOTHING)
                .build());
    }

    /** The served full push and its patches, such as "monday+fix". */
    String served(String name) {
        return rows(name, States.currentVersion(dataset(name)));
    }

    String rows(String name, Version version) {
        long full = States.pushBeneath(dataset(name), version.getPushId())
                .map(Push::getId)
                .orElse(0L);
        return Stream.concat(Stream.of(full), version.getPatchesList().stream())
                .map(id -> requireNonNull(rowsByPush.get(id)))
                .collect(joining("+"));
    }

    Dataset dataset(String name) {
        return state.getDatasetsOrThrow(name);
    }

    /** For a state that only an earlier release's rules make. */
    void edit(String name, Consumer<Dataset.Builder> change) {
        Dataset.Builder dataset = dataset(name).toBuilder();
        change.accept(dataset);
        state = state.toBuilder().putDatasets(name, dataset.build()).build();
    }

    long version(String name) {
        return States.currentVersion(dataset(name)).getNumber();
    }

    PushState stateOf(String name, long push) {
        return PushState.of(States.push(dataset(name), push).orElseThrow());
    }

    void push(String name, String rows, long asOfMs) {
        serve(name, hold(name, rows, asOfMs, begin -> {}));
    }

    void patch(String name, String rows, long asOfMs) {
        serve(name, hold(name, rows, asOfMs, begin -> begin.setPatch(true)));
    }

    long hold(String name, String rows, long asOfMs, Consumer<BeginPush.Builder> more) {
        long id = begin(name, asOfMs, more);
        seal(name, id, rows, seal -> {});
        return id;
    }

    long begin(String name, long asOfMs, Consumer<BeginPush.Builder> more) {
        BeginPush.Builder begin = BeginPush.newBuilder()
                .setPushId(++lastId)
                .setTimeMs(asOfMs)
                .setResolvedAsOfMs(asOfMs)
                .addCut(asOfMs);
        more.accept(begin);
        run(name, Command.newBuilder().setBeginPush(begin));
        return begin.getPushId();
    }

    void seal(String name, long id, String rows, Consumer<SealPush.Builder> more) {
        rowsByPush.put(id, rows);
        SealPush.Builder seal = SealPush.newBuilder()
                .setPushId(id)
                .setHold(true)
                .setManifest(Manifest.newBuilder()
                        .setRowsChecksum(rows.hashCode())
                        .addPartitions(PartitionManifest.newBuilder().setKeys(10)));
        more.accept(seal);
        run(name, Command.newBuilder().setSealPush(seal));
    }

    /** Holds a backup with a second layer, as `tarn restore` does. */
    long holdBackup(String name, String rows, String deltas, long asOfMs) {
        long id = begin(name, asOfMs, begin -> begin.setOfRestore(true));
        seal(name, begin(name, asOfMs, begin -> begin.setDeltasOf(id)), deltas, seal -> {});
        seal(name, id, rows, seal -> {});
        return id;
    }

    void checkpoint(String name, long asOfMs) {
        long id = begin(name, asOfMs, begin -> begin.setCheckpointOf(version(name)));
        seal(name, id, "checkpoint", seal -> seal.addMinPosition(asOfMs).setHold(false));
        load(name, List.of(id));
    }

    void serve(String name, long id) {
        run(name, Command.newBuilder().setReleasePush(id));
        load(name, List.of(id));
    }

    /** The servers load the pushes, and the controller activates the first if it may. */
    void load(String name, List<Long> ids) {
        decide(Decision.newBuilder().setHeartbeat(RegionProgress.newBuilder().addAllReadyPushes(ids)));
        if (VersionRules.mayActivate(
                state, dataset(name), States.push(dataset(name), ids.get(0)).orElseThrow())) {
            decide(Decision.newBuilder()
                    .setActivate(Activate.newBuilder().setDataset(name).setPushId(ids.get(0))));
        }
    }

    /** Of the dataset, or of its group if it has one. */
    void rollBack(String name, Consumer<Command.Builder> more) {
        Command.Builder command = Command.newBuilder().setRollBackFrom(version(name));
        more.accept(command);
        if (dataset(name).getGroup().isEmpty()) {
            run(name, command);
        } else {
            inGroup(command);
        }
    }

    String rollBack(String name) {
        rollBack(name, command -> {});
        return served(name);
    }

    void createGroup() {
        inGroup(Command.newBuilder().setCreateGroup(NOTHING));
    }

    void deleteGroup() {
        inGroup(Command.newBuilder().setDeleteGroup(NOTHING));
    }

    /** Pushes both members, with the rows' name as their label. */
    List<Long> holdModel(String model, long asOfMs) {
        return MEMBERS.stream()
                .map(name -> hold(name, model, asOfMs, begin -> begin.setLabel(model)))
                .toList();
    }

    void rollOut(String model, long asOfMs) {
        List<Long> ids = holdModel(model, asOfMs);
        release(ids, "");
        load("a", ids);
    }

    void release(List<Long> ids, String canary) {
        inGroup(Command.newBuilder()
                .setReleaseGroup(ReleaseGroup.newBuilder().addAllPushIds(ids).setCanaryRegion(canary)));
    }

    static Command.Builder abort(long push) {
        return Command.newBuilder().setAbortPush(AbortPush.newBuilder().setPushId(push));
    }

    void inGroup(Command.Builder command) {
        run("group", command.addAllMembers(MEMBERS));
    }

    void run(String name, Command.Builder command) {
        fold(ControlFold.record(command.setDataset(name).build()));
    }

    private void decide(Decision.Builder decision) {
        fold(ControlFold.record(decision.setRegion("east").setTerm(1).build()));
    }

    void fold(ControlRecord request) {
        ControlRecord record =
                Ruling.isNeeded(state, request) ? new Ruling(state).add(request).record() : request;
        ControlFold.Outcome outcome = ControlFold.apply(state, state.getNextOffset(), record);
        state = outcome.state();
        if (outcome.rejection() != null) {
            throw outcome.rejection();
        }
    }
}
