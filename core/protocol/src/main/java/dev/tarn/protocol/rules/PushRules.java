package dev.tarn.protocol.rules;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Exported;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.KeySketch;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.control.UndatedPushes;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** The fold's rules for a push: WRITING, then SEALED, then ACTIVATED; or ABORTED from either of the first two. */
public final class PushRules {
    private static final int MOST_RUNNING = 16;
    private static final int MOST_ATTEMPTS = 1 << 18;
    private static final int FAILURE_CHARS = 4_096;

    private PushRules() {}

    static void begin(ClusterState.Builder state, Dataset.Builder dataset, long offset, BeginPush begin) {
        if (States.push(dataset, begin.getPushId()).isPresent()) {
            touch(dataset, offset, begin.getPushId());
            return;
        }
        DatasetRules.checkNewId(state, begin.getPushId());
        if (begin.getDeltasOf() != 0) {
            Restores.beginDeltas(state, dataset, offset, begin);
            return;
        }
        if (begin.getMergesCount() > 0) {
            Checkpoints.beginMerge(dataset, offset, begin);
            return;
        }
        if (!begin.getRun().isEmpty()) {
            JobRuns.begin(state, dataset, offset, begin.getRun());
        }
        FirstCanary.requireNone(dataset);
        checkRoom(state, dataset, "The push", begin.getExpectedBytes());
        if (States.upgraded(state)
                && dataset.getPushesList().stream().filter(States::running).count() >= MOST_RUNNING) {
            throw Rejections.conflict("Dataset " + dataset.getSpec().getName() + " has " + MOST_RUNNING
                    + " pushes that are running or held. Wait, or end some with `tarn abort`");
        }
        if (States.inFormat(state, 3) && begin.getTaken() && begin.getLossesAccepted() != dataset.getLossesAccepted()) {
            throw Rejections.conflict(
                    "The cut was taken before a loss of the dataset's log was accepted, or by a client"
                            + " of an earlier release, and could hide newer writes. Take a new one, and read the inputs again");
        }
        boolean undated = begin.getAsOfCase() == BeginPush.AsOfCase.ASOF_NOT_SET;
        if (undated && !begin.getOfRestore()) {
            UndatedPushes.requireNoPatches(dataset, begin.getPatch());
        }
        if (begin.getPatch()) {
            Patches.checkBegin(state, dataset, begin.getLabel());
        }
        String label = begin.getLabel().isEmpty() && States.inFormat(state, 4)
                ? begin.getExported().getLabel()
                : begin.getLabel();
        if (!label.isEmpty()) {
            States.requireFormat(state, 4, "A label");
            Limits.check(
                    "A label's size in bytes", ByteString.copyFromUtf8(label).size(), Limits.LABEL_BYTES);
        }
        boolean exported = States.inFormat(state, 3) && begin.hasExported();
        boolean restores = exported && !dataset.getStreamed() && !begin.hasNow() && !begin.hasTimeMs();
        Version before = begin.hasCheckpointOf() && States.inFormat(state, 4)
                ? States.version(dataset, begin.getCheckpointOf()).orElseThrow(PushRules::checkpointOutdated)
                : Patches.floor(dataset, States.newestVersion(dataset), begin.getPatch());
        // Logs of formats 1 to 3 hold commands, and those of their pushes may rest on a rewind.
        boolean rewinds = dataset.getSpec().hasRewindMs() && !States.inFormat(state, 4);
        if (begin.getPatch()) {
            requireAfterUndated(dataset, before, begin);
        }
        if (restores && !begin.getOfRestore() && begin.getExported().getAsOfMs() < before.getAsOfMs()) {
            UndatedPushes.requireNoWrites(dataset);
        }
        long asOfMs = restores
                ? Math.max(
                        begin.getExported().getAsOfMs(),
                        Patches.floor(dataset, before, true).getAsOfMs())
                : undated && !rewinds ? undatedMs(dataset, before) : asOfMs(dataset, before, begin);
        if (begin.getCutCount() != dataset.getSpec().getPartitions()) {
            throw Rejections.invalid("The push's cut doesn't cover the dataset's partitions");
        }
        // Data that is no older than the current version's reflects all that lies below that version's cut.
        List<Long> cut = VersionRules.highest(
                begin.hasCheckpointOf() ? Checkpoints.behindPatches(dataset, begin.getCutList()) : begin.getCutList(),
                before.getCutList());
        Push.Builder push =
                Push.newBuilder().setLabel(begin.getPatch() || begin.hasCheckpointOf() ? before.getLabel() : label);
        if (begin.hasCheckpointOf()) {
            checkCheckpoint(dataset, before, begin.getCheckpointOf());
            if (States.inFormat(state, 4)) {
                asOfMs = Math.max(before.getAsOfMs(), Checkpoints.behindPatches(dataset, asOfMs));
            }
            Pins.checkCheckpoint(state, dataset, cut);
            push.setCheckpointOf(begin.getCheckpointOf())
                    .setSnapshot(States.inFormat(state, 3))
                    .setWithoutDictionary(dataset.hasLedger())
                    .addAllCovers(Patches.coveredBy(dataset, before, cut, asOfMs));
        } else {
            if (begin.getRestoreId() == 0) {
                ResendRules.requireAfterResends(dataset, cut);
            }
            if (States.inFormat(state, 4) && !cut.equals(begin.getCutList())) {
                checkRaise(begin, before);
            }
            if (!begin.getPatch() || Checkpoints.passes(dataset, cut, asOfMs)) {
                abortCheckpoint(dataset, "A push began");
            }
            push.setPatch(begin.getPatch()).setOverStream(States.upgraded(state) && dataset.getStreamed());
        }
        if (States.inFormat(state, 5) && begin.getExported().getIdsOrigin() != 0) {
            dataset.setTakesIds(true);
        }
        if (States.upgraded(state)) {
            if (!begin.hasCheckpointOf() && (undated ? rewinds : begin.hasTimeMs() && !begin.getTaken())) {
                push.setEventsFromMs(begin.getResolvedAsOfMs());
            }
            describeStream(push, dataset, before, begin, cut);
        }
        if (begin.getRowCutsCount() > 0) {
            Restores.takeRowCuts(dataset, push, begin, cut);
        }
        if (States.inFormat(state, 4)) {
            Discards.begin(dataset, push, before, begin, cut);
        }
        if (exported) {
            // The as-of time says nothing of which events an export holds.
            push.clearEventsFromMs();
            if (begin.getExported().hasEventsFromMs()) {
                push.setEventsFromMs(begin.getExported().getEventsFromMs());
            }
            if (States.inFormat(state, 5) && begin.getExported().hasEventsNotedBeforeMs()) {
                push.setEventsNotedBeforeMs(begin.getExported().getEventsNotedBeforeMs());
            }
            if (begin.getExported().hasEventsUnknownBeforeMs()) {
                push.setEventsUnknownBeforeMs(begin.getExported().getEventsUnknownBeforeMs());
            }
            if (restores && begin.getExported().hasWrites()) {
                push.setRestoredWrites(begin.getExported().getWrites());
            }
        }
        if (States.inFormat(state, 5)) {
            push.setSchemasOver(PushSchemas.newestShown(dataset)).setByUnmeasuredClock(begin.getByUnmeasuredClock());
            Restores.noteOrigin(dataset, push, begin);
            if (undated && PushKind.of(push) == PushKind.FULL) {
                // An export that doesn't say may be of an undated push, which kept its predecessor's as-of time.
                Exported export = begin.getExported();
                boolean isKnown = export.hasBegunMs()
                        || (export.getAsOfMs() > 0 && (export.hasEventsFromMs() || push.getHoldsStreamedWrites()));
                push.setBegunMs(isKnown ? export.getBegunMs() : begin.getResolvedAsOfMs());
            }
            Origins.begin(dataset, push, before, begin, cut);
        }
        if (begin.getRestoreId() != 0) {
            RestoreRules.load(state, dataset, push, begin);
        }
        dataset.addPushes(push.setId(begin.getPushId())
                .setRun(begin.getRun())
                .setOmitsThrough(States.inFormat(state, 4) ? begin.getOmitsThrough() : 0)
                .setStage(Push.Stage.WRITING)
                .addAllCut(cut)
                .setAsOfMs(asOfMs)
                .setTouchedOffset(offset));
    }

