package dev.tarn.server.read;

import dev.tarn.protocol.Limits;
import dev.tarn.store.Lookup.Care;

/** Where a read is answered. It starts on the network thread, and only ever moves to a slower lane. */
enum Lane {
    /** Holds up every other read of its thread, so it gets about a millisecond of copying. */
    NETWORK(8 << 20, 0, Care.WARY),
    /** Reads files that are not in memory, and holds no thread while the disk works. */
    DISK(2 << 20, 64, Care.WARY),
    /** Has waited for its session, or waits for the disk on a thread, as one look-up leads to the next. */
    WAITING(8 << 20, 12, Care.LOADING),
    /** Goes through many bytes, which takes a core for long. */
    LARGE(Limits.EXAMINED_BYTES, 2, Care.LOADING);

    /** How many stored bytes a read may go through here. */
    final long maxBytes;

    /** Under way at once. Those that may block each take one of the {@link AsideReads#THREADS}. */
    final int readsPerDataset;

    /** For the further look-ups that a partly updated row needs. */
    final Care care;

    Lane(long maxBytes, int readsPerDataset, Care care) {
        this.maxBytes = maxBytes;
        this.readsPerDataset = readsPerDataset;
        this.care = care;
    }
}
