package dev.tarn.store.stream;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What the index said of a key before each of the latest writes, so that a read can leave those out. One that has been
 * forgotten is shown, which is always right. One thread notes, and any may ask.
 */
public final class Overwrites {
    /** A fifth of a second of a partition that takes 1,280 writes a second. */
    private static final int KEPT = 256;

    /** An entry as the index had it until the write at {@code by}. Its offset is -1 if the key had none. */
    public record Earlier(long by, long offset, long location, int size) {}

    private final AtomicReferenceArray<@Nullable Earlier> byOffset = new AtomicReferenceArray<>(KEPT);

    /** Call it before the index shows the write. */
    void note(Earlier earlier) {
        byOffset.setRelease(slot(earlier.by()), earlier);
    }

    /** The key's last entry below the limit, or the nearest to it that is known. Null if nothing before the offset is. */
    public @Nullable Earlier before(long offset, long limit) {
        Earlier found = null;
        for (long write = offset; write >= limit; write = found.offset()) {
            Earlier next = byOffset.getAcquire(slot(write));
            if (next == null || next.by() != write) {
                break;
            }
            found = next;
        }
        return found;
    }

    private static int slot(long offset) {
        return (int) offset & (KEPT - 1);
    }
}
