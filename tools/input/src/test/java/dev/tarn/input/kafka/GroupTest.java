package dev.tarn.input.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupTest {
    private static final TopicPartition SOURCE = new TopicPartition("t", 0);

    @ParameterizedTest
    @ValueSource(strings = {"caught up 5000", "caught up 1000 writing to 300 from 5000 until 25000"})
    void aConfirmedGroupGoesOnOnlyOverABackupFromAfterItsLastWork(String progress) {
        try (MockConsumer<byte[], byte[]> consumer = new MockConsumer<>("none")) {
            consumer.assign(List.of(SOURCE));
            consumer.commitSync(
                    Map.of(SOURCE, new OffsetAndMetadata(200, "tarn-3 dataset d 1 topic id of 1 pass 1 " + progress)));

            assertThat(start(consumer, 6_000)).isEqualTo(200);
            assertThat(start(consumer, 0)).as("of an unknown age").isEqualTo(200);
            assertThatThrownBy(() -> start(consumer, 4_000))
                    .hasMessageContainingAll("1970-01-01T00:00:04Z", "1970-01-01T00:00:05Z");
        }
    }

    private static long start(MockConsumer<byte[], byte[]> consumer, long pushedAsOfMs) {
        return new Group(consumer, "t", new Note.Ends("d", 2, "id"), () -> {}, true, pushedAsOfMs)
                .starts(Set.of(SOURCE))
                .get(SOURCE)
                .position()
                .offset();
    }
}
