package dev.tarn.records;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryData;

/** A growing value in Avro's binary encoding, which can be cut back when a branch of a union doesn't fit. */
final class Sink {
    private static final int MAX_NUMBER_BYTES = 10;
    private static final int ITEM_SLACK = 4;

    private byte[] bytes = new byte[128];
    private int size;
    private long spent;

    /** Starts a value with its schema id, an unsigned varint, which a {@linkplain MixedRows mixed row} pads. */
    static Sink forValue(int schemaId, boolean mixed) {
        Sink sink = new Sink();
        int rest = schemaId;
        for (; rest >= (mixed ? 1 : 0x80); rest >>>= 7) {
            sink.bytes[sink.size++] = (byte) (rest | 0x80);
        }
        sink.bytes[sink.size++] = (byte) rest;
        return sink;
    }

    /** Counts items that were written or tried. See {@link Cursor#itemLimit}. */
    void spend(int items) {
        spent += items;
        if (spent > ITEM_SLACK * Cursor.itemLimit(bytes.length)) {
            throw new TarnException(
                    ErrorCode.TOO_LARGE,
                    "A value has too many items for its size: nulls and empty records that take no room, or unions"
                            + " that fit it only after many tries");
        }
    }

    int size() {
        return size;
    }

    void truncate(int to) {
        size = to;
    }

    void writeBoolean(boolean value) {
        reserve(1);
        size += BinaryData.encodeBoolean(value, bytes, size);
    }

    void writeLong(long value) {
        reserve(MAX_NUMBER_BYTES);
        size += BinaryData.encodeLong(value, bytes, size);
    }

    void writeFloat(float value) {
        reserve(Float.BYTES);
        size += BinaryData.encodeFloat(value, bytes, size);
    }

    void writeDouble(double value) {
        reserve(Double.BYTES);
        size += BinaryData.encodeDouble(value, bytes, size);
    }

    void writeBytes(byte[] value) {
        writeLong(value.length);
        writeRaw(value);
    }

    void writeRaw(byte[] value) {
        reserve(value.length);
        System.arraycopy(value, 0, bytes, size, value.length);
        size += value.length;
    }

    /** Writes the bytes from {@code start} on so many more times. */
    void repeatFrom(int start, int times) {
        int length = size - start;
        reserve((long) length * times);
        for (int i = 0; length > 0 && i < times; i++, size += length) {
            System.arraycopy(bytes, start, bytes, size, length);
        }
    }

    void writeRaw(Sink other) {
        copy(other.toBuffer(), 0, other.size);
    }

    /** Copies the next value as it is. */
    void copy(Cursor in, Schema type) {
        int start = in.position();
        in.skip(type);
        copy(in.buffer(), start, in.position());
    }

    void copy(ByteBuffer source, int from, int to) {
        reserve(to - from);
        source.get(from, bytes, size, to - from);
        size += to - from;
    }

    /** Shares the bytes, so nothing more may be written. */
    ByteBuffer toBuffer() {
        return ByteBuffer.wrap(bytes, 0, size);
    }

    byte[] toBytes() {
        return Arrays.copyOf(bytes, size);
    }

    /** The bytes of a value that is about to be written, which must be within the limit. */
    byte[] toValue() {
        byte[] value = toBytes();
        Limits.checkValue(value);
        return value;
    }

    private void reserve(long more) {
        long needed = size + more;
        if (needed > bytes.length) {
            Limits.check("A value's size in bytes", needed, Limits.REQUEST_BYTES);
            bytes = Arrays.copyOf(bytes, (int) Math.max(needed + MAX_NUMBER_BYTES, 2L * bytes.length));
        }
    }
}
