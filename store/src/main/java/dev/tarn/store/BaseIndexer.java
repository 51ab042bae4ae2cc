package dev.tarn.store;

import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.runtime.Pause;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Builds a base's index from the keys of its blocks, and checks them against the manifest. */
final class BaseIndexer {
    private static final int KEY_AT = EntryLayout.BASE.headerBytes();
    private static final int BATCH = 64;

    private final Path blocksPath;
    private final BlockTotals expected;
    private final BaseSlots slots;
    private final boolean[] homeWasTaken = new boolean[BATCH];
    private BlockTotals found = BlockTotals.NONE;

    private BaseIndexer(Path blocksPath, BlockTotals expected, BaseSlots slots) {
        this.blocksPath = blocksPath;
        this.expected = expected;
        this.slots = slots;
    }

    /** @param known those of the first blocks, counted or not. The rest are read from the file */
    static void build(CountedBlocks blocks, List<BlockKeys> known, BlockTotals expected, Path indexPath) {
        FrameFile file = blocks.file();
        if (expected.keys() > BaseSlots.MAX_KEYS || file.size() > BaseSlots.MAX_DATA_BYTES) {
            throw BadPushException.because("A partition is past 2^30 keys or 512 GiB; use more partitions");
        }
        long keys = keysAtMost(expected.keys(), file);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(BaseSlots.bytesFor(keys), BaseSlots.SLOT_BYTES);
            BaseIndexer indexer = new BaseIndexer(file.path(), expected, new BaseSlots(memory));
            indexer.fill(blocks, known);
            SealedBase.writeIndex(indexPath, file, blocks.endOffset(), blocks.attempts(), memory);
        }
    }

    /** A manifest that overstates its keys must not size the table. */
    static long keysAtMost(long stated, FrameFile blocks) {
        return Math.clamp(stated, 0, blocks.size() / KEY_AT);
    }

    private void fill(CountedBlocks blocks, List<BlockKeys> known) {
        slots.clear();
        for (BlockKeys block : known) {
            if (blocks.counts(block.offset, block.attempt)) {
                add(block);
            }
        }
        blocks.forEach(
                known.isEmpty() ? 0 : known.getLast().offset + 1,
                (block, offset, position) -> add(new BlockKeys(block, offset, position)));
        if (!found.equals(expected)) {
            throw BadPushException.because("A partition holds " + found + ", but its manifest says " + expected);
        }
    }

    private void add(BlockKeys block) {
        found = found.plus(block.totals);
        if (found.keys() > expected.keys()) {
            return;
        }
        long position = block.position;
        for (int first = 0; first < block.hashes.length; first += BATCH) {
            position = insertBatch(block, first, Math.min(BATCH, block.hashes.length - first), position);
        }
        Pause.forReads();
    }

    /** Looks at all home slots first, so that their cache misses overlap. Returns the position after the batch. */
    private long insertBatch(BlockKeys block, int first, int count, long firstPosition) {
        for (int i = 0; i < count; i++) {
            homeWasTaken[i] = slots.place(slots.home(block.hashes[first + i])) != 0;
        }
        long position = firstPosition;
        for (int i = 0; i < count; i++) {
            long hash = block.hashes[first + i];
            if (homeWasTaken[i] || slots.place(slots.home(hash)) != 0) {
                refuseDuplicate(hash, position);
            }
            slots.insert(hash, position, block.sizes[first + i]);
            position += block.sizes[first + i];
        }
        return position;
    }

    private void refuseDuplicate(long hash, long position) {
        for (long slot = slots.find(hash, slots.home(hash)); slot >= 0; slot = slots.find(hash, slots.next(slot))) {
            byte[] key = keyAt(position);
            if (Arrays.equals(key, keyAt(BaseSlots.position(slots.place(slot))))) {
                throw BadPushException.duplicate(key);
            }
        }
    }

    private byte[] keyAt(long position) {
        try (RandomAccessFile file = new RandomAccessFile(blocksPath.toFile(), "r")) {
            byte[] header = new byte[KEY_AT];
            file.seek(position);
            file.readFully(header);
            byte[] key = new byte[EntryLayout.keyLength(header, 0)];
            file.readFully(key);
            return key;
        } catch (IOException e) {
            throw Failures.io("read", blocksPath, e);
        }
    }
}
