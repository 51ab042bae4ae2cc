package dev.tarn.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleTest {
    /** Each value is bytes that all share, which only a dictionary can save, and then random ones. */
    @ParameterizedTest
    @CsvSource({
        "1000, 9000, 6000, true",
        "1000, 6000, 9000, false",
        "1000, 0, 15000, false",
        "500, 9000, 6000, false",
        "10000, 3000, 100, false",
        "70, 900000, 0, true",
        "0, 0, 0, false"
    })
    void compressionPaysForManyLargeValuesThatShrinkToHalf(int values, int sharedBytes, int ownBytes, boolean pays) {
        Random random = new Random(1);
        byte[] shared = new byte[sharedBytes];
        random.nextBytes(shared);
        Sample sample = new Sample();
        IntStream.range(0, values).forEach(i -> {
            byte[] value = new byte[sharedBytes + ownBytes];
            random.nextBytes(value);
            System.arraycopy(shared, 0, value, 0, sharedBytes);
            sample.add(value);
        });
        assertThat(sample.pays()).isEqualTo(pays);

        Sample gathered = new Sample();
        gathered.addAll(sample.thinned(896 << 10));
        assertThat(gathered.pays()).as("from a task of Spark").isEqualTo(pays);
    }

    @Test
    void longKeysFillItToo() {
        Sample sample = new Sample();
        int rows = 1;
        while (sample.add(new byte[1024], new byte[8])) {
            rows++;
        }
        assertThat(rows).isLessThan(8 << 10);
    }
}
