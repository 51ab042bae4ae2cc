package dev.tarn.protocol.control;

import dev.tarn.proto.PushOrBuilder;

/** What a push's rows are. */
public enum PushKind {
    /** All rows of a dataset. */
    FULL,
    /** Some rows and deletes, which lie over a version. */
    PATCH,
    /** What a version's stream has come to. Servers make it, so that the log can be trimmed. */
    CHECKPOINT;

    public static PushKind of(PushOrBuilder push) {
        return push.hasCheckpointOf() ? CHECKPOINT : push.getPatch() ? PATCH : FULL;
    }
}
