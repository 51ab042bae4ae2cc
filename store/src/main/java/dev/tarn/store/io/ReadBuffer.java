package dev.tarn.store.io;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** Aligned memory for direct reads, which is reused. One thread at a time uses it. */
public final class ReadBuffer {
    /** Only the pages that have been used take memory. */
    private static final int KEPT_BYTES = 2 << 20;

    private @Nullable MemorySegment kept;
    private @Nullable Arena large;

    /** Valid until it is released. */
    @SuppressWarnings("MustBeClosedChecker") // The release closes it.
    public MemorySegment take(long bytes) {
        if (bytes > KEPT_BYTES) {
            large = Arena.ofShared();
            return Libc.allocate(bytes, large);
        }
        if (kept == null) {
            kept = Libc.allocate(KEPT_BYTES, Arena.ofAuto());
        }
        return kept;
    }

    public void release() {
        if (large != null) {
            large.close();
            large = null;
        }
    }
}
