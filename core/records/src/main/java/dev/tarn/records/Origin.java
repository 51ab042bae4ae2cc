package dev.tarn.records;

import java.nio.ByteBuffer;

/** Where a value comes from. A limit that was tightened holds for new values alone, as a saved one is never skipped. */
public enum Origin {
    NEW,
    SAVED;

    Cursor open(ByteBuffer value) {
        return this == NEW ? Cursor.ofNewInput(value) : new Cursor(value);
    }
}
