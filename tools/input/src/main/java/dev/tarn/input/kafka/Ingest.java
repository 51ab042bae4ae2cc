package dev.tarn.input.kafka;

import static dev.tarn.client.TarnClient.await;

import com.google.common.base.Throwables;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.feed.Replays;
import dev.tarn.push.write.Restore;
import dev.tarn.push.write.WriteRules;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
        /** In the schema registry's wire format, or without a registry, the key columns in plain binary. */
        AVRO,
        /** As Kafka Connect prints one: {@code Struct{id=7}}. */
        STRUCT,
        /** As they are, for a lone key column of bytes. Its text is base64. */
        BYTES
    }

    /** What a message with a null value means. A dataset with an order column needs to be told. */
    public enum Tombstones {
        /** It deletes its key, and its timestamp is the time of that delete. */
        TIMESTAMP,
        /** Nothing, as where the topic also has each delete as a row. */
        SKIP
    }

    /** Where producers began to use a topic's new partitions: an offset for each partition that it then had. */
    public record Switch(List<Long> offsets) {}

    /**
     * What to read.
     *
     * @param consumer Kafka's settings, {@code bootstrap.servers} among them
     * @param avroSchemas those that the values may have; none for JSON
     * @param registry null unless the values name their schemas in it
     * @param debezium whether the values are Debezium's change events
     * @param keys null to learn it from the messages
     * @param tombstones null if the user hasn't said
     * @param grownAt in their order
     * @param replayFrom null, or for each partition the offset from which its messages are to count again
     * @param skipBad whether to pass over a message that doesn't fit, rather than stop at it
     * @param ignoreUnknown whether to leave out the fields that the dataset lacks, rather than stop at them
     * @param once whether to stop after the messages that are there at the start
     * @param fromBeginning whether a group without offsets may replay the topic over what the dataset has
     */
    public record Options(
            String topic,
            Map<String, String> consumer,
            List<Schema> avroSchemas,
            @Nullable SchemaRegistry registry,
            @Nullable KeyFormat keys,
            @Nullable Tombstones tombstones,
            WriteRules rules,
            List<Switch> grownAt,
            @Nullable List<Long> replayFrom,
            boolean skipBad,
            boolean ignoreUnknown,
            boolean once,
            boolean fromBeginning,
            Confirmed confirmed,
            boolean debezium) {}

    /** Messages read, of which some were skipped, and writes saved.  */
    public record Counts(long messages, long skipped, long writes) {}

    private final Options options;
    private final Dataset dataset;
    private final TarnClient client;
    private final SchemaPlan schemas;
    private @Nullable FeedMeters meters;
    private long writes;

    public Ingest(TarnClient client, String name, Options options) {
        dataset = await(client.admin().describe(name));
        if (options.debezium) {
            requireUnwrappable(dataset, options);
        }
        // An unfit schema is refused now. A fit one is registered only with a message that it can write.
        var _ = Screen.plan(dataset, options.rules, options.avroSchemas);
        this.options = options;
        this.client = client;
        schemas = new SchemaPlan(dataset, Map.of());
    }

    /** With the id in the group's name, a dataset that is made again starts from the topic's beginning. */
    static String defaultGroup(Dataset dataset) {
        return "tarn-" + dataset.getSpec().getName() + "-" + Long.toHexString(dataset.getId());
    }

    private static void requireUnwrappable(Dataset dataset, Options options) {
        WriteRules rules = options.rules;
        if (dataset.getSpec().getKeyColumnsCount() == 0
                || !dataset.getSpec().getOrderBy().isEmpty()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "--unwrap needs a dataset of records without --order-by, since a"
                            + " delete's event may have nothing but its key. The topic has each key's changes in their order");
        }
        if (rules.merges()
                || rules.id() != null
                || rules.mode() == WriteRules.Mode.DELETE
                || !options.avroSchemas.isEmpty()) {
            throw new TarnException(
                    ErrorCode.INVALID, "--unwrap doesn't go with --add, --append, --id, --delete or --avro");
        }
    }

    /** Returns when told to stop, between two batches. */
    public Counts run(BooleanSupplier stop, @Nullable MeterRegistry metrics) {
        try (SourceTopic topic = new SourceTopic(options.topic, defaultGroup(dataset), options.consumer);
                Consumer<byte[], byte[]> consumer = topic.newConsumer();
                FeedMeters opened = metrics == null ? null : new FeedMeters(metrics, () -> lag(topic))) {
            meters = opened;
            List<TopicPartition> partitions = topic.partitions(consumer);
            try (DatasetSink sink = new DatasetSink(client, schemas, topic, options)) {
                List<Long> replayFrom = options.replayFrom;
                if (replayFrom != null) {
                    if (!Replays.hasBegun(sink.epoch().feed(), replayFrom)) {
                        requireWithin(
                                replayFrom, consumer.beginningOffsets(partitions), consumer.endOffsets(partitions));
                        new OldReplays(sink.dataset(), topic).requireNone(replayFrom, sink.feed(), sink.incidents());
                    }
                    sink.replayFrom(replayFrom);
                }
                while (!feed(topic, consumer, sink, stop)) {
                    LOG.warn("The feed is being replayed, or the dataset has lost writes. Finding out where to go on");
                    consumer.unsubscribe();
                    sink.renewEpoch();
                }
                return sink.counts(writes);
            }
        } catch (KafkaException e) {
            Throwable cause = Throwables.getRootCause(e);
            throw cause instanceof TarnException known
                    ? known
                    : new TarnException(
                            ErrorCode.UNAVAILABLE, "Can't read topic " + options.topic + ": " + cause.getMessage(), e);
        }
    }

    private Optional<FeedLag> lag(SourceTopic topic) {
        Dataset now =
                States.requireDataset(client.admin().state(), dataset.getSpec().getName(), dataset.getId());
        return FeedLag.of(client.admin(), now, options.topic + "@" + topic.feedName(), topic);
    }

    /** False if it must start over. */
    private boolean feed(SourceTopic topic, Consumer<byte[], byte[]> consumer, DatasetSink sink, BooleanSupplier stop) {
        long endsMs = sink.nowMs();
        Map<TopicPartition, Long> ends = consumer.endOffsets(topic.partitions(consumer));
        // These are read in the feed's epoch, so all that it had sent before a restore lies below them.
        Map<TopicPartition, Long> firstEnds = ends;
        sink.noteCompaction(ends);
        FirstRun first = new FirstRun(client.admin(), dataset, options, topic, consumer, ends, sink.incidents());
        Rounds rounds = new Rounds(sink, options.replayFrom != null);
        if (!rounds.needsNoOffsets() && first.startsOver()) {
            rounds.startOver();
        }
        Growth growth = new Growth(options.topic, options.grownAt, sink.incidents());
        growth.requireWithin(ends);
        TopicFeed feed = newFeed(topic, consumer, sink, first, growth, rounds);
        try {
            while (!stop.getAsBoolean()) {
                try {
                    sink.requireKnownCurrent();
                    long nowMs = sink.nowMs();
                    if (!options.once && nowMs - endsMs >= ASK_ENDS_EVERY_MS) {
                        ends = consumer.endOffsets(consumer.assignment());
                        endsMs = nowMs;
                    }
                    feed.step(ends, endsMs);
                    if (meters != null) {
                        meters.show(sink.counts(writes + feed.writes()));
                    }
                    if (sink.isAwaited() && feed.hasSaved(firstEnds)) {
                        sink.reportCaughtUp();
                    }
                    if (options.once && feed.hasSaved(ends)) {
                        sink.requireCurrent();
                        break;
                    }
                } catch (TimeoutException e) {
                    LOG.warn("The topic's cluster doesn't answer; trying again: {}", e.getMessage());
                }
            }
            feed.finish();
            feed.passMarks();
            return true;
        } catch (OffsetOutOfRangeException e) {
            // A topic that was made again is the better thing to report.
            var _ = topic.currentPartitions();
            throw outOfRange(e, topic);
        } catch (Rounds.Outdated _) {
            return false;
        } finally {
            writes += feed.writes();
        }
    }

    private static void requireWithin(
            List<Long> offsets, Map<TopicPartition, Long> beginnings, Map<TopicPartition, Long> ends) {
        if (offsets.size() != ends.size()) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "--replay-from needs an offset for each of the topic's " + ends.size() + " partitions");
        }
        ends.forEach((source, end) -> {
            long offset = offsets.get(source.partition());
            long beginning = beginnings.getOrDefault(source, 0L);
            if (offset < beginning || offset > end) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "--replay-from has the offset " + offset + " for " + source + ", which goes from " + beginning
                                + " to " + end);
            }
        });
    }

    private TopicFeed newFeed(
            SourceTopic topic,
            Consumer<byte[], byte[]> consumer,
            DatasetSink sink,
            FirstRun first,
            Growth growth,
            Rounds rounds) {
        Note.Ends ends = new Note.Ends(dataset.getSpec().getName(), dataset.getId(), topic.id());
        Group.Checks checks =
                new Group.Checks(topic::currentPartitions, first::admits, sink.incidents(), Restore.of(dataset));
        return new TopicFeed(
                consumer,
                new Group(consumer, options.topic, ends, growth, rounds, checks),
                growth,
                new TopicFeed.Settings(options.topic, dataset.getSpec(), options.rules, sink.epoch(), BATCH_BYTES),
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
