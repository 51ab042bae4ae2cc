package dev.tarn.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EchoTargetTest {
    @ParameterizedTest
    @CsvSource({"true, 1", "false, 4"})
    void theFloorSendsAsManyMessagesAsTheClient(boolean byPrefix, int messages) {
        Workload workload = Workload.of(
                "keys = 1000\nvalue_bytes = 200\nbatch_keys = 100\nreads_per_second = 1", "by_prefix = " + byPrefix);
        List<byte[]> keys = LongStream.of(new KeyPicker(workload, new SplittableRandom(1), 0).pickBatch())
                .mapToObj(new Corpus(workload)::keyOf)
                .toList();
        assertThat(EchoTarget.parts(keys, 4, byPrefix).keySet()).hasSize(messages);
    }
}
