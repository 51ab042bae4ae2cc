package dev.tarn.security;

import dev.tarn.proto.Call;
import dev.tarn.proto.CheckLedgers;
import dev.tarn.proto.Command;
import dev.tarn.proto.ScanRows;
import dev.tarn.proto.TakeOverLedger;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which right each request of Tarn's protocol needs. One that isn't listed is for nodes alone.
 *
 * @param datasetNames by id
 */
public record CallRules(LongFunction<@Nullable String> datasetNames) {
    /** Throws unless the caller may make the call. */
    public void check(Caller caller, Call call) {
        switch (call.getKindCase()) {
            case SYNC_STATE, DESCRIBE_SERVER, DESCRIBE_NODE -> {}
            case OVERRIDE_GUARD, CHECK_IN, WATCH_KEYS, COUNT_WRITES -> caller.require(Right.ADMIN, Rights.EVERYTHING);
            case COMMAND -> check(caller, call.getCommand());
            case FETCH_STREAM -> checkRead(caller, call.getFetchStream().getDatasetId());
            case FETCH_BASE -> checkRead(caller, call.getFetchBase().getDatasetId());
            case FETCH_CODING -> checkRead(caller, call.getFetchCoding().getDatasetId());
            case SCAN_ROWS -> check(caller, call.getScanRows());
            case READ_CHANGES -> checkRead(caller, call.getReadChanges().getDatasetId());
            case FIND_LEDGER_END -> checkRead(caller, call.getFindLedgerEnd());
            // An erasure that a push proposes is a part of a restore.
            case ERASE ->
                check(
                        caller,
                        call.getErase().getPushId() == 0 ? Right.ERASE : Right.ADMIN,
                        call.getErase().getDatasetId());
            case CHECK_LEDGERS -> {
                CheckLedgers load = call.getCheckLedgers();
                check(caller, load.getInheritsCount() > 0 ? Right.ADMIN : Right.WRITE, load.getDatasetId());
                load.getInheritsList().forEach(source -> checkRead(caller, source));
            }
            case TAKE_OVER_LEDGER -> {
                TakeOverLedger takeover = call.getTakeOverLedger();
                check(caller, Right.ADMIN, takeover.getDatasetId());
                if (!takeover.getNamesake()) {
                    checkRead(caller, takeover.getSourceId());
                }
            }
            case RECOVER_ERASURES -> check(caller, Right.ADMIN, call.getRecoverErasures());
            case FIND_DUPLICATE ->
                check(caller, Right.WRITE, call.getFindDuplicate().getDatasetId());
            case DESCRIBE_ERASURE ->
                check(caller, Right.ERASE, call.getDescribeErasure().getDatasetId());
            case ASK_MARKS -> {
                check(caller, Right.WRITE, call.getAskMarks().getDatasetId());
                if (call.getAskMarks().hasNoteBelow()) {
                    caller.requireNode();
                }
            }
            case DIGEST -> checkRead(caller, call.getDigest().getDatasetId());
            default -> caller.requireNode();
        }
    }

    /** Whether a user's call may change something, so that no refusal may replace its answer. */
    public static boolean mayChange(Call call) {
        return switch (call.getKindCase()) {
            case COMMAND, ERASE, TAKE_OVER_LEDGER, RECOVER_ERASURES, OVERRIDE_GUARD -> true;
            default -> false;
        };
    }

    public void checkRead(Caller caller, long datasetId) {
        check(caller, Right.READ, datasetId);
    }

    /** A pusher has the deletes carried over, and sees none of them. */
    private void check(Caller caller, ScanRows scan) {
        check(caller, scan.getDeletesTo() != 0 && !scan.hasOriginOf() ? Right.WRITE : Right.READ, scan.getDatasetId());
    }

    private void check(Caller caller, Right right, long datasetId) {
        if (caller.may(right, Rights.EVERYTHING)) {
            return;
        }
        String name = datasetNames.apply(datasetId);
        if (name == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "This node doesn't know the dataset");
        }
        caller.require(right, name);
    }

    private void check(Caller caller, Command command) {
        if (command.getTerm() != 0
                || command.getBeginPush().hasCheckpointOf()
                || command.getBeginPush().getMergesCount() > 0) {
            caller.requireNode();
        }
        for (long source : command.getSealPush().getInheritsList()) {
            caller.require(Right.ADMIN, command.getDataset());
            checkRead(caller, source);
        }
        boolean isWriters = command.hasReleaseGroup() || command.hasAbortPush();
        command.getMembersList().forEach(member -> caller.require(isWriters ? Right.WRITE : Right.ADMIN, member));
        if (command.getMembersCount() > 0
                && (isWriters || command.hasRollBackFrom() || command.hasBeginRestore() || command.hasDeleteGroup())) {
            // Only creating a group needs a right on its name, which no dataset can then have.
            return;
        }
        if (command.hasDeleteDataset() && datasetNames.apply(command.getDatasetId()) != null) {
            // The stream's topic is found by the id alone.
            check(caller, Right.ADMIN, command.getDatasetId());
        }
        if (command.hasRestoredAsShown()
                || command.getBeginPush().getDeltasOf() != 0
                || command.getBeginPush().getOfRestore()) {
            caller.require(Right.ADMIN, command.getDataset());
        }
        switch (command.getActionCase()) {
            case ADD_SCHEMA,
                    OPEN_STREAM,
                    TAKE_IDS,
                    CARRY_IDS,
                    TAKE_EVENT_TIMES,
                    PUT_FEED,
                    PIN_CUT,
                    BEGIN_PUSH,
                    TOUCH_PUSH,
                    SEAL_PUSH,
                    RELEASE_PUSH,
                    TRY_PUSH,
                    ABORT_PUSH -> caller.require(Right.WRITE, command.getDataset());
            case ADVANCE_LEDGER,
                    TOOK_OVER,
                    CARRIED_ERASURES,
                    BEGIN_REWRITE,
                    NOTE_MARKS,
                    RETIRE_FORMER,
                    RETIRE_REPEATED,
                    ADVANCE_GROWTH,
                    ADVANCE_RESTORE,
                    END_RESENDS,
                    RESEAL_PUSH,
                    MEND_REWRITE,
                    LOSS_MARKED -> caller.requireNode();
            case HOLD_VERSION -> caller.require(Right.READ, command.getDataset());
            case CREATE_DATASET -> {
                caller.require(Right.ADMIN, command.getDataset());
                caller.require(Right.ADMIN, command.getCreateDataset().getSpec().getName());
            }
            case DELETE_DATASET,
                    CREATE_GROUP,
                    RENEW_REVISION,
                    RETIRE_BELOW,
                    BEGIN_RESTORE,
                    ABORT_RESTORE,
                    ROLL_BACK_FROM,
                    SET_QUOTA,
                    SET_REPLICAS,
                    SCATTER,
                    GROW_TO,
                    SET_SETTINGS,
                    SETTLE_LEDGER,
                    ACCEPT_LOSS -> caller.require(Right.ADMIN, command.getDataset());
            default -> caller.require(Right.ADMIN, Rights.EVERYTHING);
        }
    }
}
