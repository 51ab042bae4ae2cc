package dev.tarn.input.kafka;

import static java.util.function.Predicate.not;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.Change;
import dev.tarn.push.write.FlagCheck;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.push.write.RowWrites;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Turns a message of a user's topic into writes. The key comes from the value's key columns if it has them all, and
 * otherwise from the message's key. A dataset of bytes takes both as they are.
 */
final class MessageDecoder {
    /** Shows the messages around one. */
    interface Neighbours extends BiConsumer<ConsumerRecord<byte[], byte[]>, Consumer<ConsumerRecord<byte[], byte[]>>> {
        /** Shows the first and the last messages of each partition. */
        default void atEnds(Consumer<ConsumerRecord<byte[], byte[]>> reader) {}
    }

    private final @Nullable AvroValues avro;
    private final @Nullable RegistryAvro registered;
    private final MessageKeys keys;
    private final Neighbours neighbours;
    private final FlagCheck flag;
    private final @Nullable ChangeEvents events;
    private RowWrites writes;
    private boolean lookedAround;

    /** With schemas, values are plain Avro binary. With neither those nor a registry, they are JSON objects. */
    MessageDecoder(
            RowWrites writes,
            FlagCheck flag,
            List<Schema> avroSchemas,
            @Nullable SchemaRegistry registry,
            @Nullable KeyFormat keyFormat,
            @Nullable ChangeEvents events,
            Neighbours neighbours) {
        this.writes = writes;
        this.flag = flag;
        this.events = events;
        this.avro = avroSchemas.isEmpty() ? null : new AvroValues(avroSchemas);
        this.registered = registry == null ? null : new RegistryAvro(registry, RegistryAvro.Part.VALUE);
        this.keys = new MessageKeys(keyFormat, registry, avro != null, events != null);
        this.neighbours = neighbours;
    }

    MessageKeys keys() {
        return keys;
    }

    void use(RowWrites newer) {
        writes = newer;
    }

    /**
     * Whether the message is a sound value of the Avro schema, and the dataset can't take that.
     *
     * @param onlyKnown whether the fields that the dataset lacks are left out
     */
    boolean hasUnfitSchema(ConsumerRecord<byte[], byte[]> message, boolean onlyKnown) {
        KnownFields known = knownFields(message);
        if (known == null || !((onlyKnown ? known.row() : parse(message)) instanceof Row.Avro(GenericRecord row))) {
            return false;
        }
        return !writes.takes(row.getSchema());
    }

    /** Whether the message is sound Avro, and the dataset refused a field of it, as when a producer has widened that. */
    boolean isSoundBut(ConsumerRecord<byte[], byte[]> message, TarnException refusal) {
        KnownFields known = knownFields(message);
        return known != null && known.row() instanceof Row.Avro && codec().blamesField(refusal);
    }

    /** The registry's schema of a sound value, unless it is a known one. Any fault is left for {@link #decode} to report. */
    Optional<Schema> newSchema(ConsumerRecord<byte[], byte[]> message, Set<Schema> known) {
        try {
            return registered == null || message.value() == null || known.contains(registered.schema(message))
                    ? Optional.empty()
                    : Optional.of(((Row.Avro) parse(message)).fields().getSchema())
                            .filter(not(known::contains));
        } catch (TarnException fault) {
            return Optional.empty();
        }
    }

    /** Null if the message has no row, or the dataset no schema. */
    @Nullable
    KnownFields knownFields(ConsumerRecord<byte[], byte[]> message) {
        if (message.value() == null || codec().isBytes()) {
            return null;
        }
        try {
            return KnownFields.of(parse(message), codec().schemas().newestRow(), writes::steers);
        } catch (TarnException garbage) {
            return null;
        }
    }

    /** For a message that has known fields. */
    EmptyRows emptiness(ConsumerRecord<byte[], byte[]> message, KnownFields known, String orderBy) {
        return new EmptyRows(parse(message), known.unknown(), codec().schemas(), orderBy);
    }

    /** As far as the dataset knows the message's fields. It learns nothing from the message, whose turn may be far off. */
    List<Change> peek(ConsumerRecord<byte[], byte[]> message) {
        KnownFields known = knownFields(message);
        if (known == null) {
            return decode(message);
        }
        byte[] key = writes.hasKey(known.row()) ? known.row().key(codec()) : messageKey(message);
        return writes.of(key, known.row());
    }

    private List<Change> decodeKnown(ConsumerRecord<byte[], byte[]> message) {
        KnownFields known = knownFields(message);
        return known == null ? decode(message) : decode(message, known);
    }

