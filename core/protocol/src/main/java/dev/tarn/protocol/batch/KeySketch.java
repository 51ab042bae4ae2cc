package dev.tarn.protocol.batch;

import com.google.protobuf.ByteString;
import dev.tarn.protocol.KeyHash;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** A HyperLogLog of a push's keys. It tells to about a tenth how many different keys some pushes have together. Any thread may add. */
public final class KeySketch {
    private static final int INDEX_BITS = 7;
    private static final int REGISTERS = 1 << INDEX_BITS;
    private static final double ALPHA = 0.7213 / (1 + 1.079 / REGISTERS);

    private final AtomicIntegerArray ranks = new AtomicIntegerArray(REGISTERS);

    public static boolean isOne(ByteString bytes) {
        return bytes.size() == REGISTERS;
    }

    public void add(byte[] key) {
        long hash = KeyHash.of(key);
        raise((int) hash & (REGISTERS - 1), 1 + Long.numberOfTrailingZeros(hash >>> INDEX_BITS));
    }

    /** Adds the keys of another sketch. */
    public void addAll(ByteString other) {
        for (int register = 0; register < REGISTERS; register++) {
            raise(register, other.byteAt(register));
        }
    }

    public double estimate() {
        double sum = 0;
        int empty = 0;
        for (int register = 0; register < REGISTERS; register++) {
            sum += Math.scalb(1.0, -ranks.get(register));
            empty += ranks.get(register) == 0 ? 1 : 0;
        }
        double raw = ALPHA * REGISTERS * REGISTERS / sum;
        return raw > 2.5 * REGISTERS || empty == 0 ? raw : REGISTERS * Math.log((double) REGISTERS / empty);
    }

    public ByteString toBytes() {
        byte[] bytes = new byte[REGISTERS];
        for (int register = 0; register < REGISTERS; register++) {
            bytes[register] = (byte) ranks.get(register);
        }
        return ByteString.copyFrom(bytes);
    }

    /** Nearly every call only reads, so threads don't contend. */
    private void raise(int register, int rank) {
        if (ranks.get(register) < rank) {
            ranks.accumulateAndGet(register, rank, Math::max);
        }
    }
}
