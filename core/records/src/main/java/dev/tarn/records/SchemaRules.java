package dev.tarn.records;

import dev.tarn.protocol.Limits;
import java.util.List;
import org.apache.avro.Schema;

/** Which schemas a dataset accepts. */
final class SchemaRules {
    private static final int MAX_SCHEMAS = 1024;
    private static final int MAX_SCHEMA_CHARS = 2 << 20;
    private static final int MAX_DATASET_CHARS = 8 << 20;
    private static final int MAX_BRANCHES = 256;
    private static final int MAX_ALIASES = 256;
    private static final int MAX_NAME_CHARS = 1024;

    private SchemaRules() {}

    /** Every node and client holds the text of every schema. */
    static void checkRoom(List<String> registered, String next) {
        Limits.check("The length of a schema's text", next.length(), MAX_SCHEMA_CHARS);
        Limits.check("The number of the dataset's schemas", registered.size() + 1L, MAX_SCHEMAS);
        Limits.check(
                "The length of the dataset's schemas together",
                registered.stream().mapToLong(String::length).sum() + next.length(),
                MAX_DATASET_CHARS);
    }

    /** For a caller's schema, which may have been built rather than parsed. */
    static void checkShape(Schema schema) {
        SchemaParser.checkSize(schema);
        for (Schema type : Types.all(schema)) {
            Limits.check(
                    "The number of a union's branches", Types.branches(type).size(), MAX_BRANCHES);
        }
    }

    static void checkNew(Schema schema) {
        checkShape(schema);
        for (Schema type : Types.all(schema)) {
            Limits.check(
                    "The number of a type's aliases",
                    Types.isNamed(type) ? type.getAliases().size() : 0,
                    MAX_ALIASES);
            switch (type.getType()) {
                case RECORD -> type.getFields().forEach(field -> checkField(type, field));
                case ENUM -> type.getEnumSymbols().forEach(SchemaRules::checkName);
                case FIXED ->
                    Limits.check(
                            "The size of " + Types.describe(type),
                            type.getFixedSize(),
                            Kind.of(type) == Kind.DECIMAL ? SchemaParser.MAX_DECIMAL_DIGITS : Limits.VALUE_BYTES);
                default -> {}
            }
        }
    }

    private static void checkField(Schema record, Schema.Field field) {
        checkName(field.name());
        Limits.check("The number of a field's aliases", field.aliases().size(), MAX_ALIASES);
        for (String alias : field.aliases()) {
            Schema.Field named = Names.byNameOrAlias(record, alias);
            if (named == null || named.pos() != field.pos()) {
                throw new Misfit("has the alias '" + alias + "', which another field has too").in(field.name());
            }
        }
        if (field.hasDefaultValue()) {
            Cursor unused = Defaults.read(field);
        }
    }

    /** JSON repeats a name for each value that uses it. */
    private static void checkName(String name) {
        Limits.check("The length of a name in the schema", name.length(), MAX_NAME_CHARS);
    }

    static void checkKey(List<String> columns, Schema row, Schema earlierRow) {
        for (String column : columns) {
            Schema.Field field = row.getField(column);
            if (field == null) {
                throw Misfit.unknownField(row, column);
            }
            Schema type = Types.nonNull(field.schema());
            switch (Kind.of(type)) {
                case NULL, FLOAT, DOUBLE, ARRAY, MAP, RECORD, UNION ->
                    throw new Misfit("can't be a key column, as it is " + Types.describe(type)).in(column);
                default -> {}
            }
            Schema earlier = Types.nonNull(earlierRow.getField(column).schema());
            if (!Types.same(earlier, type)
                    && !(Kind.of(earlier).isInteger() && Kind.of(type).isInteger())) {
                throw new Misfit("is a key column of " + Types.describe(earlier) + ", not " + Types.describe(type))
                        .in(column);
            }
        }
    }

    static void checkEvolution(Schema earlier, int earlierId, Schema next) {
        Resolution.ofRecords(earlier, next).check("schema " + earlierId, "the new schema");
        Resolution.ofRecords(next, earlier).check("the new schema", "schema " + earlierId);
    }
}
