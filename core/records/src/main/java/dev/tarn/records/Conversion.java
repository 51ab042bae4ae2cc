package dev.tarn.records;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Which types of a source go into which of a dataset's, for keys and values alike. Types that can mean the same thing
 * convert, and {@link Scalars} then refuses each value that would not arrive exactly.
 */
final class Conversion {
    private Conversion() {}

    /** For types that are not unions, leaving aside what records, arrays and maps hold. */
    static boolean converts(Schema from, Schema to) {
        Kind source = Kind.of(from);
        Kind target = Kind.of(to);
        return source == target
                || switch (source) {
                    case INT, LONG, FLOAT, DOUBLE, DECIMAL -> target.isNumber();
                    case ENUM, UUID -> target == Kind.STRING;
                    case STRING -> target == Kind.ENUM || target == Kind.UUID || target.isTemporal();
                    case BYTES -> target == Kind.FIXED || target == Kind.STRING;
                    case FIXED -> target == (Times.isInterval(from) ? Kind.DURATION : Kind.BYTES);
                    default -> false;
                };
    }

    /**
     * A key also takes its own text, except for bytes, which would read it as base64. An integer is no key of text: 7 may
     * once have been 007.
     */
    static void checkKey(Schema from, Schema to) {
        boolean asText = Kind.of(from) == Kind.STRING && Kind.of(to) != Kind.BYTES && Kind.of(to) != Kind.FIXED;
        if (!asText && !converts(from, to)) {
            throw new Misfit("is a key column of " + Types.describe(to) + ", not " + Types.describe(from));
        }
    }

    /** The index of the target's branch that takes a branch of the source, or {@link Branches#NONE}. */
    static int branch(Schema source, Schema from, Schema target) {
        List<Schema> choices = Types.branches(target);
        int index = Branches.same(source, from, target);
        if (index != Branches.NONE) {
            return index;
        }
        if (from.getType() != Schema.Type.RECORD) {
            index = Branches.only(
                    choices, to -> Kind.of(from).isInteger() && Kind.of(to).isInteger());
            return index != Branches.NONE ? index : Branches.first(choices, to -> convertsUnnamed(source, from, to));
        }
        if (Types.branches(source).stream().filter(Types::isRecord).count() > 1) {
            return Branches.NONE;
        }
        // The source's only record, under a name that Parquet or Spark made up.
        index = Branches.sameFields(source, from, target);
        return index != Branches.NONE
                ? index
                : Branches.only(
                        choices,
                        to -> Types.isRecord(to)
                                && from.getFields().stream().allMatch(field -> Names.find(to, field.name()) != null));
    }

    private static boolean convertsUnnamed(Schema source, Schema from, Schema to) {
        boolean anothers = Types.isNamed(to) && source.isUnion() && source.getIndexNamed(to.getFullName()) != null;
        return converts(from, to) && !anothers;
    }

    /** Refuses unless the source has a place in the target. Nulls, ranges and digits are left to each row. */
    static void check(Schema source, Schema target) {
        for (Schema from : Types.branches(source)) {
            if (from.getType() == Schema.Type.NULL) {
                continue;
            }
            int index = branch(source, from, target);
            Schema to = index == Branches.NONE ? null : Types.branches(target).get(index);
            if (to == null || !Types.hasSymbols(to, from)) {
                throw mismatch(from, target);
            }
            switch (to.getType()) {
                case ARRAY -> check(from.getElementType(), to.getElementType());
                case MAP -> check(from.getValueType(), to.getValueType());
                case RECORD -> checkFields(from, to, List.of());
                default -> {}
            }
        }
    }

    /** Key columns may be missing, since a value has none. */
    static void checkFields(Schema from, Schema to, List<String> keyColumns) {
        boolean[] given = checkColumns(from, to, keyColumns);
        for (Schema.Field field : to.getFields()) {
            if (!given[field.pos()] && !Types.isOptional(field) && !keyColumns.contains(field.name())) {
                throw new Misfit("is missing, and has no default").in(field.name());
            }
        }
    }

    /** Lets any field be missing, and returns by their positions which are not. */
    static boolean[] checkColumns(Schema from, Schema to, List<String> keyColumns) {
        boolean[] given = new boolean[to.getFields().size()];
        for (Schema.Field column : from.getFields()) {
            Schema.Field field = Names.target(from, column, to);
            if (field == null || given[field.pos()]) {
                throw Misfit.unknownField(to, column.name());
            }
            given[field.pos()] = true;
            try {
                if (!keyColumns.contains(field.name())) {
                    check(column.schema(), field.schema());
                } else if (!Types.isUntyped(column.schema())) {
                    checkKey(Types.nonNull(column.schema()), Types.nonNull(field.schema()));
                }
            } catch (Misfit e) {
                throw e.in(column.name());
            }
        }
        return given;
    }

    /** The path of a field of the source that an earlier schema has, and the newest has not. */
    static Optional<String> findRemoved(Schema source, Schema earlier, Schema newest) {
        for (Schema from : Types.branches(source)) {
            Schema before = counterpart(source, from, earlier);
            Schema now = counterpart(source, from, newest);
            Optional<String> path = before == null || now == null
                    ? Optional.empty()
                    : switch (from.getType()) {
                        case ARRAY -> findRemoved(from.getElementType(), before.getElementType(), now.getElementType());
                        case MAP -> findRemoved(from.getValueType(), before.getValueType(), now.getValueType());
                        case RECORD -> findRemovedField(from, before, now);
                        default -> Optional.empty();
                    };
            if (path.isPresent()) {
                return path;
            }
        }
        return Optional.empty();
    }

    private static Optional<String> findRemovedField(Schema from, Schema earlier, Schema newest) {
        for (Schema.Field column : from.getFields()) {
            Schema.Field before = Names.target(from, column, earlier);
            Schema.Field now = Names.target(from, column, newest);
            if (before == null) {
                continue;
            }
            Optional<String> path = now == null
                    ? Optional.of(column.name())
                    : findRemoved(column.schema(), before.schema(), now.schema())
                            .map(inner -> column.name() + "." + inner);
            if (path.isPresent()) {
                return path;
            }
        }
        return Optional.empty();
    }

    /** Whether a field that both schemas have, at any depth, has another default in the newest. */
    static boolean changesDefault(Schema earlier, Schema newest) {
        return Types.branches(earlier).stream().anyMatch(before -> {
            Schema now = counterpart(earlier, before, newest);
            return now != null
                    && switch (before.getType()) {
                        case ARRAY -> changesDefault(before.getElementType(), now.getElementType());
                        case MAP -> changesDefault(before.getValueType(), now.getValueType());
                        case RECORD ->
                            before.getFields().stream()
                                    .anyMatch(field -> changesDefault(field, Names.target(before, field, now)));
                        default -> false;
                    };
        });
    }

    private static boolean changesDefault(Schema.Field before, Schema.@Nullable Field now) {
        return now != null
                && (!Objects.deepEquals(before.defaultVal(), now.defaultVal())
                        || changesDefault(before.schema(), now.schema()));
    }

    static @Nullable Schema counterpart(Schema source, Schema from, Schema target) {
        int index = branch(source, from, target);
        return index == Branches.NONE ? null : Types.branches(target).get(index);
    }

    static Misfit mismatch(Schema from, Schema target) {
        if (Types.isUntyped(target)) {
            return Misfit.untyped();
        }
        return new Misfit("is " + Types.describe(from) + ", but the dataset has " + Types.describe(target));
    }
}
