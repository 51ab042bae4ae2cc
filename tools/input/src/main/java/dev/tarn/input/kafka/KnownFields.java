package dev.tarn.input.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.records.Names;
import dev.tarn.records.Row;
import dev.tarn.records.Types;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * A row without the fields that the dataset lacks.
 *
 * @param unknown the paths of the fields that were left out
 */
record KnownFields(Row row, Set<String> unknown) {
    /** @param steers whether the write's rules use a column, which then stays whatever the schema has */
    static KnownFields of(Row row, Schema schema, Predicate<String> steers) {
        Set<String> unknown = new LinkedHashSet<>();
        Row known = switch (row) {
            case Row.Json json -> {
                JsonNode copy = json.fields().deepCopy();
                prune(copy, List.of(schema), "", steers, unknown);
                yield new Row.Json(copy);
            }
            case Row.Avro avro -> new Row.Avro(KnownAvro.prune(avro.fields(), schema, steers, unknown));
        };
        return new KnownFields(known, unknown);
    }

    /** A name is known if any of the types that the value may be of has it. */
    private static void prune(
            JsonNode value, List<Schema> unions, String path, Predicate<String> steers, Set<String> unknown) {
        List<Schema> types = branches(unions);
        List<Schema> items =
                ofKind(types, Schema.Type.ARRAY).map(Schema::getElementType).toList();
        if (value.isArray() && !items.isEmpty()) {
            value.forEach(item -> prune(item, items, path, _ -> false, unknown));
        } else if (value instanceof ObjectNode object) {
            List<Schema> records = ofKind(types, Schema.Type.RECORD).toList();
            List<Schema> values =
                    ofKind(types, Schema.Type.MAP).map(Schema::getValueType).toList();
            object.properties().removeIf(field -> {
                String name = field.getKey();
                List<Schema> places =
                        Stream.concat(fields(records, name), values.stream()).toList();
                if (!places.isEmpty()) {
                    // A single item may stand for the list that it is appended to.
                    List<Schema> either = steers.test(name) ? withItems(places) : places;
                    prune(field.getValue(), either, path + name + ".", _ -> false, unknown);
                    return false;
                }
                if (records.isEmpty() || steers.test(name)) {
                    return false;
                }
                unknown.add(path + name);
                return true;
            });
        }
    }

    static List<Schema> branches(List<Schema> unions) {
        return unions.stream()
                .flatMap(type -> type.isUnion() ? type.getTypes().stream() : Stream.of(type))
                .distinct()
                .toList();
    }

    static List<Schema> withItems(List<Schema> types) {
        Stream<Schema> items = ofKind(types.stream().map(Types::nonNull).toList(), Schema.Type.ARRAY)
                .map(Schema::getElementType);
        return Stream.concat(types.stream(), items).toList();
    }

    static Stream<Schema> fields(List<Schema> records, String name) {
        return records.stream()
                .map(record -> Names.find(record, name))
                .filter(Objects::nonNull)
                .map(Schema.Field::schema);
    }

    static Stream<Schema> ofKind(List<Schema> types, Schema.Type kind) {
        return types.stream().filter(type -> type.getType() == kind);
    }
}
