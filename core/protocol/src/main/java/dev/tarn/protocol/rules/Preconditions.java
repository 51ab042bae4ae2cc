package dev.tarn.protocol.rules;

import dev.tarn.proto.Change;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.States;
import java.util.Optional;

/**
 * The fold's rules for a command that comes late, as from a controller that was paused while it held it. Its sender may
 * have gone to another controller since, and then have asked for the opposite.
 */
final class Preconditions {
    private static final int CHANGES_KEPT = 256;

    private Preconditions() {}

    /** Throws if the command is out of date. Returns false if it has been carried out before. */
    static boolean admit(ClusterState.Builder state, long offset, Command command) {
        if (command.getTerm() != 0) {
            RegionRules.checkTerm(state, command.getTermRegion(), command.getTerm());
        }
        Lineage.conflict(state, command.getSeen()).ifPresent(conflict -> {
            throw Rejections.conflict("The sender's control state is not the cluster's: " + conflict);
        });
        Optional<String> target = target(command);
        if (target.isEmpty()) {
            return true;
        }
        if (command.getId() != 0
                && state.getChangesList().stream().anyMatch(change -> change.getCommandId() == command.getId())) {
            return false;
        }
        if (command.hasSeen()
                && changedSince(state, target.get(), command.getSeen().getNextOffset())) {
            throw Rejections.conflict("Another command may have changed " + target.get()
                    + " since this one was sent, so it was not carried out. Look at the state, and send it again");
        }
        note(
                state,
                Change.newBuilder()
                        .setTarget(target.get())
                        .setOffset(offset)
                        .setCommandId(command.getId())
                        .build());
        return true;
    }

    static void checkVersion(ClusterState.Builder state, Command command) {
        if (command.hasIfVersion() && States.inFormat(state, 4)) {
            States.requireVersion(
                    States.requireDataset(state, command.getDataset(), command.getDatasetId()), command.getIfVersion());
        }
    }

    static void note(ClusterState.Builder state, Change change) {
        state.addChanges(change);
        if (state.getChangesCount() > CHANGES_KEPT) {
            state.removeChanges(0);
        }
    }

    private static boolean changedSince(ClusterState.Builder state, String target, long seenOffset) {
        boolean forgotten =
                state.getChangesCount() == CHANGES_KEPT && state.getChanges(0).getOffset() > seenOffset;
        return forgotten
                || state.getChangesList().stream()
                        .anyMatch(change -> change.getOffset() >= seenOffset
                                && change.getTarget().equals(target));
    }

    /** Empty for a command that no other can undo, or that names a random id that is used once. */
    private static Optional<String> target(Command command) {
        return Optional.ofNullable(
                switch (command.getActionCase()) {
                    case DRAIN_REGION -> "region " + command.getDrainRegion().getName();
                    case DRAIN_SERVER -> "server " + command.getDrainServer().getName();
                    case REMOVE_SERVER -> "server " + command.getRemoveServer();
                    case CREATE_GROUP, DELETE_GROUP -> "group " + command.getDataset();
                    case SET_MEMBERS -> "the members";
                    case SET_QUOTA -> "the quota of " + command.getDataset();
                    case ACCEPT_LOSS -> "the losses of " + command.getDataset();
                    case BEGIN_RESTORE -> "the restore of " + command.getDataset();
                    case SET_SETTINGS -> "the settings of " + command.getDataset();
                    case GROW_TO -> "the partitions of " + command.getDataset();
                    case SET_REPLICAS -> "the replicas of " + command.getDataset();
                    case ROLL_BACK_FROM -> "the version of " + command.getDataset();
                    // A resend must not be refused for the version that it has made itself.
                    default -> command.hasIfVersion() ? "the version of " + command.getDataset() : null;
                });
    }
}
