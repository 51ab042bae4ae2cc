package dev.tarn.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FloatTextTest {
    /** {@code -Dtarn.long=true} tries every float. */
    @Test
    void floatsReadAsTheJdkWritesThem() {
        int stride = Boolean.getBoolean("tarn.long") ? 1 : 4099;
        assertLikeJdk(LongStream.range(0, (1L << 32) / stride).mapToInt(step -> (int) (step * stride)));
    }

    @Test
    void soDoRoundNumbersAndTheirNeighbours() {
        assertLikeJdk(IntStream.rangeClosed(-30, 30)
                .flatMap(power -> IntStream.of(
                        Float.floatToIntBits(Math.scalb(1f, power)),
                        Float.floatToIntBits(Float.parseFloat("1e" + power)),
                        Float.floatToIntBits(power / 20f)))
                .flatMap(bits -> IntStream.of(bits - 1, bits, bits + 1, bits ^ Integer.MIN_VALUE)));
    }

    @Test
    void whatIsNoNumberIsAString() {
        assertThat(text(Float.NaN) + text(Float.NEGATIVE_INFINITY)).isEqualTo("\"NaN\"\"-Infinity\"");
    }

    private static void assertLikeJdk(IntStream bits) {
        assertThat(bits.parallel()
                        .mapToObj(Float::intBitsToFloat)
                        .filter(value -> Float.isFinite(value) && !text(value).equals(Float.toString(value)))
                        .findAny())
                .isEmpty();
    }

    private static String text(float value) {
        byte[] out = new byte[FloatText.MAX_BYTES];
        return new String(out, 0, FloatText.write(value, out, 0), US_ASCII);
    }
}
