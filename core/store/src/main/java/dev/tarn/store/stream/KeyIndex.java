package dev.tarn.store.stream;

import org.jspecify.annotations.Nullable;

/** Finds each key's last entry in a stream store, or in a snapshot of one. Any thread may ask. */
public sealed interface KeyIndex permits StreamIndex, IndexSnapshot {
    /** The size is only a hint, since the slot may have been changing. */
    record Slot(long offset, long location, int size) {}

    /** Throws IllegalStateException once the index is closed. */
    @Nullable
    Slot get(long hash, int check);

    long keys();

    /** Its memory off the heap. */
    long bytes();
}