    /** Why the message can't be written even without its unknown fields. */
    Optional<TarnException> fault(ConsumerRecord<byte[], byte[]> message) {
        try {
            var _ = decodeKnown(message);
            return Optional.empty();
        } catch (TarnException fault) {
            return Optional.of(fault);
        }
    }

    /** Empty if the row would only have set fields that are left out. */
    List<Change> decode(ConsumerRecord<byte[], byte[]> message, KnownFields known) {
        flag.requireNoDoubt();
        return writes.setsNothing(known.row()) ? List.of() : decode(message, known.row());
    }

    List<Change> decode(ConsumerRecord<byte[], byte[]> message) {
        if (message.value() != null && codec().isBytes()) {
            Limits.checkValue(message.value());
            return List.of(writes.put(messageKey(message), message.value()));
        }
        Row row = rowOf(message).orElse(null);
        if (row == null) {
            return List.of(writes.tombstone(messageKey(message), Instant.ofEpochMilli(message.timestamp())));
        }
        flag.note(row);
        if (flag.isInDoubt()) {
            neighbours.accept(message, other -> {
                KnownFields known = knownFields(other);
                if (known != null) {
                    flag.note(known.row());
                }
            });
            flag.requireNoDoubt();
        }
        return decode(message, row);
    }

    private List<Change> decode(ConsumerRecord<byte[], byte[]> message, Row row) {
        return writes.hasKey(row) ? ownKeyed(message, row) : writes.of(messageKey(message), row);
    }

    /** For a row that has the key columns. Only one that fits shows what message keys mean. */
    private List<Change> ownKeyed(ConsumerRecord<byte[], byte[]> message, Row row) {
        byte[] key = row.key(codec());
        List<Change> changes = writes.of(key, row);
        if (message.key() != null) {
            keys.learn(message, key, codec());
        }
        return changes;
    }

    private byte[] messageKey(ConsumerRecord<byte[], byte[]> message) {
        if (message.key() == null) {
            throw new TarnException(ErrorCode.INVALID, "the message has no key, and no value with the key columns");
        }
        if (codec().isBytes()) {
            return codec().keys().fromJava(message.key());
        }
        if (!lookedAround && !keys.hasLearned()) {
            neighbours.accept(message, this::learnFrom);
            if (!keys.hasSeenRow()) {
                neighbours.atEnds(this::learnFrom);
            }
            lookedAround = true;
        }
        return keys.rowKey(message, codec());
    }

    private void learnFrom(ConsumerRecord<byte[], byte[]> message) {
        if (message.key() != null) {
            keys.sample(message, codec());
        }
        try {
            KnownFields known = knownFields(message);
            if (known != null && writes.hasKey(known.row())) {
                var _ = ownKeyed(message, known.row());
            }
        } catch (TarnException bad) {
            // It teaches nothing, and is reported when its turn comes.
        }
    }

    private Row parse(ConsumerRecord<byte[], byte[]> message) {
        return rowOf(message).orElseThrow(() -> new TarnException(ErrorCode.INVALID, "the message has no row"));
    }

    /** Empty for a delete. */
    private Optional<Row> rowOf(ConsumerRecord<byte[], byte[]> message) {
        if (message.value() == null) {
            return Optional.empty();
        }
        Row value = parseValue(message);
        Schema columns =
                codec().schemas().currentId() == 0 ? null : codec().schemas().newestRow();
        if (events != null) {
            return events.rowAfter(value, message.headers(), columns);
        }
        // Debezium's ExtractNewRecordState adds these, and its counts have units of their own.
        if (columns != null && value instanceof Row.Json(JsonNode row) && (row.has("__deleted") || row.has("__op"))) {
            return Optional.of(new Row.Json(ConnectValues.withUnits(row, MissingNode.getInstance(), columns)));
        }
        return Optional.of(value);
    }

    private Row parseValue(ConsumerRecord<byte[], byte[]> message) {
        byte[] value = message.value();
        if (registered != null) {
            return new Row.Avro(registered.readRow(message));
        }
        if (avro != null) {
            return new Row.Avro(avro.read(value));
        }
        boolean opensObject = value.length > 0 && value[0] == '{';
        if (RegistryAvro.hasPrefix(value) || (!opensObject && RegistryAvro.Part.VALUE.header(message) != null)) {
            throw new OptionNeeded("the value is not JSON, and looks like Avro from a schema registry. Add"
                    + " --schema-registry URL. If this message is damaged, move the group past it with Kafka's tools");
        }
        JsonNode row = Json.parse(value);
        if (!row.isObject()) {
            throw new TarnException(ErrorCode.INVALID, "the value is not a JSON object");
        }
        return new Row.Json(row);
    }

    private DatasetCodec codec() {
        return writes.codec();
    }
}
