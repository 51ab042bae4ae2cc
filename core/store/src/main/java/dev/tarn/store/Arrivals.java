package dev.tarn.store;

import dev.tarn.proto.OffsetBlock;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Block;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * What a loading base remembers of its blocks, so as not to read them back: the keys for its seal, and the last few
 * blocks for its followers. The keys are noted only within a budget, the collector may take the blocks, and the file
 * has it all. One thread adds; any asks for a recent block.
 */
final class Arrivals {
    private static final MemoryBudget NOTES = MemoryBudget.shareOfHeap(8);
    private static final int BLOCK_NOTE_BYTES = 128;
    private static final int KEY_NOTE_BYTES = Long.BYTES + Integer.BYTES;
    private static final int RECENT_BLOCKS = 256;
    /** A smaller block is cheap to read back. That also keeps the collector from steering a simulation. */
    private static final int SMALLEST_RECENT_BYTES = 16 << 10;

    private final AtomicReferenceArray<@Nullable WeakReference<OffsetBlock>> recent =
            new AtomicReferenceArray<>(RECENT_BLOCKS);
    private final List<BlockKeys> keys = new ArrayList<>();
    private long notedBytes;
    private boolean noting;

    /** @param fromTheStart false for a base that already has blocks */
    Arrivals(boolean fromTheStart) {
        noting = fromTheStart;
    }

    /** Takes a block that lies at a position in the file, and whose bytes are in the range. */
    void add(OffsetBlock arrived, ArrayRange range, long position) {
        if (noting) {
            try {
                Block block = Block.parse(range.array(), range.start(), range.end());
                note(new BlockKeys(block, arrived.getOffset(), position));
            } catch (TarnException _) {
                // Only the manifest tells whether this block matters. If so, the seal will read it and complain.
                noting = false;
            }
        }
    }

    void remember(OffsetBlock block) {
        if (block.getBlock().size() >= SMALLEST_RECENT_BYTES) {
            recent.set((int) (block.getOffset() % RECENT_BLOCKS), new WeakReference<>(block));
        }
    }

    private void note(BlockKeys block) {
        long bytes = BLOCK_NOTE_BYTES + (long) KEY_NOTE_BYTES * block.hashes.length;
        noting = NOTES.take(bytes);
        if (noting) {
            notedBytes += bytes;
            keys.add(block);
        }
    }

    /** Forgets the keys, and leaves their memory to other bases. */
    void release() {
        noting = false;
        keys.clear();
        NOTES.giveBack(notedBytes);
        notedBytes = 0;
    }

    /** Those of the base's first blocks, or of all. */
    List<BlockKeys> keys() {
        return keys;
    }

    @Nullable
    OffsetBlock recent(long offset) {
        WeakReference<OffsetBlock> held = recent.get((int) (offset % RECENT_BLOCKS));
        OffsetBlock block = held == null ? null : held.get();
        return block != null && block.getOffset() == offset ? block : null;
    }
}
