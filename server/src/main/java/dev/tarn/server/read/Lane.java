package dev.tarn.server.read;

import dev.tarn.protocol.Limits;

/** Where a read is answered. It starts on the network thread, and only ever moves to a slower lane. */
enum Lane {
    /** Holds up every other read of its thread, so it gets about a millisecond of copying. */
    NETWORK(8 << 20, 0),
    /** Waits for the disk, or has waited for its session. */
    WAITING(8 << 20, 12),
    /** Goes through many bytes, which takes a core for long. */
    LARGE(Limits.EXAMINED_BYTES, 2);

    /** How many stored bytes a read may go through here. */
    final long maxBytes;

    /** Of the {@link AsideReads#THREADS}. */
    final int threadsPerDataset;

    Lane(long maxBytes, int threadsPerDataset) {
        this.maxBytes = maxBytes;
        this.threadsPerDataset = threadsPerDataset;
    }
}
