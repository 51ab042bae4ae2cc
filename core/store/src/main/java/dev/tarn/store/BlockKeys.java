package dev.tarn.store;

import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.EntryLayout;

/** What a base's index needs of one block: each entry's hash and size. */
final class BlockKeys {
    final long offset;
    final long attempt;
    final BlockTotals totals;
    /** Where the first entry lies in the base's file. The others follow it. */
    final long position;

    final long[] hashes;
    final int[] sizes;
    private int count;

    /** For the block at a log offset, and at a position in the file. */
    BlockKeys(Block block, long offset, long blockPosition) {
        this.offset = offset;
        attempt = block.attempt();
        totals = block.totals();
        position = blockPosition + Block.HEADER_BYTES;
        hashes = new long[Math.toIntExact(totals.keys())];
        sizes = new int[hashes.length];
        block.visit((bytes, start, size) -> {
            hashes[count] =
                    KeyHash.of(bytes, start + EntryLayout.BASE.headerBytes(), EntryLayout.keyLength(bytes, start));
            sizes[count++] = size;
        });
    }
}
