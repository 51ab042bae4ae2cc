package dev.tarn.records;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.tarn.protocol.batch.LittleEndian;
import java.nio.charset.StandardCharsets;

/**
 * Writes a float as JSON, with the fewest digits that read back as the same float. Embeddings make this most of the work
 * in a large answer. From 0.001 to 10 million, a float times the power of ten that it needs is exact as a double, so
 * there the digits take a few multiplications, and none of the JDK's general method.
 */
final class FloatText {
    /** Enough for any float and a comma, and for the zeros that are written past its end. */
    static final int MAX_BYTES = 20;

    private static final float LOWEST = 1e-3f;
    private static final float BEYOND = 1e7f;
    private static final int LOWEST_EXPONENT = Math.getExponent(LOWEST);

    /** By binary exponent: the lowest power of ten, that scales the gap between two floats to 1 or more. */
    private static final double[] SCALES = new double[Math.getExponent(BEYOND) - LOWEST_EXPONENT + 1];

    static {
        for (int i = 0; i < SCALES.length; i++) {
            float gap = Math.ulp(Math.scalb(1f, LOWEST_EXPONENT + i));
            SCALES[i] = 1;
            while (gap * SCALES[i] < 1) {
                SCALES[i] *= 10;
            }
        }
    }

    private FloatText() {}

    /** Returns where the text ends. NaN and the infinities are strings. */
    static int write(float value, byte[] out, int start) {
        float size = Math.abs(value);
        if (!(size >= LOWEST && size < BEYOND) && size != 0) {
            return writeAny(value, out, start);
        }
        double scale = SCALES[Math.max(0, Math.getExponent(size) - LOWEST_EXPONENT)];
        double scaled = size * scale;
        // The nearest whole number always reads back, and at most one multiple of ten does.
        double tens = 10 * Math.rint(scaled * 0.1);
        double digits = Math.abs(tens - scaled) < Math.ulp(size) * scale / 2 ? tens : Math.rint(scaled);

        int whole = (int) size;
        out[start] = '-';
        int point = NumberOutput.outputInt(whole, out, start + (Float.floatToRawIntBits(value) >>> 31));
        out[point] = '.';
        return writeFraction((long) ((digits - whole * scale) * (1e10 / scale)), out, point + 1);
    }

    /** Writes ten decimal places, less their trailing zeros, but at least one. */
    private static int writeFraction(long places, byte[] out, int start) {
        int firstTwo = (int) (places / 100_000_000);
        long lastEight = eightDigits(places % 100_000_000);
        out[start] = (byte) ('0' + firstTwo / 10);
        out[start + 1] = (byte) ('0' + firstTwo % 10);
        LittleEndian.putLong(out, start + 2, lastEight | 0x3030_3030_3030_3030L);
        int zeros = Long.numberOfLeadingZeros(lastEight) / Byte.SIZE;
        return start + (lastEight == 0 && firstTwo % 10 == 0 ? 1 : 10 - zeros);
    }

    /** A digit in each byte, the first in the lowest. Each step halves all groups of digits with one multiplication. */
    private static long eightDigits(long number) {
        long fours = number / 10_000 | number % 10_000 << 32;
        long hundreds = (fours * 5243 >>> 19) & 0x7F_0000_007FL;
        long twos = hundreds | (fours - 100 * hundreds) << 16;
        long tens = (twos * 103 >>> 10) & 0x000F_000F_000F_000FL;
        return tens | (twos - 10 * tens) << 8;
    }

    private static int writeAny(float value, byte[] out, int start) {
        String text = Float.isFinite(value) ? Float.toString(value) : "\"" + value + "\"";
        System.arraycopy(text.getBytes(StandardCharsets.US_ASCII), 0, out, start, text.length());
        return start + text.length();
    }
}