    /** A controller has read what raising the cut to one version's would hide. Clients send a command again on UNAVAILABLE. */
    private static void checkRaise(BeginPush begin, Version before) {
        if (begin.hasCheckedVersion() && begin.getCheckedVersion() != before.getNumber()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Version " + before.getNumber() + " came while the push's cut was being checked; try again");
        }
    }

    /** What a replica needs to lay the stream over the push. A checkpoint takes it from the version that it is of. */
    private static void describeStream(
            Push.Builder push, Dataset.Builder dataset, Version before, BeginPush begin, List<Long> cut) {
        if (begin.hasCheckpointOf()) {
            Push source = States.push(dataset, before.getPushId()).orElse(Push.getDefaultInstance());
            push.setOver(source.hasOver() ? source.getOver() : source.getId());
            if (source.hasEventsFromMs()) {
                push.setEventsFromMs(source.getEventsFromMs());
            }
        }
        if (dataset.getTakesIds()) {
            // The controller may not have known of the ids yet.
            List<Long> from = begin.getKeepFromCount() == cut.size() ? begin.getKeepFromList() : dataset.getTrimList();
            for (int partition = 0; partition < cut.size(); partition++) {
                push.addKeepFrom(
                        Math.max(dataset.getTrim(partition), Math.min(from.get(partition), cut.get(partition))));
            }
        }
    }

