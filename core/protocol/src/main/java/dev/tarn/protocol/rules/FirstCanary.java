package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;

/**
 * The rules for a canary that brings a dataset's first schema. All regions must show that schema, since it decides how keys are spelled.
 * An abort can take it back only if nothing else was stored under it, so the canary has the dataset to itself.
 */
public final class FirstCanary {
    private FirstCanary() {}

    /** Call it before a write, an erasure or a push may use the dataset's schema. */
    public static void requireNone(DatasetOrBuilder dataset) {
        requireNoneBeside(dataset, 0);
    }

    static void requireNoneBeside(DatasetOrBuilder dataset, long pushId) {
        if (dataset.getPushesList().stream()
                .anyMatch(push -> push.getTriesFirstSchema() && push.getId() != pushId && isTried(dataset, push))) {
            throw Rejections.conflict("Dataset " + dataset.getSpec().getName()
                    + " has only the schema of its canary, which may still be taken back. First end that trial with"
                    + " `tarn activate` or `tarn abort`");
        }
    }

    private static boolean isTried(DatasetOrBuilder dataset, Push push) {
        return States.running(push)
                && (!push.getCanaryRegion().isEmpty()
                        || States.pushOnTrial(dataset).filter(push::equals).isPresent());
    }

    /** Whether a trial of the push would be such a one. Throws if it couldn't have the dataset to itself. */
    static boolean admit(ClusterStateOrBuilder state, DatasetOrBuilder dataset, Push push) {
        if (!States.inFormat(state, 5) || push.getSchemasCount() == 0 || PushSchemas.newestShown(dataset) != 0) {
            return false;
        }
        boolean hasOthers = dataset.getPushesList().stream()
                .anyMatch(other -> other.getId() != push.getId() && States.running(other) && other.getRewrites() == 0);
        if (dataset.getStreamed() || hasOthers) {
            throw Rejections.conflict("The canary would bring the first schema of "
                    + dataset.getSpec().getName() + ", and an abort couldn't take that back, since the dataset "
                    + (hasOthers ? "has another push under way" : "takes streamed writes")
                    + ". First give it a schema with `tarn dataset schema`, or activate the push without a canary");
        }
        return true;
    }

    static void abort(Dataset.Builder dataset, Push canary) {
        if (canary.getTriesFirstSchema()) {
            dataset.addAllUnshownSchemas(canary.getSchemasList());
        }
    }
}
