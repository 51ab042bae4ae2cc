package dev.tarn.records;

import java.nio.ByteBuffer;

/** Computes a view from stored bytes, without decoding the record. Thread-safe. */
public interface ViewFunction {
    /** Reads the value between the buffer's position and limit, and leaves the buffer as it was. */
    byte[] apply(ByteBuffer value);
}
