package dev.tarn.server.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tarn.records.FloatMath;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VectorFloatMathTest {
    @Test
    void agreesWithTheScalarSumsAtAnyLengthAndAlignment() {
        Random random = new Random(1);
        FloatMath scalar = new FloatMath();
        FloatMath vector = new VectorFloatMath();
        for (int count = 0; count < 70; count++) {
            int start = count % 5;
            ByteBuffer floats = ByteBuffer.allocate(3 + start + count * Float.BYTES)
                    .position(3)
                    .slice()
                    .order(ByteOrder.LITTLE_ENDIAN);
            for (int i = 0; i < count; i++) {
                floats.putFloat(start + i * Float.BYTES, (float) random.nextGaussian());
            }
            double[] query = random.doubles(count + 2).toArray();
            assertThat(vector.dot(floats, start, count, query, 2))
                    .isCloseTo(scalar.dot(floats, start, count, query, 2), within(1e-12));
            assertThat(vector.squares(floats, start, count))
                    .isCloseTo(scalar.squares(floats, start, count), within(1e-12));
        }
    }
}
