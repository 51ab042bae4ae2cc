package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.Names;
import dev.tarn.records.Schemas;
import dev.tarn.records.Typed;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * Learns how a topic's message keys name rows, from messages whose values have the key columns. A tombstone has only
 * its key, and {@code "ann"} may be JSON for ann, or a key with quotes in it.
 */
final class MessageKeys {
    private static final CharMatcher BINARY = CharMatcher.inRange('\0', '\10');

    private static final List<KeyFormat> BINARY_FORMATS = List.of(KeyFormat.LONG, KeyFormat.AVRO);
    private static final String ADD_KEYS = "--keys json, --keys text, --keys long or --keys avro";

    private final @Nullable RegistryAvro registered;
    private final @Nullable KeyFormat given;
    /** What keys that can be read in two ways have turned out to be. */
    private @Nullable KeyFormat learned;

    /** A message key that did not name its row. */
    private @Nullable String stranger;

    /** @param doubtful whether it isn't plainly meant as text */
    private record Readings(byte @Nullable [] text, byte @Nullable [] json, boolean doubtful) {
        byte @Nullable [] as(KeyFormat format) {
            return format == KeyFormat.TEXT ? text : json;
        }
    }

    MessageKeys(@Nullable KeyFormat given, @Nullable RegistryAvro registered) {
        this.registered = registered;
        this.given = given;
    }

    /** Whether other messages could tell no more. */
    boolean hasLearned() {
        return given != null || learned != null || stranger != null;
    }

    void learn(byte[] messageKey, byte[] rowKey, KeyCodec codec) {
        if (given != null || stranger != null) {
            return;
        }
        Readings readings = read(messageKey, codec);
        if (learned == null && !Arrays.equals(readings.text, rowKey) && !Arrays.equals(readings.json, rowKey)) {
            learned = BINARY_FORMATS.stream()
                    .filter(format -> names(rowKey, format, messageKey, codec))
                    .findFirst()
                    .orElse(null);
        }
        if (readings.doubtful && learned == null) {
            learned = Arrays.equals(readings.text, rowKey) ? KeyFormat.TEXT : KeyFormat.JSON;
        }
        boolean named = (learned != null && BINARY_FORMATS.contains(learned))
                ? names(rowKey, learned, messageKey, codec)
                : Arrays.equals(choose(readings, learned), rowKey);
        if (!named) {
            stranger = show(messageKey) + " for the row " + codec.toJson(rowKey);
        }
    }

    /** The row that a message's key names. Refuses a key that may name another. */
    byte[] rowKey(byte[] messageKey, KeyCodec codec) {
        if (stranger != null) {
            throw new OptionNeeded(
                    "the write would miss its row if this topic's message keys are not the key columns, and it has "
                            + stranger + ". If that was a stray message, add " + ADD_KEYS);
        }
        KeyFormat format = given != null ? given : learned;
        if (format != null && BINARY_FORMATS.contains(format)) {
            return fromBinary(format, messageKey, codec);
        }
        Readings readings = read(messageKey, codec);
        if (format == null && (readings.doubtful || (choose(readings, null) == null && looksBinary(messageKey)))) {
            throw new OptionNeeded(
                    "the message's key " + show(messageKey) + " may be JSON or binary rather than the key's own"
                            + " text, and no message near it shows which. Add " + ADD_KEYS);
        }
        byte[] key = choose(readings, format);
        if (key != null) {
            return key;
        }
        // For the codec's own reason.
        return format == KeyFormat.JSON ? fromJson(Json.parse(messageKey), codec) : fromText(messageKey, codec);
    }

    private boolean names(byte[] rowKey, KeyFormat format, byte[] messageKey, KeyCodec codec) {
        return Arrays.equals(orNull(() -> fromBinary(format, messageKey, codec)), rowKey);
    }