    /** A checkpoint gives way, so that it can't undo a push or a rollback. */
    private static void checkCheckpoint(Dataset.Builder dataset, Version source, long version) {
        if (source.getNumber() != version || !Checkpoints.mayBegin(dataset)) {
            throw checkpointOutdated();
        }
    }

    private static TarnException checkpointOutdated() {
        return Rejections.conflict("Another version is served, or is on its way");
    }

    static void abortCheckpoint(Dataset.Builder dataset, String reason) {
        dataset.getPushesList().stream()
                .filter(push -> (push.hasCheckpointOf() || push.getMergesCount() > 0) && States.running(push))
                .findFirst()
                .ifPresent(push -> markAborted(
                        dataset,
                        push,
                        PushFailure.newBuilder().setMessage(reason).build()));
    }

    static void checkRoom(ClusterState.Builder state, Dataset.Builder dataset, String what, long bytes) {
        for (String region : States.healthyRegions(state)) {
            long servers = Servers.of(state).values().stream()
                    .filter(server -> server.getUp() && server.getRegion().equals(region))
                    .count();
            long copies = Math.max(1, Math.min(servers, States.replicas(dataset.getSpec())));
            long room = state.getRegionsOrThrow(region).getRoomBytes() / copies;
            if (room > 0 && bytes > room) {
                throw new TarnException(
                        ErrorCode.TOO_LARGE,
                        what + " needs about " + bytes + " bytes, but the servers of region " + region
                                + " have room for " + room + ". Add servers or free some disk space");
            }
        }
    }

    /** The data's age is unknown, so the push keeps the time of the version that it replaces. */
    private static long undatedMs(Dataset.Builder dataset, Version current) {
        UndatedPushes.requireNoWrites(dataset);
        // The cut was read before this record, and so before any write: it can't hide one.
        return Patches.floor(dataset, current, true).getAsOfMs();
    }

    /** A full push that gave no time may have data from up to its start. */
    private static void requireAfterUndated(Dataset.Builder dataset, Version current, BeginPush patch) {
        Stream.concat(
                        States.pushBeneath(dataset, current.getPushId()).stream(),
                        dataset.getPushesList().stream().filter(States::running))
                .filter(full -> full.getBegunMs() > 0)
                .filter(full -> isOlder(patch, full))
                .findFirst()
                .ifPresent(full -> {
                    throw Rejections.conflict(
                            "The patch is older than a full push that gave no time, and so counts as of"
                                    + " its start at " + Instant.ofEpochMilli(full.getBegunMs())
                                    + ". Nothing was pushed. Run the"
                                    + " patch's job again on newer data, or first repeat that push with --as-of its data's time."
                                    + " To lay these rows over it on purpose, give --as-of "
                                    + Instant.ofEpochMilli(full.getBegunMs()));
                });
    }

