package dev.tarn.records;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Small questions about Avro schemas. */
public final class Types {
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

    /** Avro checks each new field's name unless a thread-local setting says otherwise. */
    @SuppressWarnings("deprecation")
    public static Schema record(String fullName, @Nullable String doc, Supplier<List<Schema.Field>> fields) {
        NameValidator before = Schema.getNameValidator();
        Schema.setNameValidator(NameValidator.NO_VALIDATION);
        try {
            return Schema.createRecord(fullName, doc, null, false, fields.get());
        } finally {
            Schema.setNameValidator(before);
        }
    }

    static String describe(Schema schema) {
        return switch (Kind.of(schema)) {
            case UNION -> schema.getTypes().stream().map(Types::describe).collect(joining(" or "));
            case ARRAY -> "array<" + describe(schema.getElementType()) + ">";
            case MAP -> "map<" + describe(schema.getValueType()) + ">";
            case ENUM -> "one of " + Misfit.show(schema.getEnumSymbols());
            case FIXED -> schema.getFixedSize() + " bytes (base64 in JSON)";
            case BYTES -> "bytes (base64 in JSON)";
            case DECIMAL ->
                "decimal(" + decimal(schema).getPrecision() + ","
                        + decimal(schema).getScale() + ")";
            case UUID, DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP ->
                schema.getLogicalType().getName();
            default -> schema.getType().getName();
        };
    }
}
