package dev.tarn.store.stream;

import dev.tarn.store.erasure.StreamErasures;

/** What a store holds for a key at an offset of the stream log. {@link StoredWrites} reads and makes the values. */
public record StreamEntry(byte[] key, long offset, Kind kind, byte[] value) {
    public enum Kind {
        /** The value is the row. */
        PUT(0, Identity.KEY),
        /** The value is empty. */
        DELETE(1, Identity.KEY),
        /** The value is {@code expiresAtMs:8}, then the row. */
        EXPIRING_PUT(3, Identity.KEY),
        /** The value is {@code shape:8}, then a StoredWrite. It replaces the key's last set of the same fields. */
        SET(4, Identity.QUALIFIED_KEY),
        /** The value is a StoredWrite. Only a later put or delete replaces it. */
        UPDATE(5, Identity.NONE),
        /** The value is {@code appendTimeMs:8}, then a write's id. It comes before that write's own entry, if any. */
        ID(6, Identity.NONE),
        /** In a store of deltas. The value is a Delta. */
        DELTA(7, Identity.KEY),
        /** In a store of deltas. The value is {@code number:8}, then the bytes. */
        PART(8, Identity.QUALIFIED_KEY),
        /** See {@link StreamErasures}. */
        ERASURE(12, Identity.QUALIFIED_KEY);

        final byte code;
        final Identity identity;

        Kind(int code, Identity identity) {
            this.code = (byte) code;
            this.identity = identity;
        }
    }

    /** What an entry is indexed by. Of entries with the same identity, only the last counts. */
    enum Identity {
        KEY,
        /** The key, and the value's first eight bytes. */
        QUALIFIED_KEY,
        NONE
    }
}
