package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tarn.input.kafka.Backlog.Keyed;
import dev.tarn.input.kafka.Backlog.Stretch;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BacklogTest implements Backlog.Reader {
    private static final int KEYS = 10_000;

    private final ListMultimap<Integer, Keyed> topic = ArrayListMultimap.create();
    private long mostBytes = 1 << 20;
    private int passes;
    private List<Long> saved = List.of();
    private boolean keysNameRows = true;
    private long nowMs;

    @ParameterizedTest
    @CsvSource({"1,2,10,true", "3,4,4,true", "3,4,9000,true", "3,4,9000,false", "4,4,9000,true"})
    void aProcessThatReadsOnePartitionFindsAGrowthIfOrderMatters(
            int before, int after, int changed, boolean needsOrder) {
        send(0, KEYS, before, false);
        send(0, changed, after, needsOrder);
        assertThat(findsAMovedKey(after)).isEqualTo(needsOrder && after > before);
        assertThat(passes > 0).as("whether it read ahead").isEqualTo(after > before);
    }

    @Test
    void findsKeysThatMoveWhileTheirOldPartitionIsRead() {
        send(0, KEYS, 1, true);
        Backlog check = backlog(2);
        assertThat(topic.get(0)).allMatch(keyed -> check.findMoved(keyed).isEmpty());
        send(0, 10, 2, true);
        check.endBatch();
        assertThat(topic.get(0)).anyMatch(keyed -> check.findMoved(keyed).isPresent());
    }

    @Test
    void aProducersOwnRuleIsNoGrowth() {
        IntStream.range(0, KEYS).forEach(key -> put(key % 3, key, true));
        assertThat(findsAMovedKey(3)).isFalse();
        assertThat(findsAMovedKey(4)).as("with an empty last partition").isFalse();
    }

    @Test
    void aGrowthUnderAProducersOwnRuleIsFound() {
        IntStream.of(3, 4).forEach(count -> IntStream.range(0, KEYS).forEach(key -> put(key % count, key, true)));
        assertThat(findsAMovedKey(4)).isTrue();
    }

    @Test
    void aGrowthDoesNotMatterToKeysThatAreWrittenOnce() {
        send(0, KEYS, 3, true);
        send(KEYS, 2 * KEYS, 4, true);
        assertThat(findsAMovedKey(4)).isFalse();
    }

    @Test
    void anyOneMovedKeyIsFoundThoughTheKeysDoNotFitInMemory() {
        mostBytes = 20_000;
        IntStream.range(0, KEYS).forEach(key -> put(0, key, false));
        for (int key = 0; key < KEYS; key += 97) {
            topic.removeAll(1);
            put(1, key, true);
            assertThat(findsAMovedKey(2)).as("key %d", key).isTrue();
        }
    }

    @ParameterizedTest
    @CsvSource({"1048576,0,false", "20000,0,false", "1048576,660000,false", "1048576,0,true"})
    void aRunningFeedNoticesEveryRowThatMovesBeforeItsOlderMessageIsSaved(long bytes, long laterMs, boolean hasKeys) {
        mostBytes = bytes;
        keysNameRows = !hasKeys;
        for (int moved = 0; moved < 50; moved++) {
            topic.clear();
            saved = List.of(0L, 0L);
            Backlog running = backlog(2);
            IntStream.range(0, KEYS).forEach(key -> putUnplaced(0, key, hasKeys));
            assertThat(topic.get(0)).allMatch(keyed -> running.findMoved(keyed).isEmpty());
            saved = ends(2);
            nowMs += laterMs;
            running.endBatch();

            putUnplaced(1, moved, hasKeys);
            putUnplaced(0, moved, hasKeys);
            assertThat(running.findMoved(topic.get(0).getLast()))
                    .as("row %d", moved)
                    .isPresent();
        }
    }

    @Test
    void aRunningFeedReadsNothingAgainForAdditionsWithoutKeys() {
        Backlog running = backlog(2);
        assertThat(running.findMoved(new Keyed(new ConsumerRecord<>("t", 0, 0, null, null), bytes(1), false)))
                .isEmpty();
        assertThat(passes).isZero();
    }

    /** Its Kafka key, if it has one, is not the row's, and is where Java's partitioner puts it. */
    private void putUnplaced(int partition, int row, boolean hasKey) {
        byte[] key = !hasKey
                ? null
                : IntStream.range(0, KEYS)
                        .mapToObj(BacklogTest::bytes)
                        .filter(other -> BuiltInPartitioner.partitionForKey(other, 2) == partition)
                        .findFirst()
                        .orElseThrow();
        topic.put(
                partition,
                new Keyed(
                        new ConsumerRecord<>(
                                "t", partition, topic.get(partition).size(), key, null),
                        bytes(row),
                        true));
    }

    private boolean findsAMovedKey(int count) {
        return IntStream.range(0, count).anyMatch(partition -> {
            Backlog check = backlog(count);
            return topic.get(partition).stream()
                    .anyMatch(keyed -> check.findMoved(keyed).isPresent());
        });
    }

    /** Other processes have read all of their partitions already. */
    private Backlog backlog(int count) {
        return new Backlog(
                ends(count).stream()
                        .map(end -> new Stretch(0, end, end, Long.MAX_VALUE))
                        .toList(),
                this,
                mostBytes);
    }

    private List<Long> ends(int count) {
        return IntStream.range(0, count)
                .mapToObj(partition -> (long) topic.get(partition).size())
                .toList();
    }

    private void send(int from, int to, int count, boolean needsOrder) {
        IntStream.range(from, to)
                .forEach(key -> put(BuiltInPartitioner.partitionForKey(bytes(key), count), key, needsOrder));
    }

    private void put(int partition, int key, boolean needsOrder) {
        topic.put(
                partition,
                new Keyed(
                        new ConsumerRecord<>(
                                "t", partition, topic.get(partition).size(), bytes(key), null),
                        bytes(key),
                        needsOrder));
    }

    private static byte[] bytes(int key) {
        return ("k" + key).getBytes(UTF_8);
    }

    @Override
    public List<Long> offsetsAt(long timeMs, int partitions) {
        return saved.isEmpty() ? Collections.nCopies(partitions, 0L) : ends(partitions);
    }

    @Override
    public List<Long> read(List<Long> from, List<Long> to, Predicate<Keyed> reader) {
        passes++;
        var _ = topic.values().stream()
                .filter(keyed ->
                        keyed.message().offset() >= from.get(keyed.message().partition()))
                .allMatch(reader);
        return ends(from.size());
    }

    @Override
    public List<Long> saved(int partitions) {
        return saved;
    }

    @Override
    public boolean keysNameRows() {
        return keysNameRows;
    }

    @Override
    public long nowMs() {
        return nowMs;
    }
}
