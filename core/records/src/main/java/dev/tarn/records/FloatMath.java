package dev.tarn.records;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Sums over a run of floats, in double precision and without garbage. Eight products are added up before they join the total, so that
 * the additions overlap. Another order would change the last bits, in which all servers agree. For one thread.
 */
final class FloatMath {
    private static final VarHandle FLOAT = MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = {};
    private int start;
    private int count;

    /** Takes so many little-endian floats from {@code from} on. They are read in place if the buffer has an array. */
    void load(ByteBuffer buffer, int from, int floats) {
        count = floats;
        if (buffer.hasArray()) {
            bytes = buffer.array();
            start = buffer.arrayOffset() + from;
        } else {
            bytes = new byte[floats * Float.BYTES];
            start = 0;
            buffer.get(from, bytes);
        }
    }

    /** The dot product with the other's elements from {@code from} on. */
    double dot(double[] other, int from) {
        double sum = 0;
        int i = 0;
        for (; i < count - 7; i += 8) {
            int j = from + i;
            sum += ((at(i) * other[j] + at(i + 1) * other[j + 1])
                            + (at(i + 2) * other[j + 2] + at(i + 3) * other[j + 3]))
                    + ((at(i + 4) * other[j + 4] + at(i + 5) * other[j + 5])
                            + (at(i + 6) * other[j + 6] + at(i + 7) * other[j + 7]));
        }
        for (; i < count; i++) {
            sum += at(i) * other[from + i];
        }
        return sum;
    }

    double squares() {
        double sum = 0;
        int i = 0;
        for (; i < count - 7; i += 8) {
            sum += ((square(i) + square(i + 1)) + (square(i + 2) + square(i + 3)))
                    + ((square(i + 4) + square(i + 5)) + (square(i + 6) + square(i + 7)));
        }
        for (; i < count; i++) {
            sum += square(i);
        }
        return sum;
    }

    private double square(int index) {
        double value = at(index);
        return value * value;
    }

    private double at(int index) {
        return (float) FLOAT.get(bytes, start + index * Float.BYTES);
    }
}
