package dev.tarn.records;

import dev.tarn.protocol.Limits;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.avro.Schema;

/**
 * Which schemas a dataset accepts. These are Avro's rules of resolution with two differences, because schemas mostly
 * come from Parquet files: the names of types don't count, and a nullable field defaults to null.
 */
final class SchemaRules {
    private static final int MAX_TYPES = 100_000;
    static final int MAX_DECIMAL_DIGITS = 1000;

    private SchemaRules() {}

    /** Bounds a schema's depth and size, which bounds every walk over its values. */
    static void checkShape(Schema schema) {
        countTypes(schema, 0);
    }

    private static int countTypes(Schema schema, int depth) {
        Limits.check("The nesting of the schema (which may not be recursive)", depth, Limits.NESTING_DEPTH);
        if (Kind.of(schema) == Kind.DECIMAL) {
            Limits.check("A decimal's precision", Types.decimal(schema).getPrecision(), MAX_DECIMAL_DIGITS);
        }
        List<Schema> children = switch (schema.getType()) {
            case RECORD -> schema.getFields().stream().map(Schema.Field::schema).toList();
            case ARRAY -> List.of(schema.getElementType());
            case MAP -> List.of(schema.getValueType());
            case UNION -> schema.getTypes();
            default -> List.of();
        };
        int count = 1;
        for (Schema child : children) {
            count += countTypes(child, schema.isUnion() ? depth : depth + 1);
            Limits.check("The number of types in the schema", count, MAX_TYPES);
        }
        return count;
    }

    static void checkKey(List<String> columns, Schema row, Schema firstRow) {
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
            Schema first = Types.nonNull(firstRow.getField(column).schema());
            if (!sameType(first, type)
                    && !(Kind.of(first).isInteger() && Kind.of(type).isInteger())) {
                throw new Misfit("is a key column of " + Types.describe(first) + ", not " + Types.describe(type))
                        .in(column);
            }
        }
    }

    static void checkEvolution(Schema earlier, int earlierId, Schema next) {
        checkReadable(earlier, next, "the new schema", "schema " + earlierId);
        checkReadable(next, earlier, "schema " + earlierId, "the new schema");
    }

    /** Refuses unless every value of the writer's schema has a meaning in the reader's. */
    static void checkReadable(Schema writer, Schema reader, String readerName, String writerName) {
        for (Schema from : Types.branches(writer)) {
            int branch = branchFor(from, reader);
            if (branch < 0 || !knowsSymbols(Types.branches(reader).get(branch), from)) {
                throw new Misfit("is " + Types.describe(writer) + " in " + writerName + ", which can't be read as "
                        + Types.describe(reader) + " in " + readerName);
            }
            Schema to = Types.branches(reader).get(branch);
            if (to.getType() == Schema.Type.RECORD) {
                checkOmitted(from, to, "is required in " + readerName + " and missing from " + writerName);
            }
            forEachChild(from, to, (inner, outer) -> checkReadable(inner, outer, readerName, writerName));
        }
    }

    /** The index of the reader's branch that reads a writer's, or -1. A schema that is no union is its own branch. */
    static int branchFor(Schema from, Schema reader) {
        List<Schema> branches = Types.branches(reader);
        int best = -1;
        int bestRank = 0;
        for (int i = 0; i < branches.size(); i++) {
            Schema to = branches.get(i);
            int rank = sameType(from, to) ? (from.getName().equals(to.getName()) ? 3 : 2) : widens(from, to) ? 1 : 0;
            if (rank > bestRank) {
                best = i;
                bestRank = rank;
            }
        }
        return best;
    }

    static boolean isWritable(Schema input, Schema target) {
        try {
            checkWritable(input, target);
            return true;
        } catch (Misfit e) {
            return false;
        }
    }

    /** Refuses unless input can be encoded under the target with nothing lost. Nulls and ranges are left to each row. */
    static void checkWritable(Schema input, Schema target) {
        for (Schema from : Types.branches(input)) {
            if (from.getType() == Schema.Type.NULL) {
                continue;
            }
            int branch = branchFor(from, target);
            Schema to =
                    branch < 0 ? Types.nonNull(target) : Types.branches(target).get(branch);
            if (branch < 0 ? !fitsRowByRow(from, to) : !hasSymbols(to, from)) {
                throw new Misfit("is " + Types.describe(from) + ", but the dataset has " + Types.describe(target));
            }
            if (to.getType() == Schema.Type.RECORD) {
                for (Schema.Field field : from.getFields()) {
                    if (to.getField(field.name()) == null) {
                        throw Misfit.unknownField(to, field.name());
                    }
                }
                checkOmitted(from, to, "is missing, and has no default");
            }
            forEachChild(from, to, SchemaRules::checkWritable);
        }
    }

    private static void checkOmitted(Schema from, Schema to, String problem) {
        for (Schema.Field field : to.getFields()) {
            if (from.getField(field.name()) == null && !Types.isOptional(field)) {
                throw new Misfit(problem).in(field.name());
            }
        }
    }

    private static void forEachChild(Schema from, Schema to, BiConsumer<Schema, Schema> check) {
        switch (to.getType()) {
            case ARRAY -> check.accept(from.getElementType(), to.getElementType());
            case MAP -> check.accept(from.getValueType(), to.getValueType());
            case RECORD -> {
                for (Schema.Field field : from.getFields()) {
                    Schema.Field other = to.getField(field.name());
                    try {
                        if (other != null) {
                            check.accept(field.schema(), other.schema());
                        }
                    } catch (Misfit e) {
                        throw e.in(field.name());
                    }
                }
            }
            default -> {}
        }
    }

    private static boolean sameType(Schema a, Schema b) {
        Kind kind = Kind.of(a);
        if (kind != Kind.of(b) || a.getType() != b.getType()) {
            return false;
        }
        if (a.getType() == Schema.Type.FIXED && a.getFixedSize() != b.getFixedSize()) {
            return false;
        }
        if (kind == Kind.DECIMAL) {
            return Types.decimal(a).equals(Types.decimal(b));
        }
        return !kind.isTemporal()
                || a.getLogicalType().getName().equals(b.getLogicalType().getName());
    }

    private static boolean widens(Schema from, Schema to) {
        Kind wide = Kind.of(to);
        return switch (Kind.of(from)) {
            case INT -> wide == Kind.LONG || wide == Kind.FLOAT || wide == Kind.DOUBLE;
            case LONG -> wide == Kind.FLOAT || wide == Kind.DOUBLE;
            case FLOAT -> wide == Kind.DOUBLE;
            default -> false;
        };
    }

    private static boolean fitsRowByRow(Schema from, Schema to) {
        Kind target = Kind.of(to);
        return switch (Kind.of(from)) {
            case LONG -> target == Kind.INT;
            case ENUM -> target == Kind.STRING;
            case STRING -> target == Kind.ENUM || target == Kind.UUID || target.isTemporal();
            case DECIMAL ->
                target == Kind.DECIMAL
                        && Types.decimal(from).getScale() == Types.decimal(to).getScale();
            default -> false;
        };
    }

    private static boolean knowsSymbols(Schema to, Schema from) {
        return hasSymbols(to, from) || (to.getType() == Schema.Type.ENUM && to.getEnumDefault() != null);
    }

    private static boolean hasSymbols(Schema to, Schema from) {
        return to.getType() != Schema.Type.ENUM
                || from.getEnumSymbols().stream().allMatch(to::hasEnumSymbol);
    }
}
