package dev.tarn.records;

import java.nio.ByteBuffer;

/** Sums, in double precision, over {@code count} floats that lie in a little-endian buffer from {@code start} on. */
public class FloatMath {
    /** The dot product with the query's elements from {@code from} on. */
    public double dot(ByteBuffer floats, int start, int count, double[] query, int from) {
        double sum = 0;
        int i = 0;
        // Four products are added up before they join the total, so that the additions overlap.
        for (; i + 4 <= count; i += 4) {
            int at = start + i * Float.BYTES;
            int q = from + i;
            sum += (floats.getFloat(at) * query[q] + floats.getFloat(at + 4) * query[q + 1])
                    + (floats.getFloat(at + 8) * query[q + 2] + floats.getFloat(at + 12) * query[q + 3]);
        }
        for (; i < count; i++) {
            sum += floats.getFloat(start + i * Float.BYTES) * query[from + i];
        }
        return sum;
    }

    public double squares(ByteBuffer floats, int start, int count) {
        double sum = 0;
        for (int i = 0; i < count; i++) {
            double value = floats.getFloat(start + i * Float.BYTES);
            sum += value * value;
        }
        return sum;
    }
}
