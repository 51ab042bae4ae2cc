package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Throwables;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.WriteRules;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link TopicFeed} between a user's Kafka cluster and a dataset. */
public final class Ingest {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final long ASK_ENDS_EVERY_MS = 5_000;

    /** How a message's key names a row. */
    public enum KeyFormat {
        TEXT,
        JSON
    }

    /**
     * What to read.
     *
     * @param consumer Kafka's settings, {@code bootstrap.servers} among them
     * @param avroSchema the schema of the values; null for JSON
     * @param keys null to learn it from the messages
     * @param skipBad whether to pass over a message that doesn't fit, rather than stop at it
     * @param once whether to stop after the messages that are there at the start
     * @param fromBeginning whether a group without offsets may replay the topic over writes that the dataset has
     * @param confirm whether to go on where a delete may have been missed, or a batch may count twice
     */
    public record Options(
            String topic,
            Map<String, String> consumer,
            @Nullable Schema avroSchema,
            @Nullable KeyFormat keys,
            WriteRules rules,
            boolean skipBad,
            boolean once,
            boolean fromBeginning,
            boolean confirm) {}

    /** Messages read, of which some were skipped, and writes saved. A batch combines the writes of each key. */
    public record Counts(long messages, long skipped, long writes) {}

    private final Options options;
    private final Dataset dataset;
    private final SourceTopic topic;
    private final DatasetSink sink;

    public Ingest(TarnClient client, String name, Options options) {
        Schema avro = options.avroSchema;
        SchemaPlan schemas = new SchemaPlan(
                await(client.admin().describe(name)),
                avro == null || !options.rules.hasOnlyFields() ? Map.of() : Map.of(avro, "The Avro schema"));
        this.options = options;
        dataset = schemas.dataset();
        // With the id in the group's name, a dataset that is made again starts from the topic's beginning.
        topic = new SourceTopic(
                options.topic, "tarn-" + name + "-" + Long.toHexString(dataset.getId()), options.consumer);
        sink = new DatasetSink(client, schemas, topic, options);
        schemas.register(client.admin());
    }

    /** Returns when told to stop, between two batches. */
    public Counts run(BooleanSupplier stop) {
        try (sink;
                Consumer<byte[], byte[]> consumer = topic.newConsumer()) {
            long endsMs = sink.nowMs();
            Map<TopicPartition, Long> ends = consumer.endOffsets(topic.partitions(consumer));
            refuseUnaskedReplay(consumer, ends.keySet());
            boolean ordered = !dataset.getSpec().getOrderBy().isEmpty();
            TopicFeed feed = new TopicFeed(consumer, options.topic, topic.feedName(), ordered, sink);
            while (!stop.getAsBoolean()) {
                try {
                    long nowMs = sink.nowMs();
                    if (!options.once && nowMs - endsMs >= ASK_ENDS_EVERY_MS) {
                        ends = consumer.endOffsets(consumer.assignment());
                        endsMs = nowMs;
                    }
                    feed.step(ends, endsMs);
                    if (options.once && feed.hasSaved(ends)) {
                        break;
                    }
                } catch (NoOffsetForPartitionException e) {
                    consumer.seekToBeginning(e.partitions());
                } catch (TimeoutException e) {
                    LOG.warn("The topic's cluster doesn't answer; trying again: {}", e.getMessage());
                }
            }
            feed.finish();
            return sink.counts(feed.writes());
        } catch (KafkaException e) {
            Throwable cause = Throwables.getRootCause(e);
            throw cause instanceof TarnException known
                    ? known
                    : new TarnException(
                            ErrorCode.UNAVAILABLE, "Can't read topic " + options.topic + ": " + cause.getMessage(), e);
        }
    }

    /** Kafka forgets an idle group's offsets, after a week by default, and the next run then looks like a first one. */
    private void refuseUnaskedReplay(Consumer<byte[], byte[]> consumer, Set<TopicPartition> partitions) {
        if (dataset.getStreamed()
                && !options.fromBeginning
                && consumer.committed(partitions).values().stream().allMatch(Objects::isNull)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    dataset.getSpec().getName() + " has streamed writes, but the consumer group has no offsets in "
                            + options.topic + ": it is new to the topic, or they have expired. Old messages would"
                            + " overwrite newer values, and expired ones be missed. To go ahead, add --from-beginning");
        }
    }
}
