package dev.tarn.log;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * Asks partitions' leaders for their ends in a way that a deposed one can't answer.
 *
 * <p>Metadata that lists a new topic also has every change of leader from before that topic. A consumer fetches the
 * metadata of all its topics together, and never goes back to an older leader epoch. It names that epoch in its question,
 * and a broker in any other refuses. So does a new leader, until it knows that all it took over is saved.
 */
record CurrentEnds(KafkaClients clients, String topic, String newerTopic) {
    /** Outlasts a failover. */
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    CompletableFuture<List<Long>> find(List<Integer> partitions) {
        List<TopicPartition> asked = Lists.transform(partitions, partition -> new TopicPartition(topic, partition));
        return CompletableFuture.supplyAsync(
                () -> ask(asked),
                task -> LogThreads.daemon("tarn-log-ends", task).start());
    }

    private List<Long> ask(List<TopicPartition> partitions) {
        List<TopicPartition> newer = List.of(new TopicPartition(newerTopic, 0));
        Consumer<byte[], byte[]> consumer = clients.sampler();
        try {
            consumer.assign(Lists.newArrayList(Iterables.concat(partitions, newer)));
            consumer.beginningOffsets(newer, PATIENCE);
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions, PATIENCE);
            return partitions.stream()
                    .map(partition -> Objects.requireNonNull(ends.get(partition)))
                    .toList();
        } catch (KafkaException failure) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "No current leader told its end: " + failure, failure);
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }
}
