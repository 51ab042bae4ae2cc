package dev.tarn.records;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryData;

/** A growing value in Avro's binary encoding, which can be cut back when a branch of a union doesn't fit. */
final class Sink {
    /** In each byte of a varint, the bit that says that another follows. */
    static final long CONTINUATION_BITS = 0x8080808080808080L;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_NUMBER_BYTES = 10;
    /** Room is reserved for so many numbers at their longest, which must stay far below a value's limit. */
    private static final int NUMBERS_AT_ONCE = 4096;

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
        size = putLong(value, bytes, size);
    }

    void writeFloat(float value) {
        reserve(Float.BYTES);
        size += BinaryData.encodeFloat(value, bytes, size);
    }

    void writeDouble(double value) {
        reserve(Double.BYTES);
        size += BinaryData.encodeDouble(value, bytes, size);
    }

    /**
     * Writes the rows of some arrays of numbers. Each row starts with {@code rowBranch}, and each number with its
     * column's branch. A branch is 0, 1, or {@link Branches#NONE}, which takes no byte.
     */
    void writeColumns(int rowBranch, int[] branches, Object[] columns, int from, int to) {
        if (rowBranch == Branches.NONE
                && columns.length == 1
                && branches[0] == Branches.NONE
                && columns[0] instanceof float[] floats) {
            reserve((long) (to - from) * Float.BYTES);
            ByteBuffer.wrap(bytes, size, bytes.length - size)
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asFloatBuffer()
                    .put(floats, from, to - from);
            size += (to - from) * Float.BYTES;
            return;
        }
        int step = NUMBERS_AT_ONCE / Math.max(1, columns.length) + 1;
        for (int row = from; row < to; row += step) {
            int rows = Math.min(step, to - row);
            reserve(rows * (1 + columns.length * (1L + MAX_NUMBER_BYTES)));
            putRows(rowBranch, branches, columns, row, row + rows);
        }
    }

    private void putRows(int rowBranch, int[] branches, Object[] columns, int from, int to) {
        byte[] into = bytes;
        int at = size;
        for (int row = from; row < to; row++) {
            if (rowBranch != Branches.NONE) {
                into[at++] = (byte) (2 * rowBranch);
            }
            for (int i = 0; i < columns.length; i++) {
                if (branches[i] != Branches.NONE) {
                    into[at++] = (byte) (2 * branches[i]);
                }
                Object column = columns[i];
                if (column instanceof float[] floats) {
                    LONGS.set(into, at, (long) Float.floatToRawIntBits(floats[row]));
                    at += Float.BYTES;
                } else if (column instanceof double[] doubles) {
                    LONGS.set(into, at, Double.doubleToRawLongBits(doubles[row]));
                    at += Double.BYTES;
                } else {
                    at = putLong(column instanceof long[] longs ? longs[row] : ((int[]) column)[row], into, at);
                }
            }
        }
        size = at;
    }

    /** Returns the number's end. Avro's encoder branches at each byte, and mispredicts when lengths vary. */
    private static int putLong(long value, byte[] into, int at) {
        long zigzag = (value << 1) ^ (value >> 63);
        if (zigzag >>> 56 != 0) {
            return at + BinaryData.encodeLong(value, into, at);
        }
        long spread = (zigzag & 0xfffffffL) | ((zigzag & 0xfffffff0000000L) << 4);
        spread = (spread & 0x3fff00003fffL) | ((spread & 0xfffc0000fffc000L) << 2);
        spread = (spread & 0x7f007f007f007fL) | ((spread & 0x3f803f803f803f80L) << 1);
        int lastByte = (63 - Long.numberOfLeadingZeros(spread | 1)) >>> 3;
        LONGS.set(into, at, spread | (CONTINUATION_BITS & ((1L << (lastByte * Byte.SIZE)) - 1)));
        return at + lastByte + 1;
    }

    void writeBytes(ByteBuffer value) {
        writeLong(value.remaining());
        copy(value, value.position(), value.limit());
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
