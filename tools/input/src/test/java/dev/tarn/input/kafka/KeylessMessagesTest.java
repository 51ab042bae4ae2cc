package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Ints;
import dev.tarn.known.KnownBug;
import dev.tarn.protocol.Confirmed;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

class KeylessMessagesTest {
    private final Growth growth = new Growth("t", List.of(), Confirmed.NONE);

    @Test
    @KnownBug(value = "W647", failsWith = "the moved rows that passed")
    void aRunningFeedNoticesEveryRowThatMoves() {
        growth.start(Map.of(), 2);
        IntStream.range(0, 400_000).forEach(key -> put(0, key));

        assertThat(IntStream.range(0, 50).filter(key -> catchThrowable(() -> put(1, key)) == null))
                .as("the moved rows that passed")
                .isEmpty();
    }

    private void put(int partition, int key) {
        growth.requireOnePartition(
                new Backlog.Keyed(
                        new ConsumerRecord<>("t", partition, key, null, new byte[0]), Ints.toByteArray(key), true),
                null);
    }
}
