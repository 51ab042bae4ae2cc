package dev.tarn.protocol.batch;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Formats;
import dev.tarn.protocol.TarnException;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** A validated record of a batch log: {@code crc32c:4 format:4 attempt:8 checksum:8 count:4}, then entries. */
public final class Block {
    static final int FORMAT = 1;
    static final int FORMAT_AT = 4;
    static final int ATTEMPT_AT = 8;
    static final int CHECKSUM_AT = 16;
    static final int COUNT_AT = 24;
    static final int HEADER_BYTES = 28;

    private final byte[] bytes;
    private final int blockStart;

    /** Receives where an entry, in {@link EntryLayout#BASE}, lies in the array that the block was parsed from. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visit(int start, int size);
    }

    private Block(byte[] bytes, int start) {
        this.bytes = bytes;
        this.blockStart = start;
    }

    /** Checks the header and every entry, and keeps the array. Throws CORRUPT if anything is amiss. */
    public static Block parse(byte[] bytes) {
        return parse(bytes, 0);
    }

    /** The same for a block that fills the array from {@code start} on. */
    public static Block parse(byte[] bytes, int start) {
        check(bytes.length - start >= HEADER_BYTES && Crc.matches(bytes, start, HEADER_BYTES), "has a damaged header");
        Formats.refuseNewer("A block", LittleEndian.getInt(bytes, start + FORMAT_AT), FORMAT);
        int count = 0;
        long checksum = 0;
        for (int entry = start + HEADER_BYTES; entry < bytes.length; count++) {
            int size = EntryLayout.BASE.verifiedSize(bytes, entry);
            check(size >= 0, "has a damaged entry");
            checksum += BlockTotals.term(bytes, entry, size);
            entry += size;
        }
        BlockTotals stated = statedTotals(bytes, start);
        check(stated.keys() == count && stated.checksum() == checksum, "doesn't hold the entries that it states");
        return new Block(bytes, start);
    }

    public long attempt() {
        return LittleEndian.getLong(bytes, blockStart + ATTEMPT_AT);
    }

    public BlockTotals totals() {
        return statedTotals(bytes, blockStart);
    }

    public void visit(EntryVisitor visitor) {
        for (int entry = blockStart + HEADER_BYTES; entry < bytes.length; ) {
            int size = EntryLayout.BASE.statedSize(bytes, entry, bytes.length - entry);
            visitor.visit(entry, size);
            entry += size;
        }
    }

    /** Hands over a copy of each key and value. */
    public void forEach(BiConsumer<byte[], byte[]> action) {
        visit((start, size) -> {
            int key = start + EntryLayout.BASE.headerBytes();
            int value = key + EntryLayout.keyLength(bytes, start);
            action.accept(Arrays.copyOfRange(bytes, key, value), Arrays.copyOfRange(bytes, value, start + size));
        });
    }

    static BlockTotals statedTotals(byte[] block, int start) {
        long count = LittleEndian.getInt(block, start + COUNT_AT);
        long payload = block.length - start - HEADER_BYTES - count * EntryLayout.BASE.headerBytes();
        return new BlockTotals(count, payload, LittleEndian.getLong(block, start + CHECKSUM_AT));
    }

    private static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new TarnException(ErrorCode.CORRUPT, "A block " + otherwise);
        }
    }
}
