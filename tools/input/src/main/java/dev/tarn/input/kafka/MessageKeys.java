package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Names;
import dev.tarn.records.Schemas;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Learns how a topic's message keys name rows, from messages whose values have the key columns. A tombstone has only
 * its key, and {@code "ann"} may be JSON for ann, or a key with quotes in it.
 */
final class MessageKeys {
    private static final CharMatcher BINARY = CharMatcher.inRange('\0', '\10');

    private static final List<KeyFormat> OTHER_FORMATS =
            List.of(KeyFormat.LONG, KeyFormat.AVRO, KeyFormat.STRUCT, KeyFormat.BYTES);
    private static final String ADD_KEYS =
            "--keys json, --keys text, --keys long, --keys avro, --keys struct or --keys bytes";
    private static final int SAMPLED_KEYS = 1_000;

    private final KeyReader reader;
    private final @Nullable KeyFormat given;
    /** What keys that can be read in two ways have turned out to be. */
    private @Nullable KeyFormat learned;

    /** A message key that did not name its row. */
    private @Nullable String stranger;

    /** Unlike {@link #stranger}, it is also set despite {@code --keys}, and stops no tombstone. */
    private boolean hasForeignKey;

    private boolean hasSeenRow;
    private int samplesLeft;
    /** By how many the sampled keys that are plain Avro outnumber the others. Text is that only by chance. */
    private int avroLead;

    /** @param doubtful whether it isn't plainly meant as text */
    private record Readings(byte @Nullable [] text, byte @Nullable [] json, boolean doubtful) {
        byte @Nullable [] as(KeyFormat format) {
            return format == KeyFormat.TEXT ? text : json;
        }
    }

    /**
     * @param plainAvro whether the values are Avro without a registry, so that the keys may be too
     * @param debezium whether they are change events
     */
    MessageKeys(@Nullable KeyFormat given, @Nullable SchemaRegistry registry, boolean plainAvro, boolean debezium) {
        this.given = given;
        reader = new KeyReader(registry, debezium);
        samplesLeft = plainAvro ? SAMPLED_KEYS : 0;
    }

    /** Whether other messages could tell no more. */
    boolean hasLearned() {
        return given != null || learned != null || stranger != null;
    }

    /** Whether it has compared a message's key with its value's key columns. */
    boolean hasSeenRow() {
        return hasSeenRow;
    }

    /** Whether a message's key has not been that of its row. */
    boolean hasForeignKey() {
        return hasForeignKey;
    }

    void recallForeignKey() {
        hasForeignKey = true;
        if (given == null) {
            stranger = "had a key that was not its row's";
        }
    }

    /** For any message with a key. */
    void sample(ConsumerRecord<byte[], byte[]> message, DatasetCodec codec) {
        if (samplesLeft > 0) {
            samplesLeft--;
            avroLead += tryRead(KeyFormat.AVRO, message, codec) != null ? 1 : -1;
        }
    }

    void learn(ConsumerRecord<byte[], byte[]> message, byte[] rowKey, DatasetCodec codec) {
        hasSeenRow = true;
        if (hasForeignKey) {
            return;
        }
        if (given != null) {
            hasForeignKey = !Arrays.equals(named(message, read(message, codec), codec), rowKey);
            return;
        }
        Readings readings = read(message, codec);
        if (learned == null && !Arrays.equals(readings.text, rowKey) && !Arrays.equals(readings.json, rowKey)) {
            learned = OTHER_FORMATS.stream()
                    .filter(format -> Arrays.equals(tryRead(format, message, codec), rowKey))
                    .findFirst()
                    .orElse(null);
        }
        if (readings.doubtful && learned == null) {
            learned = Arrays.equals(readings.text, rowKey) ? KeyFormat.TEXT : KeyFormat.JSON;
        }
        if (!Arrays.equals(named(message, readings, codec), rowKey)) {
            hasForeignKey = true;
            stranger = show(message.key()) + " for the row " + codec.keys().toJson(rowKey);
        }
        samplesLeft = 0;
        avroLead = 0;
    }

