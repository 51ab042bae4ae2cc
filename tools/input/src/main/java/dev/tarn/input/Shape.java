package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.Names;
import dev.tarn.records.Types;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The kinds of value seen at one spot of some JSON rows, from which a type is inferred. Not thread-safe. */
final class Shape {
    /** An object with more names than this is taken for a map, whose names are data. */
    private static final int MAX_FIELDS = 1000;

    private static final int MAX_SHAPES = 50_000;
    private static final Pattern WITH_COMMA =
            Pattern.compile("-?(\\d+([.,\\h]\\d{3}){0,6},\\d+|\\d{1,3}(,\\d{3}){1,6}\\.\\d+)");
    /** A sign or full-width digits that no parser takes, or what spreadsheets, R and databases write for a missing number. */
    private static final Pattern IN_PLACE_OF_NUMBER =
            Pattern.compile("\u2212[\\d.]+|\\([\\d.]+\\)|[\\d.]+-|-|(?i:n/?a|null)|None|#[A-Z/0]+[!?]?"
                    + "|[-\uFF0D]?[\uFF10-\uFF19][\uFF10-\uFF19.\uFF0E]*");

    private static final int MAX_MARK_CHARS = 32;
    private static final int BIG_INTEGER_DIGITS = 38;
    private static final Set<String> NON_FINITE_NUMBERS = Set.of("NaN", "Infinity", "-Infinity");

    private enum Kind {
        BOOLEAN,
        INTEGER,
        BIG_INTEGER,
        FRACTION,
        /** Text that many writers use for the numbers that JSON lacks. */
        NON_FINITE,
        /** Such as 1,5 or 1,234.5. */
        NUMBER_LIKE_TEXT,
        /** Such as n/a or (1.5). */
        TEXT_FOR_A_NUMBER,
        /** Empty text, which some writers of CSV use for null. */
        BLANK,
        TEXT,
        ARRAY,
        OBJECT
    }

    private final boolean isRow;
    /** How many shapes the row's whole tree has. */
    private final AtomicInteger size;

    private final Map<Kind, Place> kinds = new EnumMap<>(Kind.class);
    private final Map<String, Shape> fields = new HashMap<>();
    private @Nullable Shape elements;
    private @Nullable Shape mapValues;
    private boolean hasNull;
    // Where the field first appears, which orders the schema whatever the threads did.
    private Place first;
    private int position;

    private Shape(boolean isRow, AtomicInteger size, Place first, int position) {
        if (size.incrementAndGet() > MAX_SHAPES) {
            throw new TarnException(
                    ErrorCode.TOO_LARGE,
                    "the rows have over " + MAX_SHAPES
                            + " different fields. If their names are data, make them a map in the dataset's --schema");
        }
        this.isRow = isRow;
        this.size = size;
        this.first = first;
        this.position = position;
    }

    static Shape ofRows() {
        return new Shape(true, new AtomicInteger(), Place.line("", 0), 0);
    }

    boolean isEmpty() {
        return kinds.isEmpty();
    }

