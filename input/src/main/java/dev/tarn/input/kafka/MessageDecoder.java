package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import dev.tarn.client.Write;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Turns a message of a user's topic into a write. The key comes from the value's key columns if it has them all, and
 * otherwise from the message's key, as text. A dataset of bytes takes both as they are.
 */
final class MessageDecoder {
    private final @Nullable GenericDatumReader<GenericRecord> avro;
    private DatasetCodec codec;

    /** A message's key has been seen to differ from its row's, as it does in quotes or in an envelope. */
    private boolean keysDiffer;

    /** A put, or without a value a delete. */
    record Change(byte[] key, byte @Nullable [] value) {
        Write toWrite() {
            return value == null ? Write.delete(key) : Write.put(key, value);
        }

        long bytes() {
            return (long) key.length + (value == null ? 0 : value.length);
        }
    }

    /** With a schema, values are plain Avro binary; without, JSON objects. */
    MessageDecoder(DatasetCodec codec, @Nullable Schema avroSchema) {
        this.codec = codec;
        this.avro = avroSchema == null ? null : new GenericDatumReader<>(avroSchema);
    }

    void use(DatasetCodec newer) {
        codec = newer;
    }

    Change decode(byte @Nullable [] messageKey, byte @Nullable [] value) {
        if (value == null) {
            if (keysDiffer) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        "the delete would miss its row, since this topic's message keys are not the key columns' text");
            }
            return new Change(key(messageKey), null);
        }
        if (codec.isBytes()) {
            Limits.checkValue(value);
            return new Change(key(messageKey), value);
        }
        if (avro == null) {
            JsonNode row = Json.parse(value);
            byte[] encoded = codec.values().fromJsonRow(row);
            return new Change(key(messageKey, row::has, () -> codec.keys().fromJsonRow(row)), encoded);
        }
        GenericRecord row = read(avro, value);
        byte[] encoded = codec.values().fromRecord(row);
        return new Change(key(messageKey, row::hasField, () -> codec.keys().fromRow(row)), encoded);
    }

    private byte[] key(byte @Nullable [] messageKey, Predicate<String> valueHas, Supplier<byte[]> fromValue) {
        if (!codec.schemas().keyColumns().stream().allMatch(valueHas)) {
            return key(messageKey);
        }
        byte[] key = fromValue.get();
        keysDiffer = keysDiffer || (messageKey != null && namesAnother(messageKey, key));
        return key;
    }

    private boolean namesAnother(byte[] messageKey, byte[] key) {
        try {
            return !Arrays.equals(messageKey, key) && !Arrays.equals(key(messageKey), key);
        } catch (TarnException noKeyAtAll) {
            return true;
        }
    }

    private byte[] key(byte @Nullable [] messageKey) {
        if (messageKey == null) {
            throw new TarnException(ErrorCode.INVALID, "the message has no key, and no value with the key columns");
        }
        if (codec.isBytes()) {
            return codec.keys().fromJava(messageKey);
        }
        if (!Utf8.isWellFormed(messageKey)) {
            throw new TarnException(ErrorCode.INVALID, "the message's key is not UTF-8 text");
        }
        return codec.keys().fromText(new String(messageKey, UTF_8));
    }

    private static GenericRecord read(GenericDatumReader<GenericRecord> reader, byte[] value) {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        try {
            GenericRecord row = reader.read(null, decoder);
            if (!decoder.isEnd()) {
                throw new IOException("Bytes are left over");
            }
            return row;
        } catch (IOException | RuntimeException e) {
            throw new TarnException(ErrorCode.INVALID, "the value is not plain Avro binary of the given schema", e);
        }
    }
}
