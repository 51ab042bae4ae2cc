package dev.tarn.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Write;
import dev.tarn.proto.StreamRecord;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PutPackerTest {
    private final PutPacker packer = new PutPacker();
    private final StreamRecord zeros = Write.put(new byte[1], new byte[1000]).record();

    @Test
    void aMixOfValuesIsAllTried() {
        for (int i = 0; i < 100; i++) {
            assertThat(packer.pack(noise()).getPacked()).isFalse();
            assertThat(packer.pack(zeros).getPacked()).isTrue();
        }
    }

    @Test
    void afterMuchNoiseItTriesFewAndSoonNoticesAChange() {
        IntStream.range(0, 50_000).forEach(i -> packer.pack(noise()));
        assertThat(IntStream.range(0, 1000)
                        .filter(i -> !packer.pack(zeros).getPacked())
                        .count())
                .isBetween(1L, 127L);
    }

    private static StreamRecord noise() {
        byte[] value = new byte[300];
        new Random(1).nextBytes(value);
        return Write.put(new byte[1], value).record();
    }
}