    void add(JsonNode value, Place place) {
        if (value.isNull()) {
            hasNull = true;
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
        hasNull |= other.hasNull;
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

    boolean hasNullItem(String column) {
        Shape field = fields.get(column);
        return field != null && field.elements != null && field.elements.hasNull;
    }

    /** Columns whose values were guessed from text stay text, unless all the guesses agree. */
    void settleGuesses(List<String> keys, Predicate<String> guessed, Warnings warnings) {
        fields.forEach((name, column) -> {
            if (guessed.test(name)) {
                column.settleGuess(name, keys.contains(name), warnings);
            }
        });
    }

    /** A column's first type is its type for good, so a likely number never becomes text in silence. */
    private void settleGuess(String name, boolean isKey, Warnings warnings) {
        Place blank = kinds.remove(Kind.BLANK);
        if (kinds.isEmpty()) {
            if (blank != null) {
                kinds.put(Kind.TEXT, blank);
                warnings.once(
                        "text " + name,
                        () -> "Field '" + name + "' has only empty text, as at " + blank
                                + ", and is stored as text from now on. If those are nulls, add --null '\"\"'");
            }
            return;
        }
        Place unclear = kinds.get(isKey ? Kind.FRACTION : Kind.NUMBER_LIKE_TEXT);
        if (unclear != null && only(Kind.INTEGER, Kind.FRACTION, Kind.NUMBER_LIKE_TEXT)) {
            String problem = isKey
                    ? "is a key column, and has a fraction. Write integers without a point"
                    : "looks like a number with a decimal comma or grouped digits. Write numbers like 1234.5";
            throw unclear.refuse("Field '" + name + "' " + problem + ", or make it a string in the dataset's --schema");
        }
        Place standIn = kinds.get(Kind.TEXT_FOR_A_NUMBER);
        boolean hasNumbers = kinds.containsKey(Kind.INTEGER) || kinds.containsKey(Kind.FRACTION);
        if (standIn != null
                && hasNumbers
                && only(Kind.INTEGER, Kind.FRACTION, Kind.NON_FINITE, Kind.TEXT_FOR_A_NUMBER)) {
            throw standIn.refuse(
                    "Field '" + name
                            + "' has numbers, but none here. Write numbers like -1234.5, name what stands for a missing one with --null, or make it a string in the dataset's --schema");
        }
        if (only(Kind.BOOLEAN) || only(Kind.INTEGER, Kind.FRACTION, Kind.NON_FINITE)) {
            return;
        }
        if (kinds.containsKey(Kind.TEXT) && hasNumbers) {
            warnings.once(
                    "text " + name,
                    () -> "Field '" + name + "' has numbers, but is stored as text because of " + kinds.get(Kind.TEXT));
        }
        Place first = Collections.min(kinds.values());
        kinds.clear();
        kinds.put(Kind.TEXT, first);
    }

    /** Every field is nullable, since a later push or write may lack it. */
    Schema rowSchema() {
        return record(AvroTypes.ROW, "");
    }

    /**
     * A schema for these rows as input to a known one: the known type wherever there is one, else the inferred one.
     *
     * @param addsFields false to leave out the fields that the known schema lacks, for which the rows will be refused
     */
    Schema rowSchema(Schema known, boolean addsFields) {
        return fitRecord(known, "", addsFields);
    }

    private Schema fit(Schema known, String name, String path, boolean addsFields) {
        Schema type = Types.nonNull(known);
        if (type.getType() == Schema.Type.NULL) {
            return schema(name, path);
        }
        if (type.getType() == Schema.Type.ARRAY && elements != null) {
            return Schema.createArray(elements.fit(type.getElementType(), name, path + "[]", addsFields));
        }
        if (type.getType() == Schema.Type.MAP && kinds.containsKey(Kind.OBJECT)) {
            return Schema.createMap(becomeMap().fit(type.getValueType(), name, path + ".*", addsFields));
        }
        boolean isRecord = type.getType() == Schema.Type.RECORD && kinds.containsKey(Kind.OBJECT) && mapValues == null;
        return isRecord ? fitRecord(type, path + ".", addsFields) : known;
    }

    private Schema fitRecord(Schema known, String prefix, boolean addsFields) {
        Map<String, Schema> types = new LinkedHashMap<>();
        for (Map.Entry<String, Shape> seen : fieldsInOrder()) {
            Schema.Field field = Names.find(known, seen.getKey());
            String name = AvroTypes.nested(known.getName(), known.getFields().size() + types.size());
            String path = prefix + seen.getKey();
            if (field != null) {
                types.put(field.name(), seen.getValue().fit(field.schema(), name, path, addsFields));
            } else if (addsFields) {
                types.put(seen.getKey(), seen.getValue().schema(name, path));
            }
        }
        return AvroTypes.record(known.getFullName(), List.copyOf(types.keySet()), List.copyOf(types.values()));
    }

    private Schema schema(String name, String path) {
        Schema type;
        if (kinds.isEmpty()) {
            type = Columns.UNTYPED;
        } else if (only(Kind.BLANK, Kind.TEXT, Kind.NUMBER_LIKE_TEXT, Kind.TEXT_FOR_A_NUMBER, Kind.NON_FINITE)) {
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

    private List<Map.Entry<String, Shape>> fieldsInOrder() {
        return fields.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        Comparator.comparing((Shape shape) -> shape.first).thenComparingInt(shape -> shape.position)))
                .toList();
    }

    private Schema record(String name, String prefix) {
        List<Map.Entry<String, Shape>> ordered = fieldsInOrder();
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
        return fields.computeIfAbsent(name, _ -> new Shape(false, size, place, index));
    }

    private Shape becomeMap() {
        if (mapValues == null) {
            mapValues = new Shape(false, size, first, 0);
            fields.values().forEach(mapValues::merge);
            fields.values().forEach(Shape::discard);
            fields.clear();
        }
        return mapValues;
    }

    private void discard() {
        size.decrementAndGet();
        fields.values().forEach(Shape::discard);
        Stream.of(elements, mapValues).filter(Objects::nonNull).forEach(Shape::discard);
    }

    private Shape elements() {
        if (elements == null) {
            elements = new Shape(false, size, first, 0);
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
            default -> kindOf(value.asText());
        };
    }

    private static Kind kindOf(String text) {
        if (text.isBlank()) {
            return Kind.BLANK;
        }
        if (NON_FINITE_NUMBERS.contains(text)) {
            return Kind.NON_FINITE;
        }
        if (text.length() <= MAX_MARK_CHARS && IN_PLACE_OF_NUMBER.matcher(text).matches()) {
            return Kind.TEXT_FOR_A_NUMBER;
        }
        return text.indexOf(',') > 0 && WITH_COMMA.matcher(text).matches() ? Kind.NUMBER_LIKE_TEXT : Kind.TEXT;
    }
}
