package dev.tarn.store.base;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * What a partition's stream came to below a version's cut, kept as a base that lies over the pushed one. A key whose
 * last write was a plain put has that row, as in any base. Any other has the <em>mark</em>, and then a Delta.
 *
 * @param mark the id of the checkpoint's push, which was chosen after all that it holds was written
 */
public record Checkpoint(Base rows, long mark) {
    private static final int PART_KEY_BYTES = 3 * Long.BYTES + Integer.BYTES;

    public static byte[] deltaValue(long mark, ByteString delta) {
        return StoredWrites.numbered(mark, delta).toByteArray();
    }

    /** The key under which a delta's part is kept, as it is and never compressed. */
    public static byte[] partKey(long mark, byte[] key, int number) {
        HashValue128 hash = Hashing.xxh3_128(mark).hashBytesTo128Bits(key);
        return ByteBuffer.allocate(PART_KEY_BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(mark)
                .putLong(hash.getMostSignificantBits())
                .putLong(hash.getLeastSignificantBits())
                .putInt(number)
                .array();
    }

    public static boolean isPartKey(long mark, byte[] key) {
        return isPartKey(mark, key, 0, key.length);
    }

    public static boolean isPartKey(long mark, byte[] bytes, int start, int length) {
        return length == PART_KEY_BYTES && LittleEndian.getLong(bytes, start) == mark;
    }

    /** A stored value as a delta, or else as a put that may be compressed. Neither has an offset of its own. */
    public StreamEntry entry(byte[] key, byte[] stored) {
        return isMarked(stored, 0, stored.length)
                ? new StreamEntry(
                        key, -1, StreamEntry.Kind.DELTA, Arrays.copyOfRange(stored, Long.BYTES, stored.length))
                : new StreamEntry(key, -1, StreamEntry.Kind.PUT, stored);
    }

    public boolean isMarked(byte[] bytes, int start, int length) {
        return length >= Long.BYTES && LittleEndian.getLong(bytes, start) == mark;
    }
}
