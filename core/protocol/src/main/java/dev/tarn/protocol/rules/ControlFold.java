package dev.tarn.protocol.rules;

import dev.tarn.proto.ClaimRegion;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Decision;
import dev.tarn.proto.Found;
import dev.tarn.proto.Nothing;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.AbortReasons;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.migrate.DurationKeys;
import dev.tarn.protocol.migrate.OldPushes;
import org.jspecify.annotations.Nullable;

/**
 * The control state as a pure function of the control log. Every node runs it, and all get the same result. Before format 4 the log
 * held commands, whose rules are run here. Since then a controller runs them, in a {@link Ruling}, and the log holds the results.
 */
public final class ControlFold {
    /** The newest format of control records. Only the record that starts a format, and later snapshots, bear it. */
    public static final int FORMAT = 7;

    /** Of all other records, and of the state, which an older release can route by though it can't fold it. */
    private static final int FIRST_FORMAT = 1;

    /** The state before the first record. */
    public static final ClusterState EMPTY =
            ClusterState.newBuilder().setFormat(FIRST_FORMAT).build();

    /** A record that changes nothing. */
    public static final ControlRecord NO_CHANGE =
            ControlRecord.newBuilder().setFormat(FIRST_FORMAT).build();

    /** Takes a cluster that has an identity to the newest format. */
    public static final ControlRecord RAISE_FORMAT = raiseTo(FORMAT);

    /**
     * What a record did.
     *
     * @param state stands after the record, even a rejected one
     * @param rejection why the record changed nothing else
     * @param notable whether those who follow the state should hear of it at once
     */
    public record Outcome(ClusterState state, @Nullable TarnException rejection, boolean notable) {}

    private ControlFold() {}

    /**
     * Folds in the record at an offset. One that is folded in already is skipped.
     *
     * @throws TarnException NEWER_FORMAT if its format is newer than this release's
     */
    public static Outcome apply(ClusterState state, long offset, ControlRecord record) {
        Formats.refuseNewer("The control state", record.getFormat(), FORMAT);
        if (offset < state.getNextOffset()) {
            return new Outcome(state, null, false);
        }
        ClusterState.Builder next = past(state, offset, record);
        try {
            switch (record.getChangeCase()) {
                case RESULT -> Results.apply(next, offset, record.getResult());
                case COMMAND -> command(next, offset, record.getCommand());
                case DECISION -> decision(next, offset, record.getDecision());
                case CLAIM_REGION -> RegionRules.claim(next, offset, record.getClaimRegion());
                case FOUND -> {
                    if (!States.upgraded(state)) {
                        MemberRules.found(next, offset, record.getFound());
                        DurationKeys.settle(next, record.getFound());
                        OldPushes.markRunningAsOfFirstFormat(next, record.getFound());
                        raise(next, record.getFormat());
                    }
                }
                case PADDING -> next.setRewound(state.getRewound() || record.getPadding() >= state.getResumedOffset());
                case RAISE_FORMAT -> raise(next, record.getFormat());
                case SNAPSHOT, SNAPSHOT_PART, CHANGE_NOT_SET -> {}
            }
        } catch (RuntimeException rejection) {
            // Even a fault in a rule is the same on every node, and must not stop all that comes after the record.
            return new Outcome(past(state, offset, record).build(), TarnException.from(rejection), record.hasCommand());
        }
        ClusterState after = record.hasCommand() ? DurationKeys.marked(next.build()) : next.build();
        return new Outcome(after, null, notable(state, after, record));
    }

    /** What even a rejected record changes. */
    private static ClusterState.Builder past(ClusterState state, long offset, ControlRecord record) {
        ClusterState.Builder next = state.toBuilder().setNextOffset(offset + 1);
        if (record.hasLogEpoch() && record.getLogEpoch() != state.getLogEpoch() && States.inFormat(state, 3)) {
            Lineage.addClaim(next.setLogEpoch(record.getLogEpoch()), offset, record.getLogEpoch());
        }
        return next;
    }

    public static ControlRecord record(Command command) {
        return NO_CHANGE.toBuilder().setCommand(command).build();
    }

    public static ControlRecord record(Decision decision) {
        return NO_CHANGE.toBuilder().setDecision(decision).build();
    }

    public static ControlRecord record(ClaimRegion claim) {
        return NO_CHANGE.toBuilder().setClaimRegion(claim).build();
    }

    public static ControlRecord record(Found found) {
        return record(found, FORMAT);
    }

    public static ControlRecord record(Found found, int format) {
        return ControlRecord.newBuilder().setFormat(format).setFound(found).build();
    }

    public static ControlRecord raiseTo(int format) {
        return ControlRecord.newBuilder()
                .setFormat(format)
                .setRaiseFormat(Nothing.getDefaultInstance())
                .build();
    }

    /** Fills an offset that the log has lost, before it goes on from this state. */
    public static ControlRecord padding(ClusterState lost) {
        return ControlRecord.newBuilder()
                .setFormat(resumingFormat(lost))
                .setPadding(lost.getResumedOffset())
                .build();
    }

