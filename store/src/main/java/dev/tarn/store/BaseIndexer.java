package dev.tarn.store;

import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.EntryLayout;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;

/** Builds a base's index in one pass over its blocks, and checks them against the manifest. */
final class BaseIndexer {
    private static final int KEY_AT = EntryLayout.BASE.headerBytes();
    private static final int BATCH = 64;

    private final Path blocksPath;
    private final BlockTotals expected;
    private final BaseSlots slots;
    private final int[] starts = new int[BATCH];
    private final int[] sizes = new int[BATCH];
    private final long[] hashes = new long[BATCH];
    private final boolean[] homeWasTaken = new boolean[BATCH];
    private int batched;
    private BlockTotals found = BlockTotals.NONE;

    private BaseIndexer(Path blocksPath, BlockTotals expected, BaseSlots slots) {
        this.blocksPath = blocksPath;
        this.expected = expected;
        this.slots = slots;
    }

    static void build(CountedBlocks blocks, BlockTotals expected, Path indexPath) {
        FrameFile file = blocks.file();
        if (expected.keys() > BaseSlots.MAX_KEYS || file.size() > BaseSlots.MAX_DATA_BYTES) {
            throw BadPushException.because("A partition is past 2^30 keys or 512 GiB; use more partitions");
        }
        // A manifest that overstates its keys must not size the table.
        long keys = Math.clamp(expected.keys(), 0, file.size() / KEY_AT);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(BaseSlots.bytesFor(keys), BaseSlots.SLOT_BYTES);
            BaseIndexer indexer = new BaseIndexer(file.path(), expected, new BaseSlots(memory));
            indexer.fill(blocks);
            SealedBase.writeIndex(indexPath, file, blocks.endOffset(), blocks.attempts(), memory);
        }
    }

    private void fill(CountedBlocks blocks) {
        slots.clear();
        blocks.forEach(this::add);
        if (!found.equals(expected)) {
            throw BadPushException.because("A partition holds " + found + ", but its manifest says " + expected);
        }
    }

    private void add(Block block, byte[] bytes, long position) {
        found = found.plus(block.totals());
        if (found.keys() > expected.keys()) {
            return;
        }
        block.visit((start, size) -> {
            starts[batched] = start;
            sizes[batched] = size;
            hashes[batched] = KeyHash.of(bytes, start + KEY_AT, EntryLayout.keyLength(bytes, start));
            if (++batched == BATCH) {
                insertBatch(bytes, position);
            }
        });
        insertBatch(bytes, position);
    }

    /** Looks at all home slots first, so that their cache misses overlap. */
    private void insertBatch(byte[] bytes, long position) {
        for (int i = 0; i < batched; i++) {
            homeWasTaken[i] = slots.place(slots.home(hashes[i])) != 0;
        }
        for (int i = 0; i < batched; i++) {
            if (homeWasTaken[i] || slots.place(slots.home(hashes[i])) != 0) {
                refuseDuplicate(hashes[i], bytes, starts[i]);
            }
            slots.insert(hashes[i], position + starts[i], sizes[i]);
        }
        batched = 0;
    }

    private void refuseDuplicate(long hash, byte[] bytes, int start) {
        int keyEnd = start + KEY_AT + EntryLayout.keyLength(bytes, start);
        for (long slot = slots.find(hash, slots.home(hash)); slot >= 0; slot = slots.find(hash, slots.next(slot))) {
            byte[] key = keyAt(BaseSlots.position(slots.place(slot)));
            if (Arrays.equals(key, 0, key.length, bytes, start + KEY_AT, keyEnd)) {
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