    /** A cut is compared without a clock. But a restored push's own cut is later than its rows, so there the time must agree. */
    private static boolean isOlder(BeginPush patch, Push undated) {
        boolean byTime = patch.getResolvedAsOfMs() < undated.getBegunMs();
        return patch.getTaken()
                ? !Patches.reaches(patch.getCutList(), undated.getCutList()) && (byTime || !undated.hasRestoredWrites())
                : byTime;
    }

    private static long asOfMs(Dataset.Builder dataset, Version current, BeginPush begin) {
        if (begin.hasNow()) {
            // Controllers' clocks differ, and "now" is never older than a version, or a push that began earlier.
            return dataset.getPushesList().stream()
                    .filter(States::running)
                    .mapToLong(Push::getAsOfMs)
                    .reduce(
                            Math.max(
                                    begin.getResolvedAsOfMs(),
                                    Patches.floor(dataset, current, true).getAsOfMs()),
                            Math::max);
        }
        if (begin.getResolvedAsOfMs() < current.getAsOfMs()) {
            // The controller has checked a cut, but a checkpoint or a push may have passed it since.
            if (begin.getTaken() && !begin.hasExported()) {
                throw Rejections.conflict("The cut was taken before version " + current.getNumber()
                        + ". Take a new one, and read the inputs again; only a rollback brings older data back");
            }
            throw Rejections.conflict(
                    "The push is as of " + Instant.ofEpochMilli(begin.getResolvedAsOfMs())
                            + ", which is before version " + current.getNumber() + " ("
                            + Instant.ofEpochMilli(current.getAsOfMs())
                            + "). Run the job again on newer data, since a later --as-of would hide the writes that this input lacks. Only a rollback brings older data back");
        }
        return begin.getResolvedAsOfMs();
    }

    static void touch(Dataset.Builder dataset, long offset, long pushId) {
        Push push = notAborted(dataset, pushId);
        if (push.getStage() == Push.Stage.WRITING) {
            replace(dataset, push.toBuilder().setTouchedOffset(offset));
        }
    }

    static void seal(ClusterState.Builder state, Dataset.Builder dataset, SealPush seal) {
        if (States.upgraded(state)) {
            Limits.check("The number of a push's tasks", seal.getManifest().getAttemptsCount(), MOST_ATTEMPTS);
        }
        Push push = notAborted(dataset, seal.getPushId());
        if (push.getStage() != Push.Stage.WRITING) {
            if (push.hasManifest()
                    && push.getSealId() == 0
                    && !push.getManifest().equals(seal.getManifest())) {
                throw Rejections.conflict("The push is already sealed with another manifest");
            }
            return;
        }
        if (seal.getManifest().getPartitionsCount() != Partitions.count(dataset)) {
            throw Rejections.invalid("The push's manifest doesn't cover the dataset's partitions");
        }
        if (PushKind.of(push) == PushKind.DELTAS) {
            Restores.sealDeltas(dataset, push, seal);
            return;
        }
        boolean positioned = push.hasCheckpointOf() || (States.inFormat(state, 3) && seal.getMinPositionCount() > 0);
        if (seal.getMinPositionCount() != (positioned ? push.getCutCount() : 0)) {
            throw Rejections.invalid("A checkpoint, and no other push, needs a position for each partition");
        }
        boolean restored = States.inFormat(state, 3) && seal.getRestored();
        if (restored && push.getPatch()) {
            throw Rejections.invalid("A backup can't be restored as a patch");
        }
        if (restored) {
            // What it has restored would lie over such writes, though it is older.
            States.requireNotStreamed(dataset);
        }
        Confirmed confirmed = Confirmed.of(seal);
        States.requireLabelKept(dataset, push, confirmed);
        KeyCounts.check(dataset, push, States.keys(seal.getManifest()), confirmed);
        // It has positions already if it carries erasures.
        List<Long> minPosition = !positioned
                ? push.getMinPositionList()
                : push.getMinPositionCount() == 0
                        ? seal.getMinPositionList()
                        : VersionRules.highest(seal.getMinPositionList(), push.getMinPositionList());
        Push.Builder sealed = push.toBuilder()
                .setStage(Push.Stage.SEALED)
                .addAllInherits(seal.getInheritsList())
                .putAllOmitsOf(seal.getOmitsOfMap())
                .setManifest(seal.getManifest())
                .setKeySketch(KeySketch.isOne(seal.getKeySketch()) ? seal.getKeySketch() : push.getKeySketch())
                .clearMinPosition()
                .addAllMinPosition(minPosition)
                .addAllRowsEnds(
                        push.hasCheckpointOf() && States.inFormat(state, 5) ? seal.getRowsEndsList() : List.of())
                .setAddedKeys(
                        push.hasOver() || push.getRestoredDeltas() != 0 || push.hasEventsNotedBeforeMs()
                                ? seal.getAddedKeys()
                                : 0)
                .setRestored(restored || push.getRestored())
                .setHeld(seal.getHold()
                        || (PushKind.of(push) == PushKind.FULL
                                && !dataset.getGroup().isEmpty()));
        replace(dataset, DeleteRules.sealed(state, dataset, sealed, seal));
    }

