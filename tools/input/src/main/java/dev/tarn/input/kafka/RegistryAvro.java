package dev.tarn.input.kafka;

import dev.tarn.input.ExactAvroReader;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads a schema registry's wire format: a zero byte, the schema's id in four bytes, and Avro binary. */
final class RegistryAvro {
    private static final int PREFIX_BYTES = 1 + Integer.BYTES;

    private final SchemaRegistry registry;
    private final Map<Integer, GenericDatumReader<?>> readers = new HashMap<>();

    RegistryAvro(SchemaRegistry registry) {
        this.registry = registry;
    }

    static boolean hasPrefix(byte[] bytes) {
        return bytes.length >= PREFIX_BYTES && bytes[0] == 0;
    }

    Schema schema(byte[] bytes) {
        return reader(bytes).getSchema();
    }

    GenericRecord readRow(byte[] value) {
        if (value.length > 0 && value[0] == '{') {
            throw new OptionNeeded(
                    "the value starts like JSON. Leave out --schema-registry, or if this message is a stray one,"
                            + " move the group past it with Kafka's tools");
        }
        if (read(value) instanceof GenericRecord row) {
            return row;
        }
        throw new OptionNeeded("the value's schema is " + schema(value).getName() + ", and a row must be a record");
    }

    @Nullable
    Object read(byte[] bytes) {
        GenericDatumReader<?> reader = reader(bytes);
        BinaryDecoder decoder =
                DecoderFactory.get().binaryDecoder(bytes, PREFIX_BYTES, bytes.length - PREFIX_BYTES, null);
        try {
            Object datum = reader.read(null, decoder);
            if (!decoder.isEnd()) {
                throw new IOException("Bytes are left over");
            }
            return datum;
        } catch (IOException | RuntimeException e) {
            throw new TarnException(ErrorCode.INVALID, "it is not Avro binary of the schema that it names", e);
        }
    }

    private GenericDatumReader<?> reader(byte[] bytes) {
        if (!hasPrefix(bytes)) {
            throw new TarnException(
                    ErrorCode.INVALID, "it lacks a schema registry's prefix, a zero byte and a schema's id");
        }
        return readers.computeIfAbsent(ByteBuffer.wrap(bytes).getInt(1), id -> new ExactAvroReader(registry.fetch(id)));
    }
}
