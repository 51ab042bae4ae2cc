package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import dev.tarn.input.ExactAvroReader;
import dev.tarn.input.kafka.Ingest.KeyFormat;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.Schemas;
import dev.tarn.records.Typed;
import dev.tarn.records.Types;
import dev.tarn.records.Untyped;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/** Turns a message's key into a row's key, by a known format. */
final class KeyReader {
    private static final String STRUCT = "Struct{";
    private static final Pattern COUNT = Pattern.compile("-?[0-9]{1,19}");
    private static final Splitter STRUCT_FIELDS = Splitter.onPattern(",(?=[^,=]+=)");

    private final boolean debezium;
    private final @Nullable RegistryAvro registered;
    /** The key columns never change once a dataset has them. */
    private @Nullable ExactAvroReader plain;

    KeyReader(@Nullable SchemaRegistry registry, boolean debezium) {
        this.debezium = debezium;
        registered = registry == null ? null : new RegistryAvro(registry, RegistryAvro.Part.KEY);
    }

    boolean hasRegistry() {
        return registered != null;
    }

    byte[] read(KeyFormat format, ConsumerRecord<byte[], byte[]> message, DatasetCodec dataset) {
        byte[] key = message.key();
        KeyCodec codec = dataset.keys();
        return switch (format) {
            case TEXT -> codec.fromText(withUnit(text(key), dataset));
            case JSON -> fromJson(Json.parse(key), dataset);
            case BYTES -> {
                if (!takesBytes(dataset)) {
                    throw new OptionNeeded("--keys bytes needs a dataset whose only key column has bytes");
                }
                yield codec.fromJava(key);
            }
            case LONG -> codec.fromText(withUnit(number(key), dataset));
            case STRUCT -> {
                ObjectNode columns = struct(text(key), dataset.schemas().keyColumns());
                columns.properties()
                        .forEach(column ->
                                requireUnit(column.getKey(), column.getValue().asText(), dataset));
                yield codec.fromJsonRow(columns);
            }
            case AVRO -> {
                Typed avro = registered != null ? registered.read(message) : plainAvro(key, dataset.schemas());
                yield avro.value() instanceof GenericRecord columns ? codec.fromRow(columns) : codec.fromJava(avro);
            }
        };
    }

    static boolean takesBytes(DatasetCodec dataset) {
        List<String> columns = dataset.schemas().keyColumns();
        if (columns.size() != 1 || dataset.schemas().currentId() == 0) {
            return false;
        }
        Schema type = Types.nonNull(
                dataset.schemas().newestRow().getField(columns.getFirst()).schema());
        return (type.getType() == Schema.Type.BYTES || type.getType() == Schema.Type.FIXED)
                && type.getLogicalType() == null;
    }

    static boolean hasNumbersLength(byte[] key) {
        return key.length == Long.BYTES || key.length == Integer.BYTES;
    }

    static boolean isStruct(String key) {
        return key.startsWith(STRUCT) && key.endsWith("}");
    }

    private static String text(byte[] key) {
        if (!Utf8.isWellFormed(key)) {
            throw invalid("the message's key is not UTF-8 text");
        }
        return new String(key, UTF_8);
    }

    /** A key as in the HTTP API, or an object of the key columns; either perhaps in Kafka Connect's envelope. */
    private byte[] fromJson(JsonNode key, DatasetCodec dataset) {
        KeyCodec codec = dataset.keys();
        JsonNode bare = key.size() == 2 && key.has("schema") && key.has("payload") ? key.get("payload") : key;
        if (!bare.isObject()) {
            List<String> columns = dataset.schemas().keyColumns();
            for (int i = 0; i < columns.size(); i++) {
                requireUnit(columns.get(i), (bare.isArray() ? bare.path(i) : bare).asText(), dataset);
            }
            return codec.fromJson(bare);
        }
        JsonNode schema = key.has("payload") ? key.path("schema") : MissingNode.getInstance();
        return codec.fromJsonRow(
                debezium && dataset.schemas().currentId() != 0
                        ? ConnectValues.withUnits(
                                bare, schema, dataset.schemas().newestRow())
                        : bare);
    }

    private String withUnit(String key, DatasetCodec dataset) {
        dataset.schemas().keyColumns().forEach(column -> requireUnit(column, key, dataset));
        return key;
    }

    /** Only a key in JSON with its schema names the unit of one of Debezium's times. */
    private void requireUnit(String column, String cell, DatasetCodec dataset) {
        if (debezium
                && dataset.schemas().currentId() != 0
                && COUNT.matcher(cell).matches()) {
            var _ = ConnectValues.withUnits(
                    JsonNodeFactory.instance.objectNode().put(column, new BigInteger(cell)),
                    MissingNode.getInstance(),
                    dataset.schemas().newestRow());
        }
    }

    private static String number(byte[] key) {
        if (!hasNumbersLength(key)) {
            throw invalid("the message's key has " + key.length + " bytes, and a binary number has 8 or 4");
        }
        return new BigInteger(key).toString();
    }

    /** Nothing in it is quoted, so a value that looks like a further field is refused. */
    private static ObjectNode struct(String key, List<String> columns) {
        if (!isStruct(key)) {
            throw invalid("the message's key is not of the form Struct{COLUMN=VALUE}");
        }
        List<String> fields = STRUCT_FIELDS.splitToList(key.substring(STRUCT.length(), key.length() - 1));
        if (fields.size() != columns.size() || !fields.getFirst().contains("=")) {
            throw new OptionNeeded("the message's key is a struct whose fields are not just " + columns
                    + ". Have its producer write keys as JSON or Avro");
        }
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        for (String field : fields) {
            int sign = field.indexOf('=');
            row.set(field.substring(0, sign), Untyped.of(field.substring(sign + 1)));
        }
        return row;
    }

    private Typed plainAvro(byte[] key, Schemas schemas) {
        List<String> columns = schemas.keyColumns();
        if (plain == null) {
            plain = new ExactAvroReader(AvroTypes.record(
                    AvroTypes.ROW,
                    columns,
                    columns.stream()
                            .map(column -> Types.nonNull(
                                    schemas.newestRow().getField(column).schema()))
                            .toList()));
        }
        try {
            // Text can read as a huge length, for which skipping takes no memory.
            GenericDatumReader.skip(plain.getSchema(), DecoderFactory.get().binaryDecoder(key, null));
            return new Typed(plain.getSchema(), RegistryAvro.readExactly(plain, key, 0));
        } catch (IOException | RuntimeException e) {
            throw new UnreadableAvro("the message's key is not plain Avro binary of " + columns, e);
        }
    }

    private static TarnException invalid(String cause) {
        return new TarnException(ErrorCode.INVALID, cause);
    }
}
