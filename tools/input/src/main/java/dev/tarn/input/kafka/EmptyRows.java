package dev.tarn.input.kafka;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import dev.tarn.records.Schemas;
import dev.tarn.records.Typed;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Notices a message that would be left without its content if its unknown fields were left out, or taken for new columns. */
final class EmptyRows {
    private final Map<String, Object> cells;
    private final Set<String> unknown;
    private final Schema row;
    private final Set<String> present;
    /** The dataset's columns other than the key and the order. */
    private final Set<String> content;

    EmptyRows(Row message, Set<String> unknown, Schemas schemas, String orderBy) {
        this.unknown = unknown;
        cells = message.columns();
        row = schemas.newestRow();
        present = columns(cells.keySet());
        content = schemas.newestValue().getFields().stream()
                .map(Schema.Field::name)
                .filter(name -> !name.equals(orderBy))
                .collect(Collectors.toSet());
    }

    /** Whether all that the message says is in unknown fields. */
    boolean hasNoContent() {
        return !unknown.isEmpty() && !content.isEmpty() && content.stream().noneMatch(present::contains);
    }

    /** Whether the row lies within a field, as with Debezium, Maxwell, Kafka Connect's JSON or CloudEvents. */
    boolean isEnvelope() {
        boolean named = (cells.containsKey("op") && (unknown.contains("after") || unknown.contains("before")))
                || (cells.containsKey("schema") && unknown.contains("payload"))
                || ((cells.containsKey("specversion") || cells.keySet().containsAll(Set.of("database", "table")))
                        && unknown.contains("data"));
        return (named && !present.containsAll(content))
                || unknown.stream().anyMatch(name -> holdsTheRow(columns(fields(cells.get(name)))));
    }

    /** An envelope's own fields, such as its type or time, may have the names of columns. */
    private boolean holdsTheRow(Set<String> inner) {
        return !present.containsAll(inner) && (hasNoContent() || inner.size() >= present.size());
    }

    private Set<String> columns(Set<String> names) {
        return names.stream()
                .map(name -> Names.find(row, name))
                .filter(Objects::nonNull)
                .map(Schema.Field::name)
                .collect(Collectors.toSet());
    }

    private static Set<String> fields(@Nullable Object cell) {
        return switch (cell) {
            case ObjectNode object -> new Row.Json(object).columns().keySet();
            case Typed(Schema _, GenericRecord record) ->
                new Row.Avro(record).columns().keySet();
            case null, default -> Set.of();
        };
    }
}
