package dev.tarn.protocol.rules;

import com.google.common.primitives.Longs;
import dev.tarn.proto.Change;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.protocol.control.States;

/**
 * A revision says what a name stood for when somebody looked: one definition of one dataset, or nothing. A command that
 * creates, redefines or deletes names the revision that its sender read, so however late it comes, it undoes nothing.
 */
public final class Revisions {
    private static final int DELETIONS_KEPT = 256;
    private static final String ABSENT = "none-";

    private Revisions() {}

    public static String of(ClusterStateOrBuilder state, String name) {
        Dataset dataset = state.getDatasetsMap().get(name);
        return dataset == null ? absentFrom(state.getNextOffset()) : of(dataset);
    }

    public static String of(DatasetOrBuilder dataset) {
        return "%016x-%x-%x-%x"
                .formatted(
                        dataset.getId(),
                        dataset.getSchemasCount(),
                        PushSchemas.newestShown(dataset),
                        dataset.getRenewals());
    }

    /** Holds for a name that has no dataset, and has lost none from this control offset on. */
    public static String absentFrom(long offset) {
        return ABSENT + offset;
    }

    public static boolean holds(ClusterStateOrBuilder state, String name, String revision) {
        Dataset dataset = state.getDatasetsMap().get(name);
        if (dataset != null) {
            return of(dataset).equals(revision);
        }
        Long from = revision.startsWith(ABSENT) ? Longs.tryParse(revision.substring(ABSENT.length())) : null;
        return from != null && !mayHaveBeenDeleted(state, name, from);
    }

    static boolean mayHaveBeenDeleted(ClusterStateOrBuilder state, String name, long from) {
        boolean forgotten = state.getDeletionsCount() == DELETIONS_KEPT
                && state.getDeletions(0).getOffset() > from;
        return forgotten
                || state.getDeletionsList().stream()
                        .anyMatch(deletion -> deletion.getOffset() >= from
                                && deletion.getTarget().equals(name));
    }

    /** The fold's rule. A resend of a command that has been carried out changes nothing, and passes. */
    static void check(ClusterStateOrBuilder state, Command command) {
        String name = command.getDataset();
        if (command.hasIfRevision()
                && States.inFormat(state, 4)
                && !holds(state, name, command.getIfRevision())
                && !isSettled(state, command)) {
            throw Rejections.conflict(outdated(name));
        }
    }

    public static String outdated(String name) {
        return "Dataset " + name + " has been created, redefined or deleted since its revision was read";
    }

    /** Whether the command's own rule will refuse it, or find nothing to do. */
    private static boolean isSettled(ClusterStateOrBuilder state, Command command) {
        Dataset dataset = state.getDatasetsOrDefault(command.getDataset(), Dataset.getDefaultInstance());
        int schemaId = dataset.getSchemasList().indexOf(command.getAddSchema()) + 1;
        return switch (command.getActionCase()) {
            case CREATE_DATASET -> state.containsDatasets(command.getDataset());
            case DELETE_DATASET -> dataset.getId() != command.getDatasetId() && command.getDatasetId() != 0;
            case ADD_SCHEMA -> schemaId > 0 && !dataset.getUnshownSchemasList().contains(schemaId);
            default -> false;
        };
    }

    static void noteDeletion(ClusterState.Builder state, String name, long offset) {
        if (States.inFormat(state, 4)) {
            state.addDeletions(Change.newBuilder().setTarget(name).setOffset(offset));
            if (state.getDeletionsCount() > DELETIONS_KEPT) {
                state.removeDeletions(0);
            }
        }
    }

    static void renew(ClusterStateOrBuilder state, Dataset.Builder dataset) {
        States.requireFormat(state, 4, "Renewing a revision");
        dataset.setRenewals(dataset.getRenewals() + 1);
    }
}