    private byte @Nullable [] named(ConsumerRecord<byte[], byte[]> message, Readings readings, DatasetCodec codec) {
        KeyFormat format = format(message);
        return format != null && OTHER_FORMATS.contains(format)
                ? tryRead(format, message, codec)
                : choose(readings, format);
    }

    /** The row that a message's key names. Refuses a key that may name another. */
    byte[] rowKey(ConsumerRecord<byte[], byte[]> message, DatasetCodec codec) {
        KeyFormat format = format(message);
        if (namesSchema(message) && format != KeyFormat.AVRO && format != KeyFormat.JSON) {
            throw new OptionNeeded("a header names the schema of the message's key. If that is Avro, give"
                    + " --schema-registry URL, without --avro. If it is JSON, add --keys json");
        }
        if (stranger != null) {
            throw new OptionNeeded(
                    "the write would miss its row if this topic's message keys are not the key columns, and it has "
                            + stranger + ". If that was a stray message, add " + ADD_KEYS);
        }
        if (format != null && OTHER_FORMATS.contains(format)) {
            return reader.read(format, message, codec);
        }
        Readings readings = read(message, codec);
        if (format == null && isDoubtful(message, readings, codec)) {
            throw new OptionNeeded(
                    "the message's key " + show(message.key()) + " may be JSON, a struct or binary rather than"
                            + " the key's own text, and no message near it shows which. Add " + ADD_KEYS);
        }
        byte[] key = choose(readings, format);
        // Reading it again gives the codec's own reason.
        return key != null ? key : reader.read(format == null ? KeyFormat.TEXT : format, message, codec);
    }

    private @Nullable KeyFormat format(ConsumerRecord<byte[], byte[]> message) {
        return reader.hasRegistry() && namesSchema(message) && given != KeyFormat.JSON
                ? KeyFormat.AVRO
                : given != null ? given : learned;
    }

    private static boolean namesSchema(ConsumerRecord<byte[], byte[]> message) {
        return RegistryAvro.Part.KEY.header(message) != null;
    }

    private boolean isDoubtful(ConsumerRecord<byte[], byte[]> message, Readings readings, DatasetCodec codec) {
        sample(message, codec);
        return readings.doubtful
                || (choose(readings, null) == null && looksBinary(message.key()))
                || (avroLead > 0 && tryRead(KeyFormat.AVRO, message, codec) != null);
    }

    private static boolean looksBinary(byte[] messageKey) {
        return (KeyReader.hasNumbersLength(messageKey) || RegistryAvro.hasPrefix(messageKey))
                && (!Utf8.isWellFormed(messageKey)
                        || CharMatcher.javaIsoControl().matchesAnyOf(new String(messageKey, UTF_8)));
    }

    private static byte @Nullable [] choose(Readings readings, @Nullable KeyFormat format) {
        if (readings.doubtful && format != null) {
            return readings.as(format);
        }
        return readings.text != null ? readings.text : readings.json;
    }

    private Readings read(ConsumerRecord<byte[], byte[]> message, DatasetCodec codec) {
        byte[] text = tryRead(KeyFormat.TEXT, message, codec);
        String content = new String(message.key(), UTF_8);
        boolean opensJson = !content.isBlank() && "\"{[".indexOf(content.strip().charAt(0)) >= 0;
        boolean isJson = opensJson && orNull(() -> Json.parse(message.key())) != null;
        byte[] json = isJson ? tryRead(KeyFormat.JSON, message, codec) : null;
        boolean doubtful = text != null && (isJson || BINARY.matchesAnyOf(content)) && !Arrays.equals(text, json);
        return new Readings(
                text, json, doubtful || KeyReader.isStruct(content) || (json == null && KeyReader.takesBytes(codec)));
    }

    private byte @Nullable [] tryRead(KeyFormat format, ConsumerRecord<byte[], byte[]> message, DatasetCodec codec) {
        return orNull(() -> reader.read(format, message, codec));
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
