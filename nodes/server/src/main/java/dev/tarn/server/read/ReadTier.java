package dev.tarn.server.read;

import dev.tarn.protocol.Limits;
import dev.tarn.store.lookup.Lookup.ColdPagePolicy;

/** Where a read is answered. It starts on the network thread, and only ever moves to a slower lane. */
enum ReadTier {
    /** Holds up every other read of its thread, so it gets about a millisecond of copying. */
    NETWORK(8 << 20, 0, ColdPagePolicy.SKIP),
    /** Reads files that are not in memory, and holds no thread while the disk works. */
    DISK(2 << 20, 64, ColdPagePolicy.SKIP),
    /** Ranks a long list that is in memory. More of them than cores would only make each take longer. */
    RANKING(8 << 20, Math.min(12, Runtime.getRuntime().availableProcessors()), ColdPagePolicy.LOAD),
    /** Has waited for its session, or waits for the disk on a thread, as one look-up leads to the next. */
    WAITING(8 << 20, 12, ColdPagePolicy.LOAD),
    /** Goes through many bytes, which takes a core for long. */
    LARGE(Limits.EXAMINED_BYTES, 2, ColdPagePolicy.LOAD);

    /** How many stored bytes a read may go through here. */
    final long maxBytes;

    /** Under way at once. Those that may block each take one of the {@link AsideReads#THREADS}. */
    final int readsPerDataset;

    /** For the further look-ups that a partly updated row needs. */
    final ColdPagePolicy coldPages;

    ReadTier(long maxBytes, int readsPerDataset, ColdPagePolicy coldPages) {
        this.maxBytes = maxBytes;
        this.readsPerDataset = readsPerDataset;
        this.coldPages = coldPages;
    }

    /** Whether it runs on a network thread. */
    boolean mustNotWait() {
        return coldPages == ColdPagePolicy.SKIP;
    }
}
