package dev.tarn.records;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.util.internal.Accessor;

/** Adds what is new in an input's schema to a registered one, at any depth: fields, renames, and first types. */
final class SchemaMerger {
    private static final Schema NULL = Schema.create(Schema.Type.NULL);

    /** Avro allows each name one definition, and a type that is used twice may gain a field in only one place. */
    private final Map<Schema, Schema> defined = new HashMap<>();

    private final Set<String> definedNames = new HashSet<>();
    private final Set<String> givenNames = new HashSet<>();
    private final Map<String, Integer> lastNumbers = new HashMap<>();
    private final boolean storesIntervals;

    private SchemaMerger(Schema registered, Schema input, boolean storesIntervals) {
        this.storesIntervals = storesIntervals;
        Stream.concat(Types.all(registered).stream(), Types.all(input).stream())
                .filter(Types::isNamed)
                .forEach(type -> givenNames.add(type.getFullName()));
    }

    /** A dataset's first schema: the input's, with the key columns spelt as the dataset has them. */
    static Schema first(Schema given, List<String> keyColumns) {
        Schema input = asStored(given);
        Map<String, String> names = new HashMap<>();
        for (String column : keyColumns) {
            Schema.Field field = Names.find(input, column);
            if (field != null && !keyColumns.contains(field.name())) {
                names.put(field.name(), column);
            }
        }
        return names.isEmpty()
                ? input
                : Types.record(
                        input.getFullName(),
                        input.getDoc(),
                        () -> input.getFields().stream()
                                .map(field -> names.containsKey(field.name())
                                        ? new Schema.Field(names.get(field.name()), field.schema(), field.doc())
                                        : new Schema.Field(field, field.schema()))
                                .toList());
    }

    static Schema merge(Schema registered, Schema given) {
        Schema input = asStored(given);
        return Types.unchecked(() -> new SchemaMerger(registered, input, false).mergeBranch(registered, input));
    }

    /** For a record with fields of several schemas, which may give one name to different types. */
    static Schema withDistinctNames(Schema record) {
        return Types.unchecked(() -> new SchemaMerger(record, record, false).mergeBranch(record, record));
    }

    /** Avro's 12-byte durations would read as base64, so a new column of them counts milliseconds. */
    private static Schema asStored(Schema input) {
        return Types.all(input).stream().anyMatch(Times::isInterval)
                ? Types.unchecked(() -> new SchemaMerger(input, input, true).mergeBranch(input, input))
                : input;
    }

    private Schema mergeType(Schema registered, Schema input) {
        if (Types.isUntyped(registered) && !Types.isUntyped(input)) {
            return nullable(mergeType(input, input));
        }
        List<Schema> branches = Types.branches(registered);
        List<Schema> inputs = new ArrayList<>(branches);
        for (Schema from : Types.branches(input)) {
            int index = Conversion.branch(input, from, registered);
            if (index != Branches.NONE) {
                inputs.set(index, from);
            }
        }
        List<Schema> merged = new ArrayList<>();
        for (int i = 0; i < branches.size(); i++) {
            merged.add(mergeBranch(branches.get(i), inputs.get(i)));
        }
        return registered.isUnion() ? Schema.createUnion(merged) : merged.get(0);
    }

    private Schema mergeBranch(Schema registered, Schema input) {
        return switch (registered.getType()) {
            case ARRAY ->
                withProperties(
                        registered, Schema.createArray(mergeType(registered.getElementType(), input.getElementType())));
            case MAP ->
                withProperties(
                        registered, Schema.createMap(mergeType(registered.getValueType(), input.getValueType())));
            case RECORD -> define(record(registered, registered.getFullName(), fields(registered, input)));
            case ENUM, FIXED ->
                storesIntervals && Times.isInterval(registered) ? Times.storedInterval() : define(registered);
            default -> registered;
        };
    }

    private List<Schema.Field> fields(Schema registered, Schema input) {
        Map<String, Schema.Field> columns = new HashMap<>();
        List<Schema.Field> added = new ArrayList<>();
        for (Schema.Field column : input.getFields()) {
            Schema.Field field = Names.target(input, column, registered);
            field = field != null ? field : Names.counterpart(input, column, registered);
            if (field == null || columns.putIfAbsent(field.name(), column) != null) {
                added.add(column);
            }
        }
        List<Schema.Field> fields = new ArrayList<>();
        for (Schema.Field field : registered.getFields()) {
            Schema.Field column = columns.getOrDefault(field.name(), field);
            Schema type = mergeType(field.schema(), column.schema());
            boolean renamed = Names.find(registered, column.name()) == null;
            fields.add(renamed ? renamed(field, column.name(), type) : new Schema.Field(field, type));
        }
        added.forEach(column -> fields.add(optional(column, mergeType(column.schema(), column.schema()))));
        return fields;
    }

    static Schema.Field renamed(Schema.Field field, String name, Schema type) {
        Schema.Field renamed = Accessor.createField(name, type, field.doc(), Accessor.defaultValue(field));
        renamed.putAll(field);
        field.aliases().forEach(renamed::addAlias);
        renamed.addAlias(field.name());
        return renamed;
    }

    private static Schema.Field optional(Schema.Field column, Schema type) {
        if (column.hasDefaultValue()) {
            return new Schema.Field(column, type);
        }
        Schema.Field field =
                new Schema.Field(column.name(), nullable(type), column.doc(), Schema.Field.NULL_DEFAULT_VALUE);
        field.putAll(column);
        column.aliases().forEach(field::addAlias);
        return field;
    }

    private Schema define(Schema type) {
        Schema known = defined.get(type);
        if (known == null) {
            known = definedNames.add(type.getFullName()) ? type : copy(type, numbered(type.getFullName()));
            defined.put(type, known);
        }
        return known;
    }

    private String numbered(String stem) {
        String name;
        do {
            name = stem + "_" + lastNumbers.merge(stem, 2, (last, first) -> last + 1);
        } while (!givenNames.add(name));
        return name;
    }

    private static Schema copy(Schema type, String name) {
        return switch (type.getType()) {
            case ENUM ->
                withProperties(
                        type,
                        Schema.createEnum(name, type.getDoc(), null, type.getEnumSymbols(), type.getEnumDefault()));
            case FIXED -> withProperties(type, Schema.createFixed(name, type.getDoc(), null, type.getFixedSize()));
            default ->
                record(
                        type,
                        name,
                        type.getFields().stream()
                                .map(field -> new Schema.Field(field, field.schema()))
                                .toList());
        };
    }

    private static Schema record(Schema like, String name, List<Schema.Field> fields) {
        return withProperties(like, Schema.createRecord(name, like.getDoc(), null, false, fields));
    }

    private static Schema withProperties(Schema from, Schema to) {
        to.putAll(from);
        if (from.getLogicalType() != null) {
            from.getLogicalType().addToSchema(to);
        }
        if (Types.isNamed(from)) {
            from.getAliases().forEach(to::addAlias);
        }
        return to;
    }

    private static Schema nullable(Schema type) {
        return type.isNullable()
                ? type
                : Schema.createUnion(Stream.concat(Stream.of(NULL), Types.branches(type).stream())
                        .toList());
    }
}
