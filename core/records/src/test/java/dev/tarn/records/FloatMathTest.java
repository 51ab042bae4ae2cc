package dev.tarn.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FloatMathTest {
    @Test
    void agreesWithPlainSumsAtAnyLengthAndAlignment() {
        Random random = new Random(1);
        FloatMath math = new FloatMath();
        for (int count = 70; count >= 0; count--) {
            int start = count % 5;
            ByteBuffer bytes = ByteBuffer.allocate(start + count * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            double[] query = new double[2 + count];
            double dot = 0;
            double squares = 0;
            for (int i = 0; i < count; i++) {
                float value = (float) random.nextGaussian();
                bytes.putFloat(start + i * Float.BYTES, value);
                query[2 + i] = random.nextFloat();
                dot += (double) value * query[2 + i];
                squares += (double) value * value;
            }
            int skipped = start / 2;
            for (ByteBuffer from : List.of(bytes, bytes.asReadOnlyBuffer())) {
                math.load(from.slice(skipped, from.capacity() - skipped), start - skipped, count);
                assertThat(math.dot(query, 2)).isCloseTo(dot, within(1e-12));
                assertThat(math.squares()).isCloseTo(squares, within(1e-12));
            }
        }
    }
}
