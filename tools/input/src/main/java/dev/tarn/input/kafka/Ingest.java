package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.IdRules;
import dev.tarn.push.write.Restore;
import dev.tarn.push.write.WriteRules;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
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
    private static final long BATCH_BYTES = 16 << 20;

    /** How a message's key names a row. */
    public enum KeyFormat {
        TEXT,
        JSON,
        /** Big-endian, as Kafka's LongSerializer and IntegerSerializer write it. */
        LONG,
        /** In the schema registry's wire format. */
        AVRO
    }

    /** Where producers began to use a topic's new partitions: an offset for each partition that it then had. */
    public record Switch(List<Long> offsets) {}

    /**
     * What to read.
     *
     * @param consumer Kafka's settings, {@code bootstrap.servers} among them
     * @param avroSchemas those that the values may have; none for JSON
     * @param registry null unless the values name their schemas in it
     * @param keys null to learn it from the messages
     * @param grownAt in their order
     * @param skipBad whether to pass over a message that doesn't fit, rather than stop at it
     * @param ignoreUnknown whether to leave out the fields that the dataset lacks, rather than stop at them
     * @param once whether to stop after the messages that are there at the start
     * @param fromBeginning whether a group without offsets may replay the topic over what the dataset has
     * @param confirm whether to go on where a delete may have been missed, messages may count twice or out of order,
     *     or the offsets are those of an earlier dataset of this name
     */
    public record Options(
            String topic,
            Map<String, String> consumer,
            List<Schema> avroSchemas,
            @Nullable SchemaRegistry registry,
            @Nullable KeyFormat keys,
            WriteRules rules,
            List<Switch> grownAt,
            boolean skipBad,
            boolean ignoreUnknown,
            boolean once,
            boolean fromBeginning,
            boolean confirm) {}

    /** Messages read, of which some were skipped, and writes saved. A batch leaves out what a later put undoes. */
    public record Counts(long messages, long skipped, long writes) {}

    private final Options options;
    private final Dataset dataset;
    private final TarnClient client;
    private final SchemaPlan schemas;
    private final String defaultGroup;

    public Ingest(TarnClient client, String name, Options options) {
        Map<Schema, String> avro = Maps.toMap(options.avroSchemas, _ -> "The Avro schema");
        SchemaPlan schemas = SchemaPlan.forWrites(await(client.admin().describe(name)), options.rules, () -> avro);
        this.options = options;
        dataset = schemas.dataset();
        // With the id in the group's name, a dataset that is made again starts from the topic's beginning.
        defaultGroup = "tarn-" + name + "-" + Long.toHexString(dataset.getId());
        this.client = client;
        this.schemas = schemas;
        schemas.register(client.admin());
    }

    /** Returns when told to stop, between two batches. */
    public Counts run(BooleanSupplier stop) {
        try (SourceTopic topic = new SourceTopic(options.topic, defaultGroup, options.consumer);
                DatasetSink sink = new DatasetSink(client, schemas, topic, options);
                Consumer<byte[], byte[]> consumer = topic.newConsumer()) {
            long endsMs = sink.nowMs();
            Map<TopicPartition, Long> ends = consumer.endOffsets(topic.partitions(consumer));
            FirstRun first = new FirstRun(client.admin(), dataset, options, topic, consumer, ends);
            first.check();
            Growth growth = new Growth(options.topic, options.grownAt, options.confirm);
            growth.requireWithin(ends);
            TopicFeed feed = newFeed(topic, consumer, sink, first, growth);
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
                } catch (OffsetOutOfRangeException e) {
                    // A topic that was made again is the better thing to report.
                    var _ = topic.currentPartitions();
                    throw outOfRange(e, topic);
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

    private TopicFeed newFeed(
            SourceTopic topic, Consumer<byte[], byte[]> consumer, DatasetSink sink, FirstRun first, Growth growth) {
        Note.Ends ends = new Note.Ends(dataset.getSpec().getName(), dataset.getId(), topic.id());
        Group.Checks checks =
                new Group.Checks(topic::currentPartitions, first::admits, options.confirm, Restore.of(dataset));
        return new TopicFeed(
                consumer,
                new Group(consumer, options.topic, ends, growth, checks),
                growth,
                new TopicFeed.Settings(
                        options.topic,
                        topic.sourceName(),
                        topic.feedName(),
                        IdRules.of(dataset, options.rules),
                        BATCH_BYTES),
                sink);
    }

    private static TarnException outOfRange(OffsetOutOfRangeException failure, SourceTopic topic) {
        Map.Entry<TopicPartition, Long> first =
                failure.offsetOutOfRangePartitions().entrySet().iterator().next();
        TopicPartition source = first.getKey();
        OffsetAndMetadata parted = failure instanceof LogTruncationException lost
                ? lost.divergentOffsets().get(source)
                : null;
        long end = parted != null ? parted.offset() : topic.end(source.partition());
        return end < first.getValue() ? Group.truncated(source, end) : Group.expired(source, first.getValue());
    }
}
