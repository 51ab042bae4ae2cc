package dev.tarn.input.kafka;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.RowWrites;
import dev.tarn.records.DatasetCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes messages by the dataset's newest schema, and stops at one that doesn't fit, or skips it. */
final class Screen {
    private static final Logger LOG = LoggerFactory.getLogger(Ingest.class);

    interface Schemas {
        /** As this process last saw it. */
        Dataset dataset();

        /** Waits until {@link #dataset} has all schemas from before the partition reached the offset that it returns. */
        long catchUp(int partition);
    }

    private final Ingest.Options options;
    private final Schemas schemas;
    private final MessageDecoder decoder;
    /** By partition, what {@link Schemas#catchUp} last returned. */
    private final Map<Integer, Long> knownBelow = new HashMap<>();

    private int shownSchema;
    private long messages;
    private long skipped;

    Screen(Ingest.Options options, Dataset dataset, Schemas schemas, MessageDecoder.Neighbours neighbours) {
        this.options = options;
        this.schemas = schemas;
        shownSchema = DatasetCodec.of(dataset).schemas().currentId();
        decoder = new MessageDecoder(
                new RowWrites(dataset, options.rules()), options.avroSchema(), options.keys(), neighbours);
    }

    Ingest.Counts counts(long writes) {
        return new Ingest.Counts(messages, skipped, writes);
    }

    /** Empty if the message is skipped. */
    List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
        useNewestSchemas();
        List<Change> changes = List.of();
        try {
            changes = decoder.decode(message);
        } catch (TarnException e) {
            String problem = "Topic %s, partition %d, offset %d: %s"
                    .formatted(message.topic(), message.partition(), message.offset(), e.getMessage());
            // Such a message isn't bad: an option is missing, and all like it would be lost.
            if (e instanceof OptionNeeded) {
                throw new TarnException(e.code(), problem, e);
            }
            boolean bad = DatasetCodec.blamesInput(e);
            if (bad && decoder.hasUnfitSchema(message)) {
                bad = false;
                problem += ". The Avro schema lacks a column that the writes need, or fits none of the dataset's"
                        + " schemas. Correct the options, or register one with `tarn dataset schema`";
            }
            if (!options.skipBad()) {
                throw new TarnException(
                        e.code(), problem + (bad ? ". To pass over such messages, add --skip-bad" : ""), e);
            }
            // It may rest on any schema that was registered before it was sent, and a skip can't be taken back.
            if (message.offset() >= knownBelow.getOrDefault(message.partition(), 0L)) {
                knownBelow.put(
                        message.partition(), Math.max(schemas.catchUp(message.partition()), message.offset() + 1));
                return decode(message);
            }
            if (!bad) {
                throw new TarnException(e.code(), problem, e);
            }
            skipped++;
            LOG.warn("Skipped: {}", problem);
        }
        messages++;
        return changes;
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
