package dev.tarn.store;

/** A key's write at an offset of the stream log. A delete has an empty value. */
public record StreamEntry(byte[] key, long offset, Kind kind, byte[] value) {
    public enum Kind {
        PUT,
        DELETE,
        /** The value is opaque to the store; the server derives the answer from it. */
        COMPOSED
    }
}
