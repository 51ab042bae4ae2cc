package dev.tarn.log.span;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What a leader puts before a record of a span. To Protobuf it is an unknown field, so whatever reads no values needn't know of it.
 *
 * @param isShrunk whether the put needs the dictionary. If not, it is a part of that
 * @param distance how many offsets earlier the span began
 * @param checksum of the span's earlier parts
 */
public record SpanTag(boolean isShrunk, int distance, int checksum) {
    static final int BYTES = 12;

    /** Field 29 of a StreamRecord, and its length. */
    private static final ByteBuffer START = ByteBuffer.wrap(new byte[] {(byte) 0xEA, 1, BYTES - 3});

    /** Null for a record without one. */
    public static @Nullable SpanTag of(ByteBuffer record) {
        int at = record.position();
        if (record.remaining() < BYTES
                || record.get(at) != START.get(0)
                || !record.slice(at, START.capacity()).equals(START)) {
            return null;
        }
        ByteBuffer fields = record.slice(at + START.capacity(), BYTES - START.capacity());
        return new SpanTag(fields.get() != 0, fields.getInt(), fields.getInt());
    }

    byte[] before(ByteString record) {
        ByteBuffer tagged = ByteBuffer.allocate(BYTES + record.size())
                .put(START.duplicate())
                .put((byte) (isShrunk ? 1 : 0))
                .putInt(distance)
                .putInt(checksum);
        record.copyTo(tagged);
        return tagged.array();
    }

    /** The checksum that the span's next tag has, if this is the tag of that part. */
    static int checksumAfter(byte[] taggedPart) {
        CRC32C crc = new CRC32C();
        crc.update(taggedPart);
        return (int) crc.getValue();
    }
}
