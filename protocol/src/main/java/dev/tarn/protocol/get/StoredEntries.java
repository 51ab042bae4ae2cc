package dev.tarn.protocol.get;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.batch.LittleEndian;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Takes values out of a reply's entries. Their checksums were made before they were stored, so they cover the whole way. */
final class StoredEntries {
    private final ByteBuf entries;
    private final CRC32C crc = new CRC32C();
    /** The last entry's header and key. */
    private byte[] front = {};

    private long position;

    StoredEntries(ByteBuf entries) {
        this.entries = entries;
    }

    /** The next entry's value. Throws CORRUPT unless the entry is whole, and a value of the key. */
    byte[] next(byte[] key, int entryBytes, boolean inStream) {
        int keyStart = (inStream ? EntryLayout.STREAM : EntryLayout.BASE).headerBytes();
        int valueStart = keyStart + key.length;
        if (entryBytes < valueStart || entryBytes > entries.readableBytes()) {
            throw notRight();
        }
        if (front.length < valueStart) {
            front = new byte[EntryLayout.STREAM.headerBytes() + key.length];
        }
        entries.readBytes(front, 0, valueStart);
        byte[] value = ByteBufUtil.getBytes(entries, entries.readerIndex(), entryBytes - valueStart);
        entries.skipBytes(value.length);
        crc.reset();
        crc.update(front, Integer.BYTES, valueStart - Integer.BYTES);
        crc.update(value);
        if (LittleEndian.getInt(front, 0) != (int) crc.getValue()
                || EntryLayout.keyLength(front, 0) != key.length
                || EntryLayout.valueLength(front, 0) != value.length
                || !Arrays.equals(front, keyStart, valueStart, key, 0, key.length)
                || (inStream && !EntryLayout.isPut(front, 0))) {
            throw notRight();
        }
        position = inStream ? EntryLayout.streamOffset(front, 0) + 1 : 0;
        return value;
    }

    /** Of the last entry, as in {@link GetReply#positions}. */
    long position() {
        return position;
    }

    private static TarnException notRight() {
        return new TarnException(ErrorCode.CORRUPT, "An entry in a get reply is damaged, or is another key's");
    }
}
