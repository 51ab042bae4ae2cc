package dev.tarn.protocol.batch;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.Limits;
import java.util.zip.CRC32C;

/**
 * One key and value, the same in a block and on a server's disk: {@code crc32c:4 keyLength:2 valueLength:4}, any
 * further header fields, the key, the value. The checksum covers all that follows it.
 *
 * @param headerBytes where the key starts
 */
public record EntryLayout(int headerBytes, int maxValueBytes) {
    /** A base's entries have no further header fields. A value that only looks compressed grows a little when it is stored. */
    public static final EntryLayout BASE = new EntryLayout(10, Limits.VALUE_BYTES + 4096);

    /** A stream store's entries have {@code kind:1 offset:8}. An update's is larger than its record. */
    public static final EntryLayout STREAM = new EntryLayout(19, 3 * Limits.VALUE_BYTES);

    public static final int VALUE_LENGTH = 6;
    public static final int KIND_AT = 10;
    public static final int OFFSET_AT = 11;
    public static final byte PUT = 0;

    private static final int KEY_LENGTH = 4;

    /** Of a stream entry. */
    public static boolean isPut(byte[] bytes, int entry) {
        return bytes[entry + KIND_AT] == PUT;
    }

    public static long streamOffset(byte[] bytes, int entry) {
        return LittleEndian.getLong(bytes, entry + OFFSET_AT);
    }

    public static int keyLength(byte[] bytes, int entry) {
        return LittleEndian.getUnsignedShort(bytes, entry + KEY_LENGTH);
    }

    public static int valueLength(byte[] bytes, int entry) {
        return LittleEndian.getInt(bytes, entry + VALUE_LENGTH);
    }

    /** That of a base's entry, without a copy of the row. */
    static int baseCrc(byte[] key, byte[] value) {
        byte[] header = new byte[BASE.headerBytes];
        LittleEndian.putUnsignedShort(header, KEY_LENGTH, key.length);
        LittleEndian.putInt(header, VALUE_LENGTH, value.length);
        CRC32C crc = new CRC32C();
        crc.update(header, KEY_LENGTH, header.length - KEY_LENGTH);
        crc.update(key);
        crc.update(value);
        return (int) crc.getValue();
    }

    /** Spoils an entry's header, so that it can't pass for valid. */
    public static void invalidate(byte[] bytes, int entry) {
        LittleEndian.putInt(bytes, entry + VALUE_LENGTH, -1);
    }

    /** The size that an entry would have. Refuses a key or value past the limits. */
    public int sizeOf(int keyLength, int valueLength) {
        Limits.checkKeyLength(keyLength);
        Limits.check("A value's size in bytes", valueLength, maxValueBytes);
        return headerBytes + keyLength + valueLength;
    }

    /** Writes an entry whose further header fields are already in place. */
    public void write(byte[] bytes, int entry, byte[] key, byte[] value) {
        System.arraycopy(key, 0, bytes, entry + headerBytes, key.length);
        System.arraycopy(value, 0, bytes, entry + headerBytes + key.length, value.length);
        stamp(bytes, entry, key.length, value.length);
    }

    public void write(byte[] bytes, int entry, ByteString key, ByteString value) {
        key.copyTo(bytes, entry + headerBytes);
        value.copyTo(bytes, entry + headerBytes + key.size());
        stamp(bytes, entry, key.size(), value.size());
    }

    private void stamp(byte[] bytes, int entry, int keyLength, int valueLength) {
        LittleEndian.putUnsignedShort(bytes, entry + KEY_LENGTH, keyLength);
        LittleEndian.putInt(bytes, entry + VALUE_LENGTH, valueLength);
        Crc.stamp(bytes, entry, headerBytes + keyLength + valueLength);
    }

    /** The size that an entry's header states, or -1 if it is past the limits or the bytes available. */
    public int statedSize(byte[] bytes, int entry, long available) {
        if (available < headerBytes) {
            return -1;
        }
        int keyLength = keyLength(bytes, entry);
        int valueLength = valueLength(bytes, entry);
        if (keyLength > Limits.KEY_BYTES || valueLength < 0 || valueLength > maxValueBytes) {
            return -1;
        }
        int size = headerBytes + keyLength + valueLength;
        return size <= available ? size : -1;
    }

    /** An entry's size, or -1 unless it lies within the array and matches its checksum. */
    public int verifiedSize(byte[] bytes, int entry) {
        int size = statedSize(bytes, entry, bytes.length - entry);
        return size >= 0 && Crc.matches(bytes, entry, size) ? size : -1;
    }
}