    /** Format 3 brought resumptions. A higher one than the cluster's would stop its controllers of the last release. */
    public static int resumingFormat(ClusterState lost) {
        return Math.max(3, States.format(lost));
    }

    private static void raise(ClusterState.Builder state, int format) {
        if (States.upgraded(state) && format > States.format(state)) {
            if (format >= 4) {
                state.build()
                        .getDatasetsMap()
                        .forEach((name, dataset) -> state.putDatasets(
                                name,
                                dataset.toBuilder()
                                        .setTakesEventTimes(States.mayTakeEventTimes(state, dataset))
                                        .build()));
            }
            if (format >= 4 && !States.inFormat(state, 4) && state.getFoundedOffset() > 0) {
                OldPushes.markDoubtful(state);
                DurationKeys.markDoubtful(state);
            }
            if (format >= 5 && !States.inFormat(state, 5)) {
                AbortReasons.dropEarlier(state);
                Groups.dropWaysBackToNothing(state);
                ErasureRules.doubtEarlierWrites(state);
            }
            state.setRaisedFormat(format);
        }
    }

    /** Refuses a state that a newer release wrote. */
    public static void checkFormat(int format) {
        Formats.refuseNewer("The control state", format, FIRST_FORMAT);
    }

    static void command(ClusterState.Builder state, long offset, Command command) {
        if (States.upgraded(state) && !Preconditions.admit(state, offset, command)) {
            return;
        }
        if (command.getMembersCount() > 0) {
            Groups.command(state, offset, command);
            return;
        }
        Revisions.check(state, command);
        Preconditions.checkVersion(state, command);
        switch (command.getActionCase()) {
            case CREATE_DATASET -> DatasetRules.create(state, offset, command);
            case DELETE_DATASET -> DatasetRules.delete(state, offset, command);
            case DRAIN_REGION -> RegionRules.drainRegion(state, command.getDrainRegion());
            case DRAIN_SERVER -> RegionRules.drainServer(state, command.getDrainServer());
            case REMOVE_SERVER -> RegionRules.removeServer(state, command.getRemoveServer());
            case SET_MEMBERS -> MemberRules.change(state, command.getSetMembers());
            case ACTION_NOT_SET -> throw Rejections.invalid("The command has no action that this release knows");
            case CREATE_GROUP, DELETE_GROUP, RELEASE_GROUP ->
                throw Rejections.invalid("The command names no members of the group");
            default -> {
                States.requireDataset(state, command.getDataset(), command.getDatasetId());
                VersionRules.change(state, offset, command.getDataset(), dataset -> {
                    changeDataset(state, dataset, offset, command);
                    FeedRules.forgetOnlyWriters(dataset);
                });
                Groups.align(state, offset, command.getDataset());
            }
        }
    }

