package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tarn.input.kafka.Partitioners.Keyed;
import dev.tarn.known.KnownBug;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionersTest {
    private static final int KEYS = 10_000;

    private final ListMultimap<Integer, Keyed> topic = ArrayListMultimap.create();

    @ParameterizedTest
    @CsvSource({"1,2,10,true", "3,4,4,true", "3,4,9000,true", "3,4,9000,false", "4,4,9000,true"})
    void aProcessThatReadsOnePartitionFindsAGrowthIfOrderMatters(
            int before, int after, int changed, boolean needsOrder) {
        send(KEYS, before, false);
        send(changed, after, needsOrder);
        assertThat(findsAMovedKey(after)).isEqualTo(needsOrder && after > before);
    }

    @Test
    void findsKeysThatMoveWhileTheirOldPartitionIsRead() {
        send(KEYS, 1, true);
        Partitioners check =
                new Partitioners(2, (other, reader) -> topic.get(other).forEach(reader));
        assertThat(topic.get(0)).allMatch(message -> check.movedTo(message, 0).isEmpty());
        send(10, 2, true);
        check.forgetTails();
        assertThat(topic.get(0)).anyMatch(message -> check.movedTo(message, 0).isPresent());
    }

    @Test
    void aProducersOwnRuleIsNoGrowth() {
        IntStream.range(0, KEYS).forEach(key -> topic.put(key % 3, message(key, true)));
        assertThat(findsAMovedKey(3)).isFalse();
        assertThat(findsAMovedKey(4)).as("with an empty last partition").isFalse();
    }

    @Test
    @KnownBug(value = "W647", failsWith = "a growth under a producer's own rule")
    void aGrowthUnderAProducersOwnRuleIsFound() {
        IntStream.of(3, 4)
                .forEach(count -> IntStream.range(0, KEYS).forEach(key -> topic.put(key % count, message(key, true))));
        assertThat(findsAMovedKey(4)).as("a growth under a producer's own rule").isTrue();
    }

    private boolean findsAMovedKey(int count) {
        return IntStream.range(0, count).anyMatch(partition -> {
            Partitioners check = new Partitioners(
                    count,
                    (other, reader) ->
                            topic.get(other).reversed().stream().limit(500).forEach(reader));
            return topic.get(partition).stream()
                    .anyMatch(message -> check.movedTo(message, partition).isPresent());
        });
    }

    private void send(int keys, int count, boolean needsOrder) {
        IntStream.range(0, keys)
                .mapToObj(key -> message(key, needsOrder))
                .forEach(
                        message -> topic.put(BuiltInPartitioner.partitionForKey(message.messageKey(), count), message));
    }

    private static Keyed message(int number, boolean needsOrder) {
        byte[] key = ("k" + number).getBytes(UTF_8);
        return new Keyed(key, key, needsOrder);
    }
}
