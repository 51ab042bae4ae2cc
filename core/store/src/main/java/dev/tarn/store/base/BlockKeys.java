package dev.tarn.store.base;

import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.Block;
import dev.tarn.protocol.batch.BlockTotals;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.file.Frame;

/**
 * What a base's index needs of one block, after room for a frame's header: {@code attempt:8 keys:8 bytes:8 checksum:8
 * position:8}, and then each entry's {@code hash:8 size:4}.
 */
record BlockKeys(byte[] bytes) {
    private static final int ATTEMPT_AT = Frame.HEADER_BYTES;
    private static final int KEYS_AT = ATTEMPT_AT + Long.BYTES;
    private static final int BYTES_AT = KEYS_AT + Long.BYTES;
    private static final int CHECKSUM_AT = BYTES_AT + Long.BYTES;
    private static final int POSITION_AT = CHECKSUM_AT + Long.BYTES;
    private static final int ENTRIES_AT = POSITION_AT + Long.BYTES;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** For the block at a position in the file. */
    static BlockKeys of(Block block, long blockPosition) {
        BlockTotals totals = block.totals();
        byte[] note = new byte[Math.toIntExact(ENTRIES_AT + totals.keys() * ENTRY_BYTES)];
        LittleEndian.putLong(note, ATTEMPT_AT, block.attempt());
        LittleEndian.putLong(note, KEYS_AT, totals.keys());
        LittleEndian.putLong(note, BYTES_AT, totals.bytes());
        LittleEndian.putLong(note, CHECKSUM_AT, totals.checksum());
        LittleEndian.putLong(note, POSITION_AT, blockPosition + Block.HEADER_BYTES);
        int[] at = {ENTRIES_AT};
        block.visit((entries, start, size) -> {
            int keyLength = EntryLayout.keyLength(entries, start);
            LittleEndian.putLong(note, at[0], KeyHash.of(entries, start + EntryLayout.BASE.headerBytes(), keyLength));
            LittleEndian.putInt(note, at[0] + Long.BYTES, size);
            at[0] += ENTRY_BYTES;
        });
        return new BlockKeys(note);
    }

    long attempt() {
        return LittleEndian.getLong(bytes, ATTEMPT_AT);
    }

    int count() {
        return (int) LittleEndian.getLong(bytes, KEYS_AT);
    }

    BlockTotals totals() {
        return new BlockTotals(
                count(), LittleEndian.getLong(bytes, BYTES_AT), LittleEndian.getLong(bytes, CHECKSUM_AT));
    }

    /** Where the first entry lies in the base's file. The others follow it. */
    long position() {
        return LittleEndian.getLong(bytes, POSITION_AT);
    }

    long hash(int entry) {
        return LittleEndian.getLong(bytes, ENTRIES_AT + entry * ENTRY_BYTES);
    }

    int size(int entry) {
        return LittleEndian.getInt(bytes, ENTRIES_AT + entry * ENTRY_BYTES + Long.BYTES);
    }
}
