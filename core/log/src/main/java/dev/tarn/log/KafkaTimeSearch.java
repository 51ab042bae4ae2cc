package dev.tarn.log;

import com.google.common.primitives.Longs;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Runs a {@link TimeSearch} on each of a topic's partitions, with a consumer and a thread of its own. */
record KafkaTimeSearch(KafkaClients clients, String topic, long timeMs) {
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** @param guesses the time index's answers: saved records, which may lie past the ends, or negative for none */
    CompletableFuture<List<Long>> run(List<Long> starts, List<Long> ends, List<Long> guesses) {
        List<Long> limits = IntStream.range(0, ends.size())
                .mapToObj(i -> Longs.max(starts.get(i), ends.get(i), guesses.get(i) + 1))
                .toList();
        List<TimeSearch> searches = IntStream.range(0, ends.size())
                .mapToObj(i -> new TimeSearch(
                        i, timeMs, starts.get(i), limits.get(i), guesses.get(i) < 0 ? limits.get(i) : guesses.get(i)))
                .toList();
        return CompletableFuture.supplyAsync(
                        () -> search(searches),
                        task -> LogThreads.daemon("tarn-log-search", task).start())
                .thenApply(found -> IntStream.range(0, ends.size())
                        .mapToObj(i -> found.get(i) < limits.get(i) ? found.get(i) : ends.get(i))
                        .toList());
    }

    private List<Long> search(List<TimeSearch> searches) {
        Consumer<byte[], byte[]> consumer = clients.sampler();
        try {
            return TimeSearch.run(searches, offsets -> readTimes(consumer, offsets));
        } catch (KafkaException failure) {
            // Also after a trim, which moves the start under the search.
            throw new TarnException(ErrorCode.UNAVAILABLE, "Reading the log failed: " + failure, failure);
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private Map<Integer, Long> readTimes(Consumer<byte[], byte[]> consumer, Map<Integer, Long> offsets) {
        List<TopicPartition> partitions = offsets.keySet().stream()
                .map(partition -> new TopicPartition(topic, partition))
                .toList();
        consumer.assign(partitions);
        consumer.resume(partitions);
        offsets.forEach((partition, offset) -> consumer.seek(new TopicPartition(topic, partition), offset));
        Map<Integer, Long> times = new HashMap<>();
        long progressNanos = System.nanoTime();
        while (times.size() < offsets.size()) {
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL);
            for (TopicPartition partition : records.partitions()) {
                times.put(
                        partition.partition(), records.records(partition).get(0).timestamp());
                progressNanos = System.nanoTime();
            }
            consumer.pause(records.partitions());
            if (System.nanoTime() - progressNanos > PATIENCE.toNanos()) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The log did not give the records around the cut");
            }
        }
        return times;
    }
}