    private static void changeDataset(
            ClusterState.Builder state, Dataset.Builder dataset, long offset, Command command) {
        long released = command.hasTryPush() ? command.getTryPush().getPushId() : command.getReleasePush();
        if (command.hasRollBackFrom()
                || States.push(dataset, released)
                        .filter(push -> !push.getPatch() || push.getTogetherCount() > 0)
                        .isPresent()) {
            Groups.requireAlone(dataset, "Use `tarn activate GROUP` or `tarn rollback GROUP`");
        }
        switch (command.getActionCase()) {
            case ADD_SCHEMA -> {
                if (States.inFormat(state, 3)) {
                    PushSchemas.add(state, dataset, command);
                } else {
                    DatasetRules.addSchema(dataset, command.getAddSchema(), command.getSchemasChecked());
                }
            }
            case RENEW_REVISION -> Revisions.renew(state, dataset);
            case OPEN_STREAM -> PushSchemas.openStream(state, dataset);
            case TAKE_IDS -> {
                States.requireUpgraded(state, "A write with an id");
                PushSchemas.openStream(state, dataset.setTakesIds(true));
            }
            case CARRY_IDS -> {
                States.requireFormat(state, 5, "Loading a backup's ids");
                dataset.setTakesIds(true);
            }
            case TAKE_EVENT_TIMES -> {
                States.requireFormat(state, 4, "Recording that a dataset takes event times");
                PushSchemas.openStream(state, dataset.setTakesEventTimes(true));
            }
            case BEGIN_RESTORE -> {
                Groups.requireAlone(dataset, "Run `tarn restore GROUP` with a backup of each member");
                RestoreRules.begin(state, dataset, offset, command.getBeginRestore());
            }
            case ABORT_RESTORE -> RestoreRules.abort(state, dataset, offset, command.getAbortRestore());
            case ADVANCE_RESTORE -> RestoreRules.advance(state, dataset, offset, command.getAdvanceRestore());
            case END_RESENDS -> ResendRules.end(dataset, command.getEndResends());
            case PUT_FEED -> FeedRules.put(state, dataset, command);
            case NOTE_MARKS -> FeedRules.note(dataset, command.getNoteMarks());
            case SET_QUOTA -> DatasetRules.setQuota(dataset, command.getSetQuota());
            case ACCEPT_LOSS -> {
                DatasetRules.acceptLoss(state, dataset);
                if (States.inFormat(state, 3)) {
                    RollbackRules.renewAfterLoss(dataset, offset);
                    HorizonRules.reset(dataset, offset);
                }
                if (States.inFormat(state, 4)) {
                    Limits.check(
                            "The number of a dataset's accepted losses",
                            dataset.getGenerationsCount() + 1L,
                            Generations.MOST);
                    dataset.setLossUnmarked(true);
                    FeedRules.noteAcceptance(state, dataset);
                }
            }
            case LOSS_MARKED -> Generations.begin(state, dataset, command);
            case SET_REPLICAS -> DatasetRules.setReplicas(dataset, command.getSetReplicas());
            case SCATTER -> DatasetRules.scatter(dataset);
            case SET_SETTINGS -> DatasetSettings.set(state, dataset, command.getSetSettings());
            case BEGIN_PUSH -> PushRules.begin(state, dataset, offset, command.getBeginPush());
            case TOUCH_PUSH -> PushRules.touch(dataset, offset, command.getTouchPush());
            case SEAL_PUSH -> {
                OldPushes.adoptUnshown(dataset, command);
                PushRules.seal(state, dataset, command.getSealPush());
            }
            case RESEAL_PUSH -> DeleteRules.reseal(state, dataset, command.getResealPush());
            case RELEASE_PUSH -> PushRules.release(dataset, command.getReleasePush());
            case ABORT_PUSH -> {
                Groups.checkAbortByMember(state, dataset, command);
                PushRules.abort(state, dataset, offset, command.getAbortPush());
            }
            case ROLL_BACK_FROM -> RollbackRules.rollBack(state, dataset, offset, command);
            case TRY_PUSH -> CanaryRules.request(state, dataset, command.getTryPush());
            case ADVANCE_LEDGER -> ErasureRules.advance(state, dataset, command.getAdvanceLedger());
            case CARRIED_ERASURES -> ErasureRules.carried(dataset, command.getCarriedErasures());
            case TOOK_OVER -> Takeovers.finish(dataset, command.getTookOver());
            case SETTLE_LEDGER -> Takeovers.settle(state, dataset, command.getSettleLedger());
            case BEGIN_REWRITE -> Rewrites.begin(state, dataset, offset, command);
            case MEND_REWRITE -> Rewrites.mend(state, dataset, command.getMendRewrite());
            case PIN_CUT -> Pins.add(state, dataset, command.getPinCut());
            case HOLD_VERSION -> VersionHolds.put(state, dataset, command.getHoldVersion());
            case GROW_TO -> GrowthRules.begin(state, dataset, command.getGrowTo());
            case ADVANCE_GROWTH -> GrowthRules.advance(state, dataset, command.getAdvanceGrowth());
            case RETIRE_FORMER -> Checkpoints.retireFormer(dataset, command.getRetireFormer());
            case RETIRE_REPEATED -> KeptVersions.retireRepeated(dataset, command.getRetireRepeated());
            case RETIRE_BELOW -> VersionRules.retireBelow(state, dataset, command.getRetireBelow());
            default -> throw new IllegalArgumentException("Not about a dataset: " + command.getActionCase());
        }
        TopicRules.identify(state, dataset, command.getBeginPush().getPushId(), command.getTopicId());
    }

    static void decision(ClusterState.Builder state, long offset, Decision decision) {
        String region = decision.getRegion();
        RegionRules.checkTerm(state, region, decision.getTerm());
        switch (decision.getActionCase()) {
            case HEARTBEAT -> RegionRules.heartbeat(state, region, decision.getHeartbeat(), decision.getRoomBytes());
            case PROGRESS -> RegionRules.progress(state, region, decision.getProgress());
            case UPDATE_SERVERS -> RegionRules.updateServers(state, region, decision.getUpdateServers());
            case PLAN -> decision.getPlan().getPlacesList().forEach(place -> DatasetRules.place(state, region, place));
            case ACTIVATE -> VersionRules.activate(state, offset, decision.getActivate());
            case RETIRE_ID -> DatasetRules.retireUnused(state, decision.getRetireId());
            case DELETED_BATCH -> TopicRules.deleted(state, decision.getDeletedBatch());
            case MOVE_HORIZON -> HorizonRules.move(state, offset, decision.getMoveHorizon());
            case NAME_WITNESSES -> WitnessRules.name(state, offset, region, decision.getNameWitnesses());
            case AUDIT -> TopicRules.audit(state, decision.getAudit());
            case ACTION_NOT_SET -> throw Rejections.invalid("The decision has no action that this release knows");
        }
    }

    private static boolean notable(ClusterState before, ClusterState after, ControlRecord record) {
        if (!record.getDecision().hasHeartbeat()) {
            return record.hasCommand()
                    || record.hasResult()
                    || (record.hasDecision() && !record.getDecision().hasMoveHorizon())
                    || record.hasClaimRegion()
                    || record.hasFound()
                    || record.hasRaiseFormat();
        }
        Decision decision = record.getDecision();
        return !before.getRegionsOrThrow(decision.getRegion()).getProgress().equals(decision.getHeartbeat())
                || after.getRegionsMap().keySet().stream()
                        .anyMatch(region -> States.alive(before, region) != States.alive(after, region));
    }
}
