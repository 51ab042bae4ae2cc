package dev.tarn.records;

import java.nio.ByteBuffer;

/**
 * Computes a view from stored bytes, without decoding the record. For one thread. Each method reads between the buffer's
 * position and limit, and leaves the buffer as it was.
 */
public interface ViewFunction {
    /** The bytes of a value that a view depends on: the schema id at its front, and {@code [start, end)}. */
    record Span(int idBytes, int start, int end) {}

    byte[] apply(ByteBuffer value);

    Span span(ByteBuffer value);

    /** The same as {@link #apply}, given only the bytes of the value's {@link #span}. */
    byte[] applyToExcerpt(ByteBuffer excerpt);

    /** Applies the view to an excerpt in an array, with as little garbage as it can. The next call may overwrite the result. */
    default byte[] applyToExcerpt(byte[] bytes, int start, int length) {
        return applyToExcerpt(ByteBuffer.wrap(bytes, start, length));
    }
}
