package dev.tarn.records;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Adds the new fields of an input's schema to a registered one, at any depth. */
final class SchemaMerger {
    private static final Schema NULL = Schema.create(Schema.Type.NULL);

    private final Set<String> names = new HashSet<>();

    private SchemaMerger() {}

    static Schema merge(Schema registered, Schema input) {
        return new SchemaMerger().mergeType(registered, input);
    }

    private Schema mergeType(Schema registered, Schema nullableInput) {
        Schema input = Types.nonNull(nullableInput);
        if (registered.isUnion()) {
            return Schema.createUnion(registered.getTypes().stream()
                    .map(branch -> mergeType(branch, input.isUnion() ? branch : input))
                    .toList());
        }
        Schema other = input.getType() == registered.getType() ? input : registered;
        return switch (registered.getType()) {
            case ARRAY -> Schema.createArray(mergeType(registered.getElementType(), other.getElementType()));
            case MAP -> Schema.createMap(mergeType(registered.getValueType(), other.getValueType()));
            case RECORD -> Types.record(unusedName(registered), registered.getDoc(), () -> fields(registered, other));
            default -> registered;
        };
    }

    private List<Schema.Field> fields(Schema registered, Schema input) {
        List<Schema.Field> fields = new ArrayList<>();
        for (Schema.Field field : registered.getFields()) {
            Schema.Field other = input.getField(field.name());
            fields.add(new Schema.Field(field, mergeType(field.schema(), (other == null ? field : other).schema())));
        }
        for (Schema.Field field : input.getFields()) {
            if (registered.getField(field.name()) == null) {
                Schema type = mergeType(field.schema(), field.schema());
                fields.add(new Schema.Field(field, Types.isOptional(field) ? type : nullable(type)));
            }
        }
        return fields;
    }

    /** Writers give unrelated records the same name, and Avro allows each name one definition. */
    private String unusedName(Schema record) {
        String name = record.getFullName();
        for (int n = 2; !names.add(name); n++) {
            name = record.getFullName() + "_" + n;
        }
        return name;
    }

    private static Schema nullable(Schema type) {
        return Schema.createUnion(
                Stream.concat(Stream.of(NULL), Types.branches(type).stream()).toList());
    }
}
