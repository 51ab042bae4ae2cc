package dev.tarn.input.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Maps;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import dev.tarn.records.Typed;
import dev.tarn.records.Types;
import java.util.Map;
import java.util.Optional;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/**
 * Takes the row out of one of Debezium's change events, in JSON with or without Kafka Connect's schema, or in Avro.
 *
 * <p>PostgreSQL leaves a large value out of an update that doesn't touch it, unless the table has REPLICA IDENTITY FULL. Debezium then
 * sends a placeholder for some types, and null for others. So only a full old row proves that the new row is whole. With
 * REPLICA IDENTITY USING INDEX an old row looks full, but has nulls outside the index.
 */
final class ChangeEvents {
    /** Moving one partition past the event would leave the others' older events to land on top of the push. */
    static final String RELOAD =
            "Stop all of the feed's processes, and note where each of the topic's partitions ends, as"
                    + " kafka-get-offsets.sh prints it. Only then dump the table, push the dump as of `tarn cut`, and start the"
                    + " feed with those offsets in --replay-from";

    private static final String FULL_IDENTITY = "Give the table REPLICA IDENTITY FULL. " + RELOAD;
    private static final String POSTGRESQL = "postgresql";

    /** Debezium sends an update of the primary key as a delete, and an insert with this header. */
    private static final String OLD_KEY = "__debezium.oldkey";

    /** @param connector empty if the event doesn't say */
    private record Event(
            String operation,
            String connector,
            @Nullable Row before,
            @Nullable Row after) {}

    private final Confirmed confirmed;

    ChangeEvents(Confirmed confirmed) {
        this.confirmed = confirmed;
    }

    /**
     * The row after the change, or empty for a delete. A delete's own row isn't used, since a database may fill it with zeros
     * in place of all columns but the primary key.
     *
     * @param columns the dataset's row, or null if it has no schema yet
     */
    Optional<Row> rowAfter(Row value, Headers headers, @Nullable Schema columns) {
        Event event = read(value);
        if (event.operation.equals("d")) {
            return Optional.empty();
        }
        if (event.operation.equals("t")) {
            throw new OptionNeeded("the table was truncated, which no write can repeat. " + RELOAD);
        }
        Row after = event.after;
        if (after == null) {
            throw new TarnException(
                    ErrorCode.INVALID, "the value is no change event of Debezium, with \"op\" and a row in \"after\"");
        }
        Map<String, Object> cells = after.columns();
        cells.forEach((name, cell) -> {
            if ((columns == null || Names.find(columns, name) != null) && Placeholders.isOne(cell)) {
                throw new OptionNeeded("the event has a placeholder for the value of '" + name + "'. " + FULL_IDENTITY);
            }
        });
        JsonNode described = value instanceof Row.Json(JsonNode json)
                ? ConnectValues.field(json.path("schema"), "after")
                : MissingNode.getInstance();
        if (event.operation.equals("u")) {
            requireOldRow(event, cells, columns);
            if (event.before != null && !provesFullIdentity(event.before.columns(), described)) {
                requireTrueNulls(event, cells, columns, "the update's old row may have only the columns of an index");
            }
        } else if (headers.lastHeader(OLD_KEY) != null) {
            // Such an insert never has the old row, whatever the table's identity is.
            requireTrueNulls(event, cells, columns, "the row's primary key has changed");
        }
        if (columns != null && after instanceof Row.Json(JsonNode row)) {
            return Optional.of(new Row.Json(ConnectValues.withUnits(row, described, columns)));
        }
        return Optional.of(after);
    }

    private static void requireOldRow(Event event, Map<String, Object> cells, @Nullable Schema columns) {
        boolean hasOldRow =
                event.before != null && event.before.columns().keySet().containsAll(cells.keySet());
        if (!hasOldRow
                && (event.connector.equals(POSTGRESQL)
                        || (event.connector.isEmpty()
                                && largeNull(cells, columns).isPresent()))) {
            throw new OptionNeeded(
                    "the update has no full old row, so PostgreSQL may have left out a large value that it"
                            + " didn't touch. " + FULL_IDENTITY);
        }
    }

    /** An identity of an index has no column that may be null, and Debezium fills only those that have a default. */
    private static boolean provesFullIdentity(Map<String, Object> before, JsonNode described) {
        return before.entrySet().stream()
                .filter(cell -> !isNull(cell.getValue()))
                .anyMatch(cell -> {
                    JsonNode field = ConnectValues.field(described, cell.getKey());
                    return cell.getValue() instanceof Typed(Schema type, Object _)
                            ? type.isUnion() && type.getTypes().getFirst().getType() == Schema.Type.NULL
                            : field.path("optional").asBoolean() && !field.has("default");
                });
    }

    private void requireTrueNulls(Event event, Map<String, Object> cells, @Nullable Schema columns, String doubt) {
        if ((event.connector.equals(POSTGRESQL) || event.connector.isEmpty()) && !confirmed.has(Check.FULL_IDENTITY)) {
            // A value that the old row has was not left out.
            Map<String, Object> old = event.before == null ? Map.of() : event.before.columns();
            largeNull(Maps.filterKeys(cells, name -> isNull(old.get(name))), columns)
                    .ifPresent(name -> {
                        throw new OptionNeeded(
                                doubt + ", so the null in '" + name + "' may stand for a large value that PostgreSQL"
                                        + " left out. If the table has had REPLICA IDENTITY FULL all along, add "
                                        + Check.FULL_IDENTITY.flag() + ". If not: " + FULL_IDENTITY);
                    });
        }
    }

    private static boolean isNull(@Nullable Object cell) {
        return cell instanceof Typed typed ? typed.value() == null : !(cell instanceof JsonNode json) || json.isNull();
    }

    /** A column that is null, and whose type may be large and have no placeholder. */
    private static Optional<String> largeNull(Map<String, Object> cells, @Nullable Schema columns) {
        return cells.entrySet().stream()
                .filter(cell -> isNull(cell.getValue()))
                .map(Map.Entry::getKey)
                .filter(name -> columns == null || mayBeLarge(Names.find(columns, name)))
                .findFirst();
    }

    private static boolean mayBeLarge(Schema.@Nullable Field column) {
        return column != null
                && switch (Types.nonNull(column.schema()).getType()) {
                    case BOOLEAN, INT, LONG, FLOAT, DOUBLE, STRING, ENUM -> false;
                    default -> true;
                };
    }

    private static Event read(Row value) {
        return switch (value) {
            case Row.Json(JsonNode json) -> {
                JsonNode payload = json.has("schema") && json.has("payload") ? json.path("payload") : json;
                yield new Event(
                        payload.path("op").asText(),
                        payload.path("source").path("connector").asText(""),
                        row(payload.path("before")),
                        row(payload.path("after")));
            }
            case Row.Avro(GenericRecord avro) ->
                new Event(
                        String.valueOf(field(avro, "op")),
                        field(field(avro, "source"), "connector") instanceof CharSequence name ? name.toString() : "",
                        row(field(avro, "before")),
                        row(field(avro, "after")));
        };
    }

    private static @Nullable Row row(@Nullable Object cell) {
        return cell instanceof GenericRecord avro
                ? new Row.Avro(avro)
                : cell instanceof JsonNode json && json.isObject() ? new Row.Json(json) : null;
    }

    private static @Nullable Object field(@Nullable Object cell, String name) {
        return cell instanceof GenericRecord record && record.hasField(name) ? record.get(name) : null;
    }
}
