package dev.tarn.input.kafka;

import static java.time.temporal.ChronoUnit.DAYS;
import static java.time.temporal.ChronoUnit.MICROS;
import static java.time.temporal.ChronoUnit.MILLIS;
import static java.time.temporal.ChronoUnit.NANOS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.Names;
import dev.tarn.records.Times;
import dev.tarn.records.Types;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.apache.avro.Schema;

/**
 * Spells out the times in JSON of Kafka Connect, which are counts of a unit that only the message's schema names. The codec would take
 * them in the dataset's unit. Avro needs none of this, since a column of times takes no plain number from it.
 */
final class ConnectValues {
    private enum Meaning {
        DATE,
        TIME,
        TIMESTAMP,
        DURATION
    }

    private record Count(Meaning meaning, ChronoUnit unit) {}

    private static final String CONNECT = "org.apache.kafka.connect.data.";
    private static final String DEBEZIUM = "io.debezium.time.";
    private static final Map<String, Count> COUNTS = Map.ofEntries(
            Map.entry(CONNECT + "Date", new Count(Meaning.DATE, DAYS)),
            Map.entry(CONNECT + "Time", new Count(Meaning.TIME, MILLIS)),
            Map.entry(CONNECT + "Timestamp", new Count(Meaning.TIMESTAMP, MILLIS)),
            Map.entry(DEBEZIUM + "Date", new Count(Meaning.DATE, DAYS)),
            Map.entry(DEBEZIUM + "Time", new Count(Meaning.TIME, MILLIS)),
            Map.entry(DEBEZIUM + "MicroTime", new Count(Meaning.TIME, MICROS)),
            Map.entry(DEBEZIUM + "NanoTime", new Count(Meaning.TIME, NANOS)),
            Map.entry(DEBEZIUM + "Timestamp", new Count(Meaning.TIMESTAMP, MILLIS)),
            Map.entry(DEBEZIUM + "MicroTimestamp", new Count(Meaning.TIMESTAMP, MICROS)),
            Map.entry(DEBEZIUM + "NanoTimestamp", new Count(Meaning.TIMESTAMP, NANOS)),
            Map.entry(DEBEZIUM + "MicroDuration", new Count(Meaning.DURATION, MICROS)),
            Map.entry(DEBEZIUM + "NanoDuration", new Count(Meaning.DURATION, NANOS)));

    private ConnectValues() {}

    /** Missing unless the schema is a struct's with that field. */
    static JsonNode field(JsonNode struct, String name) {
        return struct.path("fields")
                .valueStream()
                .filter(field -> field.path("field").asText().equals(name))
                .findFirst()
                .orElse(MissingNode.getInstance());
    }

    /**
     * Changes the row in place, and returns it. Throws at a count whose unit the schema doesn't name.
     *
     * @param schema Kafka Connect's, or missing
     */
    static JsonNode withUnits(JsonNode row, JsonNode schema, Schema columns) {
        return convert(row, schema, columns, "");
    }

    private static JsonNode convert(JsonNode value, JsonNode schema, Schema declared, String column) {
        Schema type = Types.nonNull(declared);
        if (type.isUnion()) {
            // Among several types, a number may be meant for the time.
            return type.getTypes().stream()
                    .filter(branch -> Times.typeName(branch) != null)
                    .findFirst()
                    .map(time -> convert(value, schema, time, column))
                    .orElse(value);
        }
        if (value instanceof ArrayNode items && type.getType() == Schema.Type.ARRAY) {
            for (int i = 0; i < items.size(); i++) {
                items.set(i, convert(items.get(i), schema.path("items"), type.getElementType(), column));
            }
        } else if (value instanceof ObjectNode object) {
            object.properties().forEach(member -> convertMember(member, schema, type, column));
        } else if (value.isTextual() && schema.path("name").asText().equals(CONNECT + "Decimal")) {
            requireBytes(type, column);
        } else if (value.isNumber()) {
            String typeName = Times.typeName(type);
            return typeName == null ? value : spell(value, schema, typeName, column);
        }
        return value;
    }

    private static void convertMember(Map.Entry<String, JsonNode> member, JsonNode schema, Schema type, String column) {
        String path = column.isEmpty() ? member.getKey() : column + "." + member.getKey();
        if (type.getType() == Schema.Type.MAP) {
            member.setValue(convert(member.getValue(), schema.path("values"), type.getValueType(), path));
        } else if (type.getType() == Schema.Type.RECORD) {
            Schema.Field field = Names.find(type, member.getKey());
            if (field != null) {
                member.setValue(convert(member.getValue(), field(schema, member.getKey()), field.schema(), path));
            }
        }
    }

    /** Its base64 would pass for text, and some of it for a number. */
    private static void requireBytes(Schema type, String column) {
        if (type.getType() != Schema.Type.BYTES || type.getLogicalType() != null) {
            throw new OptionNeeded("the decimal in '" + column + "' is in base64. Give the connector"
                    + " decimal.handling.mode=string. " + ChangeEvents.RELOAD);
        }
    }

    private static JsonNode spell(JsonNode number, JsonNode schema, String typeName, String column) {
        Count count = COUNTS.get(schema.path("name").asText());
        if (count == null && schema.isMissingNode() && typeName.equals("date")) {
            // Dates have only one unit.
            return number;
        }
        if (count == null || !number.canConvertToExactIntegral() || !number.canConvertToLong()) {
            throw new OptionNeeded(
                    "the message doesn't name the unit of the number in '" + column + "', which is a column of "
                            + typeName
                            + (schema.isMissingNode()
                                    ? ". Have Kafka Connect write keys and values by its JsonConverter with schemas.enable=true, and send whole change events, for --unwrap debezium. "
                                            + ChangeEvents.RELOAD
                                    : ". Give the table's column a type of time, or feed a dataset that has a number there"));
        }
        try {
            return TextNode.valueOf(time(number.longValue(), count, typeName).toString());
        } catch (ArithmeticException | DateTimeException e) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "'" + column + "' is " + typeName + ", which can't hold " + number + " " + count.unit,
                    e);
        }
    }

    /** Debezium counts a timestamp without a zone as if it were in UTC. */
    private static Object time(long units, Count count, String typeName) {
        Duration length = Duration.of(units, count.unit);
        return switch (count.meaning) {
            case DATE -> LocalDate.ofEpochDay(units);
            case DURATION -> length;
            // MySQL's TIME is a length, and may be negative or over a day.
            case TIME -> typeName.startsWith("duration") ? length : LocalTime.ofNanoOfDay(length.toNanos());
            case TIMESTAMP ->
                typeName.startsWith("local")
                        ? LocalDateTime.ofInstant(Instant.EPOCH.plus(length), ZoneOffset.UTC)
                        : Instant.EPOCH.plus(length);
        };
    }
}
