package dev.tarn.protocol.control;

import dev.tarn.proto.PushOrBuilder;
import dev.tarn.protocol.rules.Restores;
import dev.tarn.protocol.rules.Rewrites;

/** What a push's rows are. */
public enum PushKind {
    /** All rows of a dataset. */
    FULL,
    /** Some rows and deletes, which lie over a version. */
    PATCH,
    /** Several patches as one. Servers make it, so that patches don't pile up. */
    MERGE,
    /** What a backup has beyond rows, in the form of a checkpoint. See {@link Restores}. */
    DELTAS,
    /** What a version's stream has come to. Servers make it, so that the log can be trimmed. */
    CHECKPOINT,
    /** Another push's rows without the erased ones. See {@link Rewrites}. */
    REWRITE;

    public static PushKind of(PushOrBuilder push) {
        if (push.getRewrites() != 0) {
            return REWRITE;
        }
        if (push.hasOver() && !push.hasCheckpointOf()) {
            return DELTAS;
        }
        if (push.getMergesCount() > 0) {
            return MERGE;
        }
        return push.hasCheckpointOf() ? CHECKPOINT : push.getPatch() ? PATCH : FULL;
    }

    public boolean makesVersion() {
        return this == FULL || this == PATCH;
    }
}
