package dev.tarn.store;

import dev.tarn.protocol.batch.EntryLayout;

/** A key's write at an offset of the stream log. A delete has an empty value. */
public record StreamEntry(byte[] key, long offset, Kind kind, byte[] value) {
    /** A composed value holds a whole put and the fields set since, so it may be larger than any write. */
    public static final int MAX_VALUE_BYTES = EntryLayout.STREAM.maxValueBytes();

    public enum Kind {
        PUT,
        DELETE,
        /** The value is opaque to the store; the server derives the answer from it. */
        COMPOSED
    }
}
