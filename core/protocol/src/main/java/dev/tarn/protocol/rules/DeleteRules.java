package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.PushOrBuilder;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.util.List;

/**
 * The fold's rules, from format 4 on, for the ordered deletes that a push takes over. They must be those of the version that it
 * replaces. So once another push is served they are <em>stale</em>, and it waits until the servers have sealed it anew.
 */
public final class DeleteRules {
    private static final String OLD_PUSHER =
            "Another push came to be served while this one ran, so it lacks the right ordered"
                    + " deletes, and its pusher is of an earlier release. Push again";

    private DeleteRules() {}

    /** The push beneath the current version or 0, mixed with its patches. Versions with the same one remember the same deletes. */
    public static long source(DatasetOrBuilder dataset) {
        Version current = States.currentVersion(dataset);
        long beneath = States.pushBeneath(dataset, current.getPushId())
                .map(Push::getId)
                .orElse(0L);
        return current.getPatchesList().stream().reduce(beneath, (mixed, patch) -> 31 * mixed + patch);
    }

    /** Whether the served version may have ordered deletes: from its stream, from a patch, or carried by its push. */
    public static boolean mayRememberDeletes(DatasetOrBuilder dataset) {
        return !dataset.getSpec().getOrderBy().isEmpty() && (dataset.getStreamed() || mayHavePushedDeletes(dataset));
    }

    private static boolean mayHavePushedDeletes(DatasetOrBuilder dataset) {
        Version current = States.currentVersion(dataset);
        return current.getPatchesCount() > 0
                || States.pushBeneath(dataset, current.getPushId())
                        .filter(DeleteRules::carriesDeletes)
                        .isPresent();
    }

    /** Call it once an activation or a rollback has changed the {@link #source}. */
    static void outdate(ClusterState.Builder state, Dataset.Builder dataset) {
        if (!States.inFormat(state, 4) || dataset.getSpec().getOrderBy().isEmpty()) {
            return;
        }
        for (Push push : List.copyOf(dataset.getPushesList())) {
            if (States.running(push)
                    && takesOverDeletes(push)
                    && (mayRememberDeletes(dataset) || carriesDeletes(push))) {
                Push.Builder stale = push.toBuilder().setStaleDeletes(true);
                if (!knowsItsRows(push)) {
                    stale.setStage(Push.Stage.ABORTED)
                            .setFailure(PushFailure.newBuilder().setMessage(OLD_PUSHER));
                }
                PushRules.replace(dataset, stale);
            }
        }
    }

    /** Completes a push that has just been given its manifest. */
    static Push.Builder sealed(ClusterState.Builder state, Dataset.Builder dataset, Push.Builder push, SealPush seal) {
        if (!States.inFormat(state, 4)) {
            return push;
        }
        if (seal.hasRows()) {
            if (seal.getRows().getPartitionsCount() != Partitions.count(dataset)) {
                throw Rejections.invalid("The push's rows don't cover the dataset's partitions");
            }
            push.setRows(seal.getRows());
        }
        if (!takesOverDeletes(push)) {
            return push.clearStaleDeletes();
        }
        if (seal.hasDeletesOf()) {
            push.setStaleDeletes(seal.getDeletesOf() != source(dataset));
        } else if (!push.getRestored() && mayRememberDeletes(dataset) && mayHavePushedDeletes(dataset)) {
            // A pusher of 0.4.0 looks for deletes only in a dataset with a stream.
            push.setStaleDeletes(true);
        }
        if (push.getStaleDeletes() && !knowsItsRows(push.build())) {
            throw Rejections.conflict(OLD_PUSHER);
        }
        return push;
    }

    static void reseal(ClusterState.Builder state, Dataset.Builder dataset, SealPush seal) {
        Push push = PushRules.notAborted(dataset, seal.getPushId());
        if (push.getStage() != Push.Stage.SEALED || !push.getStaleDeletes()) {
            return;
        }
        if (seal.getDeletesOf() != source(dataset)) {
            throw Rejections.conflict("Another push has come to be served meanwhile");
        }
        Push.Builder renewed = push.toBuilder()
                .setManifest(seal.getManifest())
                .clearMinPosition()
                .addAllMinPosition(VersionRules.highest(States.minPosition(push), seal.getMinPositionList()));
        if (!seal.getManifest().equals(push.getManifest())) {
            renewed.setSealId(seal.getSealId());
        }
        PushRules.replace(dataset, sealed(state, dataset, renewed, seal));
    }

    /** Without that, the deletes that it has can't be taken out of its manifest. */
    private static boolean knowsItsRows(Push push) {
        return push.hasRows() || !carriesDeletes(push);
    }

    public static boolean carriesDeletes(Push push) {
        return push.getManifest().getPartitionsList().stream().anyMatch(partition -> partition.getDeletes() > 0);
    }

    /** A restore has only the deletes of its backup. One that began before format 5 is known only by its second layer. */
    public static boolean isRestore(PushOrBuilder push) {
        return push.hasOfRestore() ? push.getOfRestore() : push.getRestored();
    }

    private static boolean takesOverDeletes(PushOrBuilder push) {
        return PushKind.of(push) == PushKind.FULL && !isRestore(push);
    }
}
