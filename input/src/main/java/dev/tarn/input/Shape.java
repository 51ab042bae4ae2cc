package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The kinds of value seen at one spot of some JSON rows, from which a type is inferred. Not thread-safe. */
final class Shape {
    /** An object with more names than this is taken for a map, whose names are data. */
    private static final int MAX_FIELDS = 1000;

    private static final int BIG_INTEGER_DIGITS = 38;
    private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

    private enum Kind {
        BOOLEAN,
        INTEGER,
        BIG_INTEGER,
        FRACTION,
        /** Text that many writers use for the numbers that JSON lacks. */
        NON_FINITE,
        TEXT,
        ARRAY,
        OBJECT
    }

    private final boolean isRow;
    private final Map<Kind, Place> kinds = new EnumMap<>(Kind.class);
    private final Map<String, Shape> fields = new HashMap<>();
    private @Nullable Shape elements;
    private @Nullable Shape mapValues;
    // Where the field first appears, which orders the schema whatever the threads did.
    private Place first;
    private int position;

    private Shape(boolean isRow, Place first, int position) {
        this.isRow = isRow;
        this.first = first;
        this.position = position;
    }

    static Shape ofRows() {
        return new Shape(true, Place.line("", 0), 0);
    }

    boolean isEmpty() {
        return kinds.isEmpty();
    }

    void add(JsonNode value, Place place) {
        if (value.isNull()) {
            return;
        }
        kinds.putIfAbsent(kindOf(value), place);
        if (value.isArray()) {
            value.forEach(element -> elements().add(element, place));
        } else if (value.isObject()) {
            int index = 0;
            for (Map.Entry<String, JsonNode> field : value.properties()) {
                field(field.getKey(), place, index++).add(field.getValue(), place);
            }
        }
    }

    void merge(Shape other) {
        if (other.first.compareTo(first) < 0) {
            first = other.first;
            position = other.position;
        }
        other.kinds.forEach((kind, place) -> kinds.merge(kind, place, Comparators::min));
        if (other.elements != null) {
            elements().merge(other.elements);
        }
        if (other.mapValues != null) {
            becomeMap().merge(other.mapValues);
        }
        other.fields.forEach(
                (name, shape) -> field(name, shape.first, shape.position).merge(shape));
    }

    /**
     * Every field is nullable, since a later push or write may lack it.
     *
     * @param guessed the columns whose values were guessed from text, and which stay text unless all guesses agree
     */
    Schema rowSchema(List<String> keys, Predicate<String> guessed) {
        fields.forEach((name, column) -> {
            boolean agreed = column.only(Kind.BOOLEAN)
                    || column.only(Kind.INTEGER)
                    || (column.only(Kind.INTEGER, Kind.FRACTION, Kind.NON_FINITE) && !keys.contains(name));
            if (guessed.test(name) && !agreed) {
                column.kinds.clear();
            }
        });
        return record(AvroTypes.ROW, "");
    }

    private Schema schema(String name, String path) {
        Schema type;
        if (only(Kind.TEXT, Kind.NON_FINITE)) {
            type = Schema.create(Schema.Type.STRING);
        } else if (only(Kind.BOOLEAN)) {
            type = Schema.create(Schema.Type.BOOLEAN);
        } else if (only(Kind.INTEGER)) {
            type = Schema.create(Schema.Type.LONG);
        } else if (only(Kind.INTEGER, Kind.BIG_INTEGER)) {
            type = LogicalTypes.decimal(BIG_INTEGER_DIGITS).addToSchema(Schema.create(Schema.Type.BYTES));
        } else if (only(Kind.INTEGER, Kind.BIG_INTEGER, Kind.FRACTION, Kind.NON_FINITE)) {
            type = Schema.create(Schema.Type.DOUBLE);
        } else if (only(Kind.ARRAY)) {
            type = Schema.createArray(elements().schema(name, path + "[]"));
        } else if (only(Kind.OBJECT)) {
            type = mapValues == null ? record(name, path + ".") : Schema.createMap(mapValues.schema(name, path + ".*"));
        } else {
            throw mixed(path);
        }
        return AvroTypes.nullable(type);
    }

    private Schema record(String name, String prefix) {
        List<Map.Entry<String, Shape>> ordered = fields.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparing((Shape shape) -> shape.first).thenComparingInt(shape -> shape.position)))
                .toList();
        List<String> names = ordered.stream().map(Map.Entry::getKey).toList();
        List<Schema> types = IntStream.range(0, names.size())
                .mapToObj(i -> ordered.get(i).getValue().schema(AvroTypes.nested(name, i), prefix + names.get(i)))
                .toList();
        return AvroTypes.record(name, names, types);
    }

    private TarnException mixed(String path) {
        String seen = kinds.entrySet().stream()
                .sorted(Map.Entry.comparingByValue())
                .map(kind -> kind.getKey().name().toLowerCase(Locale.ROOT).replace('_', ' ') + " at " + kind.getValue())
                .collect(Collectors.joining("; "));
        return new TarnException(ErrorCode.INVALID, "Field '" + path + "' has no single type: " + seen);
    }

    private boolean only(Kind one, Kind... others) {
        return EnumSet.of(one, others).containsAll(kinds.keySet());
    }

    private Shape field(String name, Place place, int index) {
        if (mapValues != null || (!isRow && fields.size() >= MAX_FIELDS && !fields.containsKey(name))) {
            return becomeMap();
        }
        return fields.computeIfAbsent(name, unused -> new Shape(false, place, index));
    }

    private Shape becomeMap() {
        if (mapValues == null) {
            mapValues = new Shape(false, first, 0);
            fields.values().forEach(mapValues::merge);
            fields.clear();
        }
        return mapValues;
    }

    private Shape elements() {
        if (elements == null) {
            elements = new Shape(false, first, 0);
        }
        return elements;
    }

    private static Kind kindOf(JsonNode value) {
        return switch (value.getNodeType()) {
            case BOOLEAN -> Kind.BOOLEAN;
            case ARRAY -> Kind.ARRAY;
            case OBJECT -> Kind.OBJECT;
            case NUMBER ->
                !value.isIntegralNumber() ? Kind.FRACTION : value.canConvertToLong() ? Kind.INTEGER : Kind.BIG_INTEGER;
            default -> NON_FINITE_NUMBERS.contains(value.asText()) ? Kind.NON_FINITE : Kind.TEXT;
        };
    }
}
