package dev.tarn.input.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import dev.tarn.records.Row;
import java.util.Optional;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Takes the row out of one of Debezium's change events, in JSON with or without Kafka Connect's schema, or in Avro. */
final class ChangeEvents {
    private ChangeEvents() {}

    /**
     * The row after the change, or empty for a delete. A delete's own row isn't used, since a database may fill it with zeros
     * in place of all columns but the primary key.
     */
    static Optional<Row> rowAfter(Row event) {
        return switch (event) {
            case Row.Json(JsonNode json) -> {
                JsonNode payload = json.has("schema") && json.has("payload") ? json.path("payload") : json;
                JsonNode after = payload.path("after");
                yield choose(payload.path("op").asText(), after.isObject() ? new Row.Json(after) : null);
            }
            case Row.Avro(GenericRecord avro) ->
                choose(
                        String.valueOf(field(avro, "op")),
                        field(avro, "after") instanceof GenericRecord after ? new Row.Avro(after) : null);
        };
    }

    private static @Nullable Object field(GenericRecord record, String name) {
        return record.hasField(name) ? record.get(name) : null;
    }

    private static Optional<Row> choose(String operation, @Nullable Row after) {
        if (operation.equals("d")) {
            return Optional.empty();
        }
        if (operation.equals("t")) {
            throw new OptionNeeded("the table was truncated, which no write can repeat. Replace the rows with a push as"
                    + " of `tarn cut`, and then move the group past this message with Kafka's tools");
        }
        if (after == null) {
            throw new TarnException(
                    ErrorCode.INVALID, "the value is no change event of Debezium, with \"op\" and a row in \"after\"");
        }
        after.columns().forEach((name, cell) -> {
            if (Placeholders.isOne(cell)) {
                throw new OptionNeeded("the event has a placeholder for the value of '" + name
                        + "'. Give the table REPLICA IDENTITY FULL, move the group past such events with Kafka's"
                        + " tools, and have Debezium take a new snapshot");
            }
        });
        return Optional.of(after);
    }
}
