package dev.tarn.protocol.batch;

import java.util.Arrays;

/** Packs one partition's entries into blocks, the records of a batch log. Reusable, and not thread-safe. */
public final class BlockBuilder {
    /** The size at which a block is worth sending. */
    public static final int TARGET_BYTES = 512 << 10;

    private final long attempt;
    private byte[] bytes = new byte[Block.HEADER_BYTES];
    private int size = Block.HEADER_BYTES;
    private int count;
    private long checksum;
    private BlockTotals finished = BlockTotals.NONE;

    public BlockBuilder(long attempt) {
        this.attempt = attempt;
    }

    /** Whether the entry keeps the block within {@link #TARGET_BYTES}. An empty block takes any entry. */
    public boolean fits(byte[] key, byte[] value) {
        return isEmpty() || size + EntryLayout.BASE.sizeOf(key.length, value.length) <= TARGET_BYTES;
    }

    /** Adds an entry. Finish the block first unless it {@link #fits}, or the block may outgrow a log record. */
    public void add(byte[] key, byte[] value) {
        int entrySize = EntryLayout.BASE.sizeOf(key.length, value.length);
        if (size + entrySize > bytes.length) {
            int doubled = bytes.length < TARGET_BYTES ? Math.min(bytes.length * 2, TARGET_BYTES) : bytes.length * 2;
            bytes = Arrays.copyOf(bytes, Math.max(size + entrySize, doubled));
        }
        EntryLayout.BASE.write(bytes, size, key, value);
        checksum += BlockTotals.term(bytes, size, entrySize);
        size += entrySize;
        count++;
    }

    public boolean isEmpty() {
        return count == 0;
    }

    /** The size in bytes of the block so far. */
    public int size() {
        return size;
    }

    /** Returns the block and starts the next. */
    public byte[] finish() {
        byte[] block = Arrays.copyOf(bytes, size);
        LittleEndian.putInt(block, Block.FORMAT_AT, Block.FORMAT);
        LittleEndian.putLong(block, Block.ATTEMPT_AT, attempt);
        LittleEndian.putLong(block, Block.CHECKSUM_AT, checksum);
        LittleEndian.putInt(block, Block.COUNT_AT, count);
        Crc.stamp(block, 0, Block.HEADER_BYTES);
        finished = finished.plus(Block.statedTotals(block, 0, size));
        if (bytes.length > TARGET_BYTES) {
            bytes = new byte[Block.HEADER_BYTES];
        }
        size = Block.HEADER_BYTES;
        count = 0;
        checksum = 0;
        return block;
    }

    /** The totals of all blocks finished so far. */
    public BlockTotals totals() {
        return finished;
    }
}
