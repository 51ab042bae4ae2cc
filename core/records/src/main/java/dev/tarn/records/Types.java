package dev.tarn.records;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Small questions about Avro schemas. */
public final class Types {
    private static final int MAX_SHOWN = 12;

    private Types() {}

    static List<Schema> branches(Schema schema) {
        return schema.isUnion() ? schema.getTypes() : List.of(schema);
    }

    /** The other branch of a union with null; any other schema as it is. */
    public static Schema nonNull(Schema schema) {
        if (!schema.isUnion()) {
            return schema;
        }
        List<Schema> branches = schema.getTypes();
        if (branches.size() == 2 && schema.isNullable()) {
            return branches.get(branches.get(0).getType() == Schema.Type.NULL ? 1 : 0);
        }
        return branches.size() == 1 ? branches.get(0) : schema;
    }

    /** Whether it is the type of a column that has had no value yet. */
    static boolean isUntyped(Schema schema) {
        return nonNull(schema).getType() == Schema.Type.NULL;
    }

    static boolean isRecord(Schema schema) {
        return schema.getType() == Schema.Type.RECORD;
    }

    static boolean isNamed(Schema schema) {
        return isRecord(schema) || schema.getType() == Schema.Type.ENUM || schema.getType() == Schema.Type.FIXED;
    }

    /** Whether two types are alike, leaving aside their names and what they hold. */
    static boolean same(Schema a, Schema b) {
        Kind kind = Kind.of(a);
        if (a.getType() != b.getType() || kind != Kind.of(b)) {
            return false;
        }
        if (a.getType() == Schema.Type.FIXED && a.getFixedSize() != b.getFixedSize()) {
            return false;
        }
        if (kind == Kind.DECIMAL) {
            return decimal(a).equals(decimal(b));
        }
        return !kind.isTemporal() || Times.unit(a).equals(Times.unit(b));
    }

    /** False only if both are enums, and the second has a symbol that the first lacks. */
    static boolean hasSymbols(Schema to, Schema from) {
        return to.getType() != Schema.Type.ENUM
                || from.getType() != Schema.Type.ENUM
                || from.getEnumSymbols().stream().allMatch(to::hasEnumSymbol);
    }

    static List<Schema> children(Schema schema) {
        return switch (schema.getType()) {
            case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
            case ARRAY -> List.of(schema.getElementType());
            case MAP -> List.of(schema.getValueType());
            case UNION -> schema.getTypes();
            default -> List.of();
        };
    }

    /** A schema and every type within it, each once. */
    static List<Schema> all(Schema schema) {
        Set<Schema> seen = Sets.newIdentityHashSet();
        List<Schema> all = new ArrayList<>(List.of(schema));
        for (int i = 0; i < all.size(); i++) {
            children(all.get(i)).stream().filter(seen::add).forEach(all::add);
        }
        return all;
    }

    /** Gives the records that stand for each other in two types, within their unions, arrays and maps. */
    static void forEachRecordPair(Schema one, Schema other, BiConsumer<Schema, Schema> action) {
        for (Schema from : branches(one)) {
            int index = Branches.same(one, from, other);
            if (index == Branches.NONE) {
                continue;
            }
            Schema to = branches(other).get(index);
            switch (to.getType()) {
                case ARRAY -> forEachRecordPair(from.getElementType(), to.getElementType(), action);
                case MAP -> forEachRecordPair(from.getValueType(), to.getValueType(), action);
                case RECORD -> action.accept(from, to);
                default -> {}
            }
        }
    }

    static List<Schema.Field> allFields(Schema schema) {
        return all(schema).stream()
                .filter(Types::isRecord)
                .flatMap(record -> record.getFields().stream())
                .toList();
    }

    /** A nullable field needs no default: Parquet has no way to state one. */
    static boolean isOptional(Schema.Field field) {
        return field.hasDefaultValue() || field.schema().isNullable();
    }

    static LogicalTypes.Decimal decimal(Schema schema) {
        return (LogicalTypes.Decimal) schema.getLogicalType();
    }

    static Schema select(Schema record, Predicate<String> keep) {
        return record(
                record.getFullName(),
                record.getDoc(),
                () -> record.getFields().stream()
                        .filter(field -> keep.test(field.name()))
                        .map(field -> new Schema.Field(field, field.schema()))
                        .toList());
    }

    /** Its fields may have any name. */
    public static Schema record(String fullName, @Nullable String doc, Supplier<List<Schema.Field>> fields) {
        return unchecked(() -> Schema.createRecord(fullName, doc, null, false, fields.get()));
    }

    /** Avro checks each new field's name and default, unless thread-local settings say otherwise. */
    @SuppressWarnings("deprecation")
    static Schema unchecked(Supplier<Schema> build) {
        NameValidator names = Schema.getNameValidator();
        boolean defaults = Schema.getValidateDefaults();
        Schema.setNameValidator(NameValidator.NO_VALIDATION);
        Schema.setValidateDefaults(false);
        try {
            return build.get();
        } finally {
            Schema.setNameValidator(names);
            Schema.setValidateDefaults(defaults);
        }
    }

    static String describe(Schema schema) {
        return switch (Kind.of(schema)) {
            case UNION ->
                schema.getTypes().stream().limit(MAX_SHOWN).map(Types::describe).collect(joining(" or "));
            case RECORD -> "record " + Ascii.truncate(schema.getName(), 60, "...");
            case ARRAY -> "array<" + describe(schema.getElementType()) + ">";
            case MAP -> "map<" + describe(schema.getValueType()) + ">";
            case ENUM -> "one of " + Misfit.showNames(schema.getEnumSymbols().stream());
            case FIXED -> schema.getFixedSize() + " bytes (base64 in JSON)";
            case BYTES -> "bytes (base64 in JSON)";
            case DECIMAL ->
                "decimal(" + decimal(schema).getPrecision() + ","
                        + decimal(schema).getScale() + ")";
            case UUID -> "uuid";
            case DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP, DURATION -> Times.unit(schema);
            default -> schema.getType().getName();
        };
    }
}
