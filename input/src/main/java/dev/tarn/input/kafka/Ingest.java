package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.client.TarnClient;
import dev.tarn.client.Write;
import dev.tarn.client.WriteResult;
import dev.tarn.input.kafka.MessageDecoder.Change;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.SchemaPlan;
import dev.tarn.records.DatasetCodec;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link TopicFeed} between a user's Kafka cluster and a dataset. */
public final class Ingest {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final Duration FIRST_CONTACT = Duration.ofSeconds(15);

    /**
     * What to read.
     *
     * @param consumer Kafka's settings, {@code bootstrap.servers} among them
     * @param avroSchema the schema of the values; null for JSON
     * @param skipBad whether to pass over a message that doesn't fit, rather than stop at it
     * @param once whether to stop after the messages that are there at the start
     * @param fromBeginning whether a group without offsets may replay the topic over writes that the dataset has
     */
    public record Options(
            String topic,
            Map<String, String> consumer,
            @Nullable Schema avroSchema,
            boolean skipBad,
            boolean once,
            boolean fromBeginning) {}

    /** Messages read, of which some were skipped, and writes saved. Of a key's messages in a batch, one is written. */
    public record Counts(long messages, long skipped, long writes) {}

    private final TarnClient client;
    private final Options options;
    private final SchemaPlan schemas;
    private final Dataset dataset;
    private final MessageDecoder decoder;
    private long messages;
    private long skipped;

    public Ingest(TarnClient client, String name, Options options) {
        Schema avro = options.avroSchema;
        this.schemas = new SchemaPlan(
                await(client.admin().describe(name)), avro == null ? Map.of() : Map.of(avro, "The Avro schema"));
        schemas.register(client.admin());
        this.client = client;
        this.options = options;
        this.dataset = schemas.dataset();
        this.decoder = new MessageDecoder(DatasetCodec.of(dataset), avro);
    }

    /** Returns when told to stop, between two batches. */
    public Counts run(BooleanSupplier stop) {
        try (Consumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings(), new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            Map<TopicPartition, Long> ends = consumer.endOffsets(partitions(consumer));
            refuseUnaskedReplay(consumer, ends.keySet());
            TopicFeed feed = new TopicFeed(consumer, options.topic, new DatasetSink());
            while (!stop.getAsBoolean()) {
                try {
                    feed.step();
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
            return new Counts(messages, skipped, feed.writes());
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

    private List<TopicPartition> partitions(Consumer<byte[], byte[]> consumer) {
        List<TopicPartition> partitions = consumer.partitionsFor(options.topic, FIRST_CONTACT).stream()
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList();
        if (partitions.isEmpty()) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no topic named " + options.topic);
        }
        return partitions;
    }

    private Map<String, Object> settings() {
        Map<String, Object> settings = new HashMap<>();
        // With the id in the group's name, a dataset that is made again starts from the topic's beginning.
        settings.put(
                ConsumerConfig.GROUP_ID_CONFIG,
                "tarn-" + dataset.getSpec().getName() + "-" + Long.toHexString(dataset.getId()));
        settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        // Messages that expired unread are an error, not something to pass over.
        settings.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
        settings.put(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 10_000);
        settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, Limits.KEYS_PER_REQUEST);
        settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        settings.putAll(options.consumer);
        // The feed's safety rests on these.
        settings.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        settings.put(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "classic");
        settings.put(ConsumerConfig.PARTITION_ASSIGNMENT_STRATEGY_CONFIG, RangeAssignor.class.getName());
        return settings;
    }

    private final class DatasetSink implements TopicFeed.Sink {
        @Override
        public @Nullable Change decode(ConsumerRecord<byte[], byte[]> message) {
            messages++;
            try {
                return decoder.decode(message.key(), message.value());
            } catch (TarnException e) {
                return decodeWithNewestSchemas(message);
            }
        }

        private @Nullable Change decodeWithNewestSchemas(ConsumerRecord<byte[], byte[]> message) {
            Dataset now = States.requireDataset(client.admin().state(), name(), dataset.getId());
            decoder.use(DatasetCodec.of(now));
            try {
                return decoder.decode(message.key(), message.value());
            } catch (TarnException e) {
                String problem = "Topic %s, partition %d, offset %d: %s"
                        .formatted(message.topic(), message.partition(), message.offset(), e.getMessage());
                if (!options.skipBad) {
                    throw new TarnException(e.code(), problem + ". To pass over such messages, add --skip-bad", e);
                }
                skipped++;
                LOG.warn("Skipped: {}", problem);
                return null;
            }
        }

        @Override
        public void write(List<Change> changes, long fromMs, long untilMs) {
            List<Write> writes = changes.stream()
                    .map(change -> change.toWrite().within(fromMs, untilMs))
                    .toList();
            WriteResult result = await(client.raw(name()).writeAsync(schemas.guard(writes), null));
            TarnException failure = result.failure();
            if (failure != null
                    && failure.code() == ErrorCode.OUTCOME_UNKNOWN
                    && !result.outcomes().contains(WriteResult.Outcome.UNKNOWN)) {
                // Some were saved and the rest refused, so none is still on its way.
                throw new TarnException(ErrorCode.UNAVAILABLE, failure.getMessage(), failure);
            }
            result.requireSaved();
        }

        @Override
        public long nowMs() {
            return System.currentTimeMillis();
        }

        @Override
        public void waitUntil(long timeMs, String reason) {
            long waitMs = Math.max(0, timeMs - nowMs());
            LOG.warn("{}. Writing the batch again in {} s", reason, Math.round(waitMs / 1000.0));
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(waitMs));
        }

        private String name() {
            return dataset.getSpec().getName();
        }
    }
}
