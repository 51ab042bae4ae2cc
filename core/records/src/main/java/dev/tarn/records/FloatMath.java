package dev.tarn.records;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Sums over a run of floats, in double precision. The products have a loop of their own, which the compiler vectorizes. It
 * may not reorder a sum. For one thread.
 */
final class FloatMath {
    private final float[] floats;
    private final double[] products;
    private int count;

    FloatMath(int maxCount) {
        floats = new float[maxCount];
        products = new double[maxCount];
    }

    /** Takes so many little-endian floats from {@code start} on. */
    void load(ByteBuffer bytes, int start, int count) {
        this.count = count;
        bytes.slice(start, count * Float.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .get(floats, 0, count);
    }

    /** The dot product with the other's elements from {@code from} on. */
    double dot(float[] other, int from) {
        double[] p = products;
        for (int i = 0; i < count; i++) {
            p[i] = (double) floats[i] * other[from + i];
        }
        double sum = 0;
        int i = 0;
        // Eight products are added up before they join the total, so that the additions overlap.
        for (; i < count - 7; i += 8) {
            sum += ((p[i] + p[i + 1]) + (p[i + 2] + p[i + 3])) + ((p[i + 4] + p[i + 5]) + (p[i + 6] + p[i + 7]));
        }
        for (; i < count; i++) {
            sum += p[i];
        }
        return sum;
    }

    double squares() {
        return dot(floats, 0);
    }
}
