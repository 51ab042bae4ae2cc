package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Throwables;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.WriteRules;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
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
     * @param fromBeginning whether a group without offsets may replay the topic over what the dataset has
     * @param confirm whether to go on where a delete may have been missed, a batch may count twice, or the offsets are
     *     those of an earlier dataset of this name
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

    /** Messages read, of which some were skipped, and writes saved. A batch leaves out what a later put undoes. */
    public record Counts(long messages, long skipped, long writes) {}

    private final Options options;
    private final Dataset dataset;
    private final TarnClient client;
    private final SchemaPlan schemas;
    private final String defaultGroup;

    public Ingest(TarnClient client, String name, Options options) {
        Schema avro = options.avroSchema;
        SchemaPlan schemas = SchemaPlan.forWrites(
                await(client.admin().describe(name)),
                options.rules,
                () -> avro == null ? Map.of() : Map.of(avro, "The Avro schema"));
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
            refuseUnaskedReplay(topic, consumer, ends);
            TopicFeed feed = newFeed(topic, consumer, sink);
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
                    topic.requireSameId();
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

    private TopicFeed newFeed(SourceTopic topic, Consumer<byte[], byte[]> consumer, DatasetSink sink) {
        Note.Ends ends = new Note.Ends(dataset.getSpec().getName(), dataset.getId(), topic.id());
        boolean ordered = !dataset.getSpec().getOrderBy().isEmpty();
        return new TopicFeed(
                consumer,
                new Group(
                        consumer,
                        options.topic,
                        ends,
                        topic::requireSameId,
                        options.confirm,
                        States.restoredWrites(dataset)),
                new TopicFeed.Settings(
                        options.topic,
                        topic.sourceName(),
                        topic.feedName(),
                        ordered,
                        options.rules.id() != null,
                        options.rules.id() != null && dataset.getTakesIds(),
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

    /** Kafka forgets an idle group's offsets, after a week by default, and the next run then looks like a first one. */
    private void refuseUnaskedReplay(
            SourceTopic topic, Consumer<byte[], byte[]> consumer, Map<TopicPartition, Long> ends) {
        if (options.fromBeginning
                || consumer.committed(ends.keySet()).values().stream().anyMatch(Objects::nonNull)) {
            return;
        }
        String name = dataset.getSpec().getName();
        if (dataset.getStreamed()) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    name + " has streamed writes, but the consumer group has no offsets in "
                            + options.topic + ": it is new to the topic, or they have expired. Old messages would"
                            + " overwrite newer values, and expired ones be missed. To go ahead, add --from-beginning");
        }
        // One that is still loading, or held, will be served beneath whatever is fed now.
        List<Push> pushes = dataset.getPushesList().stream()
                .filter(push -> States.running(push)
                        || push.getId() == States.currentVersion(dataset).getPushId())
                .toList();
        if (pushes.isEmpty() || consumer.beginningOffsets(ends.keySet()).equals(ends)) {
            return;
        }
        // A restored dataset has a new id, and all that it was fed is in its push.
        List<String> earlier = topic.groups(Pattern.compile(Pattern.quote("tarn-" + name + "-") + "[0-9a-f]{8,16}"));
        boolean goesByEventTime = options.rules.at() != null && pushes.stream().allMatch(Push::hasEventsFromMs);
        if (!earlier.isEmpty() || (options.rules.merges() && !goesByEventTime)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The consumer group has no offsets in " + options.topic + ", and the rows that were pushed to "
                            + name + " may already hold its messages, as after a restore. To go on where "
                            + (earlier.isEmpty() ? "an earlier group" : "the group " + String.join(" or ", earlier))
                            + " stopped, give it as group.id. To read all of them, add --from-beginning");
        }
    }
}
