package dev.tarn.input.kafka;

import dev.tarn.input.ExactAvroReader;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.Typed;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Reads a topic's keys or its values as Confluent's serializers write them. The schema is named in a header, or else in a prefix of
 * a zero byte and four bytes of id.
 */
final class RegistryAvro {
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;
    private static final int GUID_BYTES = 1 + 2 * Long.BYTES;

    /** Each has its own subject, and so perhaps its own context of ids. */
    enum Part {
        KEY("key"),
        VALUE("value");

        private final String word;
        private final String header;

        Part(String word) {
            this.word = word;
            header = "__" + word + "_schema_id";
        }

        byte[] bytes(ConsumerRecord<byte[], byte[]> message) {
            return this == KEY ? message.key() : message.value();
        }

        /** Null unless a header names the schema. */
        byte @Nullable [] header(ConsumerRecord<?, ?> message) {
            Header found = message.headers().lastHeader(header);
            return found == null ? null : found.value();
        }
    }

    private final SchemaRegistry registry;
    private final Part part;
    /** By id or GUID. */
    private final Map<Object, GenericDatumReader<?>> readers = new HashMap<>();
    /** Those that have read a message. Any other may have the schema of another registry or context. */
    private final Set<GenericDatumReader<?>> proven = new HashSet<>();

    RegistryAvro(SchemaRegistry registry, Part part) {
        this.registry = registry;
        this.part = part;
    }

    static boolean hasPrefix(byte[] bytes) {
        return bytes.length >= PREFIX_BYTES && bytes[0] == 0;
    }

    Schema schema(ConsumerRecord<byte[], byte[]> message) {
        return reader(message).getSchema();
    }

    GenericRecord readRow(ConsumerRecord<byte[], byte[]> message) {
        byte[] value = part.bytes(message);
        if (value.length > 0 && value[0] == '{' && part.header(message) == null) {
            throw new OptionNeeded(
                    "the value starts like JSON. Leave out --schema-registry, or if this message is a stray one,"
                            + " move the group past it with Kafka's tools");
        }
        Typed datum = read(message);
        if (datum.value() instanceof GenericRecord row) {
            return row;
        }
        throw new OptionNeeded("the value's schema is " + datum.type().getName() + ", and a row must be a record");
    }

    Typed read(ConsumerRecord<byte[], byte[]> message) {
        GenericDatumReader<?> reader = reader(message);
        Schema schema = reader.getSchema();
        byte[] bytes = part.bytes(message);
        int start = part.header(message) == null ? PREFIX_BYTES : 0;
        if (schema.getType() == Schema.Type.BYTES) {
            // The serializers write these without Avro's length.
            return new Typed(schema, ByteBuffer.wrap(Arrays.copyOfRange(bytes, start, bytes.length)));
        }
        try {
            Object datum = readExactly(reader, bytes, start);
            proven.add(reader);
            return new Typed(schema, datum);
        } catch (IOException | RuntimeException e) {
            String cause = "the " + part.word + " is not Avro binary of the schema that it names";
            throw proven.contains(reader)
                    ? new TarnException(ErrorCode.INVALID, cause, e)
                    : new UnreadableAvro(
                            cause + ", and no message near it is. Check that --schema-registry is the producers'"
                                    + " registry, with /contexts/.NAME at its end if they use a context",
                            e);
        }
    }

    static @Nullable Object readExactly(GenericDatumReader<?> reader, byte[] bytes, int start) throws IOException {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, start, bytes.length - start, null);
        Object datum = reader.read(null, decoder);
        if (!decoder.isEnd()) {
            throw new IOException("Bytes are left over");
        }
        return datum;
    }

    private GenericDatumReader<?> reader(ConsumerRecord<byte[], byte[]> message) {
        byte[] header = part.header(message);
        if (header != null && header.length >= GUID_BYTES && header[0] == 1) {
            ByteBuffer halves = ByteBuffer.wrap(header);
            UUID guid = new UUID(halves.getLong(1), halves.getLong(1 + Long.BYTES));
            return readers.computeIfAbsent(guid, _ -> new ExactAvroReader(registry.fetch(guid)));
        }
        byte[] name = header != null ? header : part.bytes(message);
        if (!hasPrefix(name)) {
            throw header != null
                    ? new OptionNeeded("the header " + part.header + " has neither a schema's id nor its GUID. If this"
                            + " message is damaged, move the group past it with Kafka's tools")
                    : new TarnException(
                            ErrorCode.INVALID,
                            "the " + part.word + " lacks a schema registry's prefix, a zero byte and a schema's id");
        }
        int id = ByteBuffer.wrap(name).getInt(1);
        return readers.computeIfAbsent(
                id, _ -> new ExactAvroReader(registry.fetch(id, message.topic() + "-" + part.word)));
    }
}
