package dev.tarn.input.kafka;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.DatasetCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes messages by the dataset's newest schema, and stops at one that doesn't fit, or skips it. */
final class Screen {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final String UNFIT_SCHEMA = ". The Avro schema lacks a column that the writes need, or fits none of"
            + " the dataset's schemas. Correct the options, or register one with `tarn dataset schema`";

    interface Schemas {
        /** As this process last saw it. */
        Dataset dataset();

        /** Waits until {@link #dataset} has all schemas from before the partition reached the offset that it returns. */
        long catchUp(int partition);

        /** Adds a producer's new fields to {@link #dataset}. */
        void adopt(Schema producers);

        /** What is known of the name of {@code --delete-if}. */
        FlagCheck flag();
    }

    private final Ingest.Options options;
    private final Schemas schemas;
    private final boolean ordered;
    private final MessageDecoder decoder;
    /** By partition, what {@link Schemas#catchUp} last returned. */
    private final Map<Integer, Long> knownBelow = new HashMap<>();

    private final Set<Schema> adopted = Sets.newIdentityHashSet();
    private int shownSchema;
    private boolean warnedOfUnknown;
    private long messages;
    private long skipped;

    Screen(Ingest.Options options, Dataset dataset, Schemas schemas, MessageDecoder.Neighbours neighbours) {
        this.options = options;
        this.schemas = schemas;
        ordered = !dataset.getSpec().getOrderBy().isEmpty();
        shownSchema = DatasetCodec.of(dataset).schemas().currentId();
        decoder = new MessageDecoder(
                new RowWrites(dataset, options.rules()),
                schemas.flag(),
                options.avroSchemas(),
                options.registry(),
                options.keys(),
                neighbours);
    }

    Ingest.Counts counts(long writes) {
        return new Ingest.Counts(messages, skipped, writes);
    }

    /** Runs a check, and names the message in its failure. */
    static void locating(ConsumerRecord<byte[], byte[]> message, Runnable check) {
        try {
            check.run();
        } catch (TarnException e) {
            throw refusal(message, e, "");
        }
    }

    /** Empty if the message is skipped. */
    List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
        if (!options.ignoreUnknown() || shownSchema == 0) {
            decoder.newSchema(message, adopted).ifPresent(schema -> {
                locating(message, () -> schemas.adopt(schema));
                adopted.add(schema);
            });
        }
        useNewestSchemas();
        refuseTombstoneAmongSets(message);
        List<Change> changes;
        try {
            changes = decoder.decode(message);
        } catch (TarnException e) {
            // It may rest on any schema that was registered before it was sent, and what is left out is gone for good.
            if ((options.skipBad() || options.ignoreUnknown())
                    && message.offset() >= knownBelow.getOrDefault(message.partition(), 0L)) {
                knownBelow.put(
                        message.partition(), Math.max(schemas.catchUp(message.partition()), message.offset() + 1));
                return decode(message);
            }
            changes = withoutUnknown(message, e);
        }
        messages++;
        return changes;
    }

    /** Over a push with a newer row, it would take that row's order. A put of that order heals this, but sets don't. */
    private void refuseTombstoneAmongSets(ConsumerRecord<byte[], byte[]> message) {
        if (message.value() == null
                && ordered
                && options.rules().mode() == WriteRules.Mode.MERGE
                && !options.confirmed().has(Check.MERGED_TOMBSTONES)) {
            throw refusal(
                    message,
                    new OptionNeeded("a tombstone has no value in the order column, so after a later push the fields"
                            + " that are merged after it could be ignored as late"),
                    ". Send deletes as rows with that column, for --delete-if, or send whole rows. To accept that"
                            + " loss, add " + Check.MERGED_TOMBSTONES.flag());
        }
    }

    private List<Change> withoutUnknown(ConsumerRecord<byte[], byte[]> message, TarnException failure) {
        KnownFields known = decoder.knownFields(message);
        if (known == null || known.unknown().isEmpty()) {
            return skip(message, failure);
        }
        List<Change> changes;
        try {
            changes = decoder.decode(message, known);
        } catch (TarnException rest) {
            // The unknown fields may be the ones that seem to be missing, under new names.
            if (options.ignoreUnknown()) {
                return skip(message, rest);
            }
            throw unknownFields(message, known, failure);
        }
        if (!options.ignoreUnknown()) {
            throw unknownFields(message, known, failure);
        }
        if (!warnedOfUnknown) {
            LOG.warn("Leaving out unknown fields, such as {}", show(known));
            warnedOfUnknown = true;
        }
        return changes;
    }

    private TarnException unknownFields(
            ConsumerRecord<byte[], byte[]> message, KnownFields known, TarnException failure) {
        if (decoder.hasUnfitSchema(message, false)) {
            return refusal(message, failure, UNFIT_SCHEMA);
        }
        if (!DatasetCodec.blamesInput(failure)) {
            return refusal(message, failure, "");
        }
        String cause = "the dataset's schema lacks " + show(known) + ". Register a schema that has such fields with"
                + " `tarn dataset schema`, or add --ignore-unknown to leave them out";
        return refusal(message, new TarnException(ErrorCode.INVALID, cause, failure), "");
    }

    /** Throws unless the message itself is at fault, and may be skipped. */
    private List<Change> skip(ConsumerRecord<byte[], byte[]> message, TarnException failure) {
        // Such a message isn't bad: an option or a schema is missing, and all like it would be lost.
        if (failure instanceof OptionNeeded || !DatasetCodec.blamesInput(failure)) {
            throw refusal(message, failure, "");
        }
        if (decoder.hasUnfitSchema(message, options.ignoreUnknown())) {
            throw refusal(message, failure, UNFIT_SCHEMA);
        }
        if (DatasetCodec.blamesUnknownName(failure) && !options.ignoreUnknown()) {
            throw refusal(
                    message,
                    failure,
                    ". If that name is new, register a schema that has it with `tarn dataset schema`. To pass over"
                            + " such messages, give both --ignore-unknown and --skip-bad");
        }
        if (failure instanceof AvroValues.UnknownChoice && !(options.ignoreUnknown() && options.skipBad())) {
            throw refusal(
                    message,
                    failure,
                    ". If a producer has added it, give its schema with --avro. To pass over such messages, give both"
                            + " --ignore-unknown and --skip-bad");
        }
        if (decoder.isSoundBut(message, failure) && !(options.ignoreUnknown() && options.skipBad())) {
            throw refusal(
                    message,
                    failure,
                    ". The message fits its own Avro schema, which allows more than the dataset's. Send the field under a new"
                            + " name. To pass over such messages, give both --ignore-unknown and --skip-bad");
        }
        if (!options.skipBad()) {
            throw refusal(message, failure, ". To pass over such messages, add --skip-bad");
        }
        skipped++;
        LOG.warn("Skipped: {}", refusal(message, failure, "").getMessage());
        return List.of();
    }

    private static String show(KnownFields known) {
        return Ascii.truncate(known.unknown().toString(), 200, "...]");
    }

    private static TarnException refusal(ConsumerRecord<byte[], byte[]> message, TarnException cause, String advice) {
        return new TarnException(
                cause.code(),
                "Topic %s, partition %d, offset %d: %s%s"
                        .formatted(message.topic(), message.partition(), message.offset(), cause.getMessage(), advice),
                cause);
    }

    /** A row that was whole may lack a column that a push has added since. */
    private void useNewestSchemas() {
        Dataset now = schemas.dataset();
        int shown = DatasetCodec.of(now).schemas().currentId();
        if (shown > shownSchema) {
            shownSchema = shown;
            decoder.use(new RowWrites(now, options.rules()));
        }
    }
}
