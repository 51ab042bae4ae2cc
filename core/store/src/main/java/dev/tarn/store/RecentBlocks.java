package dev.tarn.store;

import dev.tarn.proto.OffsetBlock;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The last few blocks of a loading base, so that its followers get them without a read of the file. The collector may take
 * them. Thread-safe.
 */
final class RecentBlocks {
    private static final int RECENT_BLOCKS = 256;
    /** A smaller block is cheap to read back. That also keeps the collector from steering a simulation. */
    private static final int SMALLEST_RECENT_BYTES = 16 << 10;

    private final AtomicReferenceArray<@Nullable WeakReference<OffsetBlock>> recent =
            new AtomicReferenceArray<>(RECENT_BLOCKS);

    void remember(OffsetBlock block) {
        if (block.getBlock().size() >= SMALLEST_RECENT_BYTES) {
            recent.set((int) (block.getOffset() % RECENT_BLOCKS), new WeakReference<>(block));
        }
    }

    @Nullable
    OffsetBlock at(long offset) {
        WeakReference<OffsetBlock> held = recent.get((int) (offset % RECENT_BLOCKS));
        OffsetBlock block = held == null ? null : held.get();
        return block != null && block.getOffset() == offset ? block : null;
    }
}
