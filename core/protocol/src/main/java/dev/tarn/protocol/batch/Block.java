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
    public static final int HEADER_BYTES = 28;

    private final byte[] bytes;
    private final int blockStart;
    private final int blockEnd;

    /** Receives where an entry, in {@link EntryLayout#BASE}, lies in the array that the block was parsed from. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visit(byte[] bytes, int start, int size);
    }

    private Block(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.blockStart = start;
        this.blockEnd = end;
    }

    /** Checks the header and every entry, and keeps the array. Throws CORRUPT if anything is amiss. */
    public static Block parse(byte[] bytes) {
        return parse(bytes, 0, bytes.length);
    }

    /** The same for a block in a part of the array. */
    public static Block parse(byte[] bytes, int start, int end) {
        check(end - start >= HEADER_BYTES && Crc.matches(bytes, start, HEADER_BYTES), "has a damaged header");
        Formats.refuseNewer("A block", LittleEndian.getInt(bytes, start + FORMAT_AT), FORMAT);
        int count = 0;
        long checksum = 0;
        for (int entry = start + HEADER_BYTES; entry < end; count++) {
            int size = EntryLayout.BASE.verifiedSize(bytes, entry);
            check(size >= 0 && size <= end - entry, "has a damaged entry");
            checksum += BlockTotals.term(bytes, entry, size);
            entry += size;
        }
        BlockTotals stated = statedTotals(bytes, start, end);
        check(stated.keys() == count && stated.checksum() == checksum, "doesn't hold the entries that it states");
        return new Block(bytes, start, end);
    }

    public long attempt() {
        return LittleEndian.getLong(bytes, blockStart + ATTEMPT_AT);
    }

    public BlockTotals totals() {
        return statedTotals(bytes, blockStart, blockEnd);
    }

    public void visit(EntryVisitor visitor) {
        for (int entry = blockStart + HEADER_BYTES; entry < blockEnd; ) {
            int size = EntryLayout.BASE.statedSize(bytes, entry, blockEnd - entry);
            visitor.visit(bytes, entry, size);
            entry += size;
        }
    }

    /** Hands over a copy of each key and value. */
    public void forEach(BiConsumer<byte[], byte[]> action) {
        visit((array, start, size) -> {
            int key = start + EntryLayout.BASE.headerBytes();
            int value = key + EntryLayout.keyLength(array, start);
            action.accept(Arrays.copyOfRange(array, key, value), Arrays.copyOfRange(array, value, start + size));
        });
    }

    static BlockTotals statedTotals(byte[] block, int start, int end) {
        long count = LittleEndian.getInt(block, start + COUNT_AT);
        long payload = end - start - HEADER_BYTES - count * EntryLayout.BASE.headerBytes();
        return new BlockTotals(count, payload, LittleEndian.getLong(block, start + CHECKSUM_AT));
    }

    private static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw new TarnException(ErrorCode.CORRUPT, "A block " + otherwise);
        }
    }
}
