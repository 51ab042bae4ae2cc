package dev.tarn.gateway.arrow;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.LongConsumer;
import org.apache.avro.io.Decoder;
import org.jspecify.annotations.Nullable;

/** One of a column's buffers: little-endian numbers, bytes or bits. */
final class Buffer {
    /** Makes the buffers of one batch, and bounds them together. A null takes a byte in Avro, and up to 32 here. */
    static final class Allocator {
        private static final int RESERVE_STEP_BYTES = 16 << 10;

        private final LongConsumer reserve;
        private final long inputBytes;
        private long bytes;
        private long reservedBytes;
        private long inputTaken;
        private long guessedBytes;

        /** @param reserve hears the size that they are about to grow to, and may throw */
        Allocator(LongConsumer reserve, List<byte @Nullable []> values) {
            this.reserve = reserve;
            long sum = 0;
            for (byte[] value : values) {
                sum += value == null ? 0 : value.length;
            }
            inputBytes = sum;
        }

        /** Call it before a value goes into the buffers. */
        void begin(byte[] value) {
            inputTaken += value.length;
        }

        /** What a buffer will come to if the rest of the values are like those so far, so that it need grow only once. */
        private long expected(long size) {
            long guess = inputTaken == 0 ? size : Math.min(inputBytes, (long) (1.02 * size * inputBytes / inputTaken));
            // After an untypical row, each of many columns would claim the whole input's size.
            if (guessedBytes + guess > 2 * inputBytes) {
                return size;
            }
            guessedBytes += guess;
            return guess;
        }

        private void count(long more) {
            bytes += more;
            if (bytes - reservedBytes > RESERVE_STEP_BYTES) {
                reserve.accept(bytes);
                reservedBytes = bytes;
            }
        }

        Buffer newBuffer() {
            return new Buffer(this);
        }
    }

    private final Allocator allocator;
    private ByteBuffer bytes = ByteBuffer.allocate(0);
    private int bits;

    private Buffer(Allocator allocator) {
        this.allocator = allocator;
    }

    int size() {
        return bytes.position();
    }

    /** The buffer to put exactly so many more bytes into. */
    ByteBuffer grow(long more) {
        allocator.count(more);
        if (bytes.remaining() < more) {
            int capacity =
                    (int) Math.max(Math.max(size() + more, allocator.expected(size() + more)), 2L * bytes.capacity());
            bytes = ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN).put(bytes.flip());
        }
        return bytes;
    }

    void addZeros(int count) {
        grow(count).position(size() + count);
    }

    void addBits(boolean bit, int count) {
        int end = bits + count;
        addZeros(Math.ceilDiv(end, Byte.SIZE) - size());
        byte[] array = bytes.array();
        for (int at = bits; bit && at < end; at++) {
            array[at / Byte.SIZE] |= (byte) (1 << at % Byte.SIZE);
        }
        bits = end;
    }

    void copy(Decoder in, long count) throws IOException {
        int start = size();
        in.readFixed(grow(count).array(), start, (int) count);
        bytes.position(start + (int) count);
    }

    void writeTo(OutputStream out) throws IOException {
        out.write(bytes.array(), 0, size());
    }
}