    private byte[] fromBinary(KeyFormat format, byte[] messageKey, KeyCodec codec) {
        if (format == KeyFormat.LONG) {
            if (!hasNumbersLength(messageKey)) {
                throw invalid("the message's key has " + messageKey.length + " bytes, and a binary number has 8 or 4");
            }
            return codec.fromText(new BigInteger(messageKey).toString());
        }
        if (registered == null) {
            throw new OptionNeeded("--keys avro needs --schema-registry");
        }
        Object key = registered.read(messageKey);
        return key instanceof GenericRecord columns
                ? codec.fromRow(columns)
                : codec.fromJava(new Typed(registered.schema(messageKey), key));
    }

    private static boolean hasNumbersLength(byte[] messageKey) {
        return messageKey.length == Long.BYTES || messageKey.length == Integer.BYTES;
    }

    private static boolean looksBinary(byte[] messageKey) {
        return (hasNumbersLength(messageKey) || RegistryAvro.hasPrefix(messageKey))
                && (!Utf8.isWellFormed(messageKey)
                        || CharMatcher.javaIsoControl().matchesAnyOf(new String(messageKey, UTF_8)));
    }

    private static byte @Nullable [] choose(Readings readings, @Nullable KeyFormat format) {
        if (readings.doubtful && format != null) {
            return readings.as(format);
        }
        return readings.text != null ? readings.text : readings.json;
    }

    private static Readings read(byte[] messageKey, KeyCodec codec) {
        byte[] text = orNull(() -> fromText(messageKey, codec));
        String content = new String(messageKey, UTF_8);
        boolean opensJson = !content.isBlank() && "\"{[".indexOf(content.strip().charAt(0)) >= 0;
        JsonNode tree = opensJson ? orNull(() -> Json.parse(messageKey)) : null;
        byte[] json = tree == null ? null : orNull(() -> fromJson(tree, codec));
        boolean doubtful = text != null && (tree != null || BINARY.matchesAnyOf(content)) && !Arrays.equals(text, json);
        return new Readings(text, json, doubtful);
    }

    private static byte[] fromText(byte[] messageKey, KeyCodec codec) {
        if (!Utf8.isWellFormed(messageKey)) {
            throw invalid("the message's key is not UTF-8 text");
        }
        return codec.fromText(new String(messageKey, UTF_8));
    }

    /** A key as in the HTTP API, or an object of the key columns; either perhaps in Kafka Connect's envelope. */
    private static byte[] fromJson(JsonNode key, KeyCodec codec) {
        JsonNode plain = key.size() == 2 && key.has("schema") && key.has("payload") ? key.get("payload") : key;
        return plain.isObject() ? codec.fromJsonRow(plain) : codec.fromJson(plain);
    }

    private static <T> @Nullable T orNull(Supplier<T> reading) {
        try {
            return reading.get();
        } catch (TarnException doesNotFit) {
            return null;
        }
    }

    private static String show(byte[] messageKey) {
        return Ascii.truncate(CharMatcher.javaIsoControl().replaceFrom(new String(messageKey, UTF_8), '?'), 100, "...");
    }

    private static TarnException invalid(String cause) {
        return new TarnException(ErrorCode.INVALID, cause);
    }

    /** A value's schema as that of a whole row. Where messages' keys name the rows, it lacks the key columns. */
    static Schema withKeyColumns(Schema value, Dataset dataset) {
        Schemas schemas = DatasetCodec.of(dataset).schemas();
        if (schemas.currentId() == 0 || value.getType() != Schema.Type.RECORD) {
            return value;
        }
        List<Schema.Field> lacking = schemas.keyColumns().stream()
                .filter(column -> Names.find(value, column) == null)
                .map(schemas.newestRow()::getField)
                .toList();
        return lacking.isEmpty() || schemas.find(value).isPresent()
                ? value
                : Schema.createRecord(
                        value.getName(),
                        value.getDoc(),
                        value.getNamespace(),
                        false,
                        Stream.concat(lacking.stream(), value.getFields().stream())
                                .map(field -> new Schema.Field(field, field.schema()))
                                .toList());
    }
}
