package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Aligned memory for direct reads, which is reused. One thread at a time uses it. */
public final class ReadBuffer {
    /** This much lies in a huge page, so that a read is one piece for the kernel and the disk. */
    private static final int USUAL_BYTES = 512 << 10;

    /** Up to this much is kept too. Only the pages that have been used take memory. */
    private static final int KEPT_BYTES = 2 << 20;

    private static Iterator<MemorySegment> unusedParts = Collections.emptyIterator();

    private @Nullable MemorySegment usual;
    private @Nullable MemorySegment kept;
    private @Nullable Arena large;

    /** Valid until it is released. */
    @SuppressWarnings("MustBeClosedChecker") // The release closes it.
    public MemorySegment take(long bytes) {
        if (bytes <= USUAL_BYTES) {
            usual = usual == null ? partOfHugePages() : usual;
            return usual;
        }
        if (bytes <= KEPT_BYTES) {
            kept = kept == null ? NativeMemory.allocate(KEPT_BYTES, Arena.ofAuto()) : kept;
            return kept;
        }
        large = Arena.ofShared();
        return NativeMemory.allocate(bytes, large);
    }

    public void release() {
        if (large != null) {
            large.close();
            large = null;
        }
    }

    private static synchronized MemorySegment partOfHugePages() {
        if (!unusedParts.hasNext()) {
            unusedParts = NativeMemory.allocate(2 * Libc.HUGE_PAGE_BYTES, Arena.ofAuto())
                    .elements(MemoryLayout.sequenceLayout(USUAL_BYTES, JAVA_BYTE))
                    .iterator();
        }
        return unusedParts.next();
    }
}
