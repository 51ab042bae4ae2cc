package dev.tarn.records;

import dev.tarn.protocol.Limits;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.avro.io.BinaryData;

/** A growing value in Avro's binary encoding, which can be cut back when a branch of a union doesn't fit. */
final class Sink {
    private static final int MAX_NUMBER_BYTES = 10;

    private byte[] bytes = new byte[128];
    private int size;

    /** Starts a value with its schema id, an unsigned varint. */
    static Sink forValue(int schemaId) {
        Sink sink = new Sink();
        int rest = schemaId;
        for (; rest >= 0x80; rest >>>= 7) {
            sink.bytes[sink.size++] = (byte) (rest | 0x80);
        }
        sink.bytes[sink.size++] = (byte) rest;
        return sink;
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

    void copy(ByteBuffer source, int from, int to) {
        reserve(to - from);
        source.get(from, bytes, size, to - from);
        size += to - from;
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

    private void reserve(int more) {
        long needed = (long) size + more;
        if (needed > bytes.length) {
            Limits.check("A value's size in bytes", needed, Limits.REQUEST_BYTES);
            bytes = Arrays.copyOf(bytes, (int) Math.max(needed + MAX_NUMBER_BYTES, 2L * bytes.length));
        }
    }
}