    public static void checkStreamedKeys(Dataset dataset, long keys, long streamed) {
        if (streamed >= KeyCounts.FEW_KEYS && 2 * keys < streamed) {
            throw Rejections.conflict(
                    "The push has " + keys + " keys, but " + dataset.getSpec().getName() + " has up to " + streamed
                            + " streamed ones, and it replaces all from before its as-of time. If that is intended, add "
                            + Check.KEY_COUNT.flagOrSparkOption(
                                    States.currentVersion(dataset).getNumber()));
        }
    }

    static void release(Dataset.Builder dataset, long pushId) {
        Push push = notAborted(dataset, pushId);
        if (push.getStage() == Push.Stage.WRITING) {
            throw Rejections.conflict("The push is still being written");
        }
        replace(dataset, push.toBuilder().setHeld(false).clearCanaryRegion());
    }

    static void abort(ClusterState.Builder state, Dataset.Builder dataset, long offset, AbortPush abort) {
        Takeovers.requireAbortable(state, require(dataset, abort.getPushId()));
        PushFailure.Builder failure = abort.getFailure().toBuilder();
        if (States.upgraded(state)) {
            failure.setMessage(failure.getMessage()
                    .codePoints()
                    .limit(FAILURE_CHARS)
                    .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                    .toString());
            if (failure.getDuplicateKey().size() > Limits.KEY_BYTES) {
                failure.clearDuplicateKey();
            }
        }
        abort(state, dataset, offset, abort.getPushId(), failure.build());
    }

    static void abort(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, long pushId, PushFailure failure) {
        Push push = require(dataset, pushId);
        if (push.getStage() == Push.Stage.ACTIVATED) {
            throw Rejections.conflict("The push is already version " + push.getVersion() + "; roll back to undo it");
        }
        if (CanaryRules.onTrial(dataset, pushId)) {
            CanaryRules.reject(state, dataset, offset);
            FirstCanary.abort(dataset, push);
        }
        if (States.running(push)) {
            markAborted(dataset, push, failure);
        }
    }

    private static void markAborted(Dataset.Builder dataset, Push push, PushFailure failure) {
        replace(dataset, push.toBuilder().setStage(Push.Stage.ABORTED).setFailure(failure));
        VersionRules.dropUnneeded(dataset);
    }

    static Push notAborted(Dataset.Builder dataset, long pushId) {
        Push push = require(dataset, pushId);
        if (push.getStage() == Push.Stage.ABORTED) {
            throw Rejections.conflict(
                    "The push was aborted: " + push.getFailure().getMessage());
        }
        return push;
    }

    public static void replace(Dataset.Builder dataset, Push.Builder push) {
        dataset.setPushes(Iterables.indexOf(dataset.getPushesList(), other -> other.getId() == push.getId()), push);
    }

    private static Push require(Dataset.Builder dataset, long pushId) {
        return States.push(dataset, pushId)
                .orElseThrow(() -> Rejections.notFound(
                        "Dataset " + dataset.getSpec().getName() + " has no push " + Long.toHexString(pushId)));
    }
}
