package dev.tarn.protocol.batch;

import dev.tarn.proto.PartitionManifest;
import java.io.Serializable;

/**
 * What some entries add up to, however they are ordered or split into blocks.
 *
 * @param bytes of keys and values, without headers
 */
public record BlockTotals(long keys, long bytes, long checksum) implements Serializable {
    public static final BlockTotals NONE = new BlockTotals(0, 0, 0);

    public static BlockTotals of(PartitionManifest manifest) {
        return new BlockTotals(manifest.getKeys(), manifest.getBytes(), manifest.getChecksum());
    }

    public BlockTotals plus(BlockTotals other) {
        return new BlockTotals(keys + other.keys, bytes + other.bytes, checksum + other.checksum);
    }

    /** Every counted block lies below {@code endOffset} in the partition's batch log. */
    public PartitionManifest toManifest(long endOffset) {
        return PartitionManifest.newBuilder()
                .setKeys(keys)
                .setBytes(bytes)
                .setChecksum(checksum)
                .setEndOffset(endOffset)
                .build();
    }

    /** One entry's term of the checksum. A CRC is linear, so it is mixed before it is summed. */
    static long term(byte[] block, int entry, int size) {
        return term(size, LittleEndian.getInt(block, entry));
    }

    /** The term that a row would have if it were stored as it is. */
    public static long term(byte[] key, byte[] value) {
        return term(EntryLayout.BASE.headerBytes() + key.length + value.length, EntryLayout.baseCrc(key, value));
    }

    private static long term(int size, int crc) {
        long mixed = (long) size << 32 | Integer.toUnsignedLong(crc);
        mixed *= 0x9E3779B97F4A7C15L;
        return (mixed ^ mixed >>> 32) * 0xBF58476D1CE4E5B9L;
    }
}
