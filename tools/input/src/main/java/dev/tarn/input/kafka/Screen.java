package dev.tarn.input.kafka;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.RowWrites;
import dev.tarn.push.write.Sendable;
import dev.tarn.push.write.WriteRules;
import dev.tarn.records.DatasetCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes messages by the dataset's newest schema, and stops at one that doesn't fit, or skips it. */
final class Screen {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);
    private static final String UNFIT_SCHEMA = ". The Avro schema lacks a column that the writes need, or fits none of"
            + " the dataset's schemas. Correct the options, or register one with `tarn dataset schema`";
    /** Below any schema's id, so that the next message goes back to the dataset's own. */
    private static final int ON_TRIAL = -1;

    interface Schemas {
        /** As this process last saw it. */
        Dataset dataset();

        /** Waits until {@link #dataset} has all schemas from before the partition reached the offset that it returns. */
        long catchUp(int partition);

        /** Those of {@code --avro} that {@link #dataset} may lack. */
        default List<Schema> unregistered() {
            return List.of();
        }

        /** Adds a producer's new fields to {@link #dataset}. */
        void adopt(Schema producers);

        /** See {@link Sendable}. */
        default void requireSendable(Change change) {}

        /** What is known of the name of {@code --delete-if}. */
        FlagCheck flag();
    }

    private final Ingest.Options options;
    private final Schemas schemas;
    private final Incidents incidents;
    private final String orderBy;
    private final MessageDecoder decoder;
    private final BadRuns badRuns;
    /** By partition, what {@link Schemas#catchUp} last returned. */
    private final Map<Integer, Long> knownBelow = new HashMap<>();

    private final Set<Schema> adopted = Sets.newIdentityHashSet();
    private int shownSchema;
    private boolean warnedOfUnknown;
    private long messages;
    private long skipped;

    Screen(
            Ingest.Options options,
            Dataset dataset,
            Schemas schemas,
            MessageDecoder.Neighbours neighbours,
            Incidents incidents) {
        this.incidents = incidents;
        this.options = options;
        this.schemas = schemas;
        orderBy = dataset.getSpec().getOrderBy();
        shownSchema = DatasetCodec.of(dataset).schemas().currentId();
        decoder = new MessageDecoder(
                new RowWrites(dataset, options.rules()),
                schemas.flag(),
                options.avroSchemas(),
                options.registry(),
                options.keys(),
                options.debezium() ? new ChangeEvents(options.confirmed()) : null,
                neighbours);
        badRuns = new BadRuns(
                neighbours,
                message -> decoder.fault(message).filter(Screen::blamesMessage).isPresent());
    }

    /** What producers' schemas would add to a dataset. */
    static SchemaPlan plan(Dataset dataset, WriteRules rules, List<Schema> producers) {
        return SchemaPlan.forWrites(
                dataset,
                rules,
                () -> Maps.toMap(
                        Lists.transform(producers, value -> MessageKeys.withKeyColumns(value, dataset)),
                        _ -> "The Avro schema doesn't fit the dataset"));
    }

    MessageKeys keys() {
        return decoder.keys();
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
        useNewestSchemas();
        if (isSkippedTombstone(message)) {
            messages++;
            skipped++;
            return List.of();
        }
        requireMeaningOfTombstone(message);
        List<Schema> brought = newSchemas(message);
        if (!brought.isEmpty()) {
            tryOut(brought, message);
        }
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
        if (!changes.isEmpty() && !brought.isEmpty()) {
            locating(message, () -> brought.forEach(schemas::adopt));
            adopted.addAll(brought);
            return decode(message);
        }
        for (Change change : changes) {
            locating(message, () -> schemas.requireSendable(change));
        }
        messages++;
        return changes;
    }

    /** For a message whose turn hasn't come. Empty if it doesn't fit, which is reported when that comes. */
    List<Change> peek(ConsumerRecord<byte[], byte[]> message) {
        try {
            return isSkippedTombstone(message) ? List.of() : decoder.peek(message);
        } catch (TarnException misfit) {
            return List.of();
        }
    }

    private List<Schema> newSchemas(ConsumerRecord<byte[], byte[]> message) {
        if (!adopted.containsAll(schemas.unregistered())) {
            return message.value() != null || shownSchema == 0 ? schemas.unregistered() : List.of();
        }
        return !options.ignoreUnknown() || shownSchema == 0
                ? decoder.newSchema(message, adopted).map(List::of).orElse(List.of())
                : List.of();
    }

    /** A schema can't be taken back, so this message is first decoded as if the dataset had them. */
    private void tryOut(List<Schema> brought, ConsumerRecord<byte[], byte[]> message) {
        refuseEnvelope(message, decoder.knownFields(message));
        locating(
                message,
                () -> decoder.use(new RowWrites(
                        plan(schemas.dataset(), options.rules(), brought).dataset(), options.rules())));
        shownSchema = ON_TRIAL;
    }

    private void refuseEnvelope(ConsumerRecord<byte[], byte[]> message, @Nullable KnownFields known) {
        if (known != null
                && options.rules().mode() != WriteRules.Mode.DELETE
                && decoder.emptiness(message, known, orderBy).isEnvelope()) {
            stopUnless(
                    Check.EMPTY_ROWS,
                    message,
                    "the value is an envelope with the fields " + show(known)
                            + ", and no row. For Debezium, add --unwrap debezium. Otherwise have its producer unwrap"
                            + " it, as Kafka Connect's schemas.enable=false does. If"
                            + " it is a row after all, add ");
        }
    }

    /** Debezium's ExtractNewRecordState can send a delete as its last row with this field. */
    private void refuseUnreadDeletes(ConsumerRecord<byte[], byte[]> message, KnownFields known) {
        if (known.unknown().contains("__deleted") && options.rules().mode() != WriteRules.Mode.DELETE) {
            stopUnless(
                    Check.DELETE_FLAG,
                    message,
                    "the field __deleted marks Debezium's deletes, which would be saved as rows without it. Add --delete-if __deleted. To keep deleted rows, add --ignore-unknown ");
        }
    }

    private boolean isSkippedTombstone(ConsumerRecord<byte[], byte[]> message) {
        return message.value() == null && options.tombstones() == Ingest.Tombstones.SKIP;
    }

    /** A tombstone's only time is that of its message, and only the user knows whether that is the time of its delete. */
    private void requireMeaningOfTombstone(ConsumerRecord<byte[], byte[]> message) {
        if (message.value() == null && !orderBy.isEmpty() && options.tombstones() == null) {
            throw refusal(
                    message,
                    new OptionNeeded("a tombstone has no value in the order column '" + orderBy + "'"),
                    ". Add --tombstones=timestamp if its timestamp is the time of the delete. It then deletes any row up to"
                            + " that time, also of another writer or a later push, so a tombstone that is sent late can"
                            + " delete a newer row. Otherwise send deletes as rows with that column, for --delete-if, and add"
                            + " --tombstones=skip");
        }
    }

    private void stopUnless(Check check, ConsumerRecord<byte[], byte[]> message, String doubt) {
        if (!options.confirmed().has(check)) {
            throw refusal(message, new OptionNeeded(doubt), check.flag());
        }
    }

    /** For an incident, whose confirmation says nothing of later messages. */
    private void stopOnce(Check check, ConsumerRecord<byte[], byte[]> message, String doubt) {
        incidents.stopAt(check, message.partition(), message.offset()).ifPresent(option -> {
            throw refusal(message, new OptionNeeded(doubt), option);
        });
    }

    private List<Change> withoutUnknown(ConsumerRecord<byte[], byte[]> message, TarnException failure) {
        KnownFields known = decoder.knownFields(message);
        if (known == null || known.unknown().isEmpty()) {
            return skip(message, failure);
        }
        refuseEnvelope(message, known);
        refuseUnreadDeletes(message, known);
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
        if (options.rules().mode() == WriteRules.Mode.REPLACE
                && decoder.emptiness(message, known, orderBy).hasNoContent()) {
            stopUnless(
                    Check.EMPTY_ROWS,
                    message,
                    "the value has only unknown fields, " + show(known) + ", and would empty its row. Register a schema"
                            + " that has them with `tarn dataset schema`. To empty such rows, add ");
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
        if (!blamesMessage(failure)) {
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
        requireStray(message, failure);
        if (!options.skipBad()) {
            throw refusal(message, failure, ". To pass over such messages, add --skip-bad");
        }
        skipped++;
        LOG.warn("Skipped: {}", refusal(message, failure, "").getMessage());
        return List.of();
    }

    /** If not, an option or a schema is missing, and all messages like it would be lost. */
    private static boolean blamesMessage(TarnException failure) {
        return !(failure instanceof OptionNeeded) && DatasetCodec.blamesInput(failure);
    }

    private void requireStray(ConsumerRecord<byte[], byte[]> message, TarnException failure) {
        OptionalLong run = badRuns.start(message);
        // That look at its neighbours may have proved the schema right.
        if (decoder.fault(message).orElse(failure) instanceof UnreadableAvro) {
            stopOnce(
                    Check.UNREADABLE_AVRO,
                    message,
                    failure.getMessage()
                            + ". If the message is damaged, drop it and all such that the topic has now, with --skip-bad ");
        }
        run.ifPresent(start -> stopOnce(
                Check.BAD_RUN,
                message,
                failure.getMessage() + ". At least " + BadRuns.LONG + " messages in a row don't fit, from offset "
                        + start
                        + " on, so their producer may have changed. Correct the options or the schema"
                        + (start < message.offset() ? ", and move the group back to those that were skipped" : "")
                        + ". To drop all such runs that the topic has now, add --skip-bad "));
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
