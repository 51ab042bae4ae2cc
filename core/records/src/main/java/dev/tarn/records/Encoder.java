package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericContainer;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/**
 * Encodes Avro's generic data, plain Java values, JSON trees and {@link Untyped} text alike. Where a value comes with
 * the type that its source gave it, that type says what it means: a long may count nanoseconds, or bytes be a decimal.
 */
final class Encoder {
    private static final Object OMITTED = new Object();
    /** What trying a union's branch in vain counts for, in items. */
    private static final int FAILED_BRANCH_COST = 8;

    private static final Set<Schema.Type> NESTED = Set.of(Schema.Type.RECORD, Schema.Type.ARRAY, Schema.Type.MAP);

    private final Sink out;
    private final boolean takesQuotedIntegers;

    Encoder(Sink out) {
        this(out, false);
    }

    /** Warehouses write the integers of a JSON file in quotes. */
    Encoder(Sink out, boolean takesQuotedIntegers) {
        this.out = out;
        this.takesQuotedIntegers = takesQuotedIntegers;
    }

    void writeField(String name, Schema type, @Nullable Object value) {
        if (value instanceof Typed typed) {
            writeField(name, type, typed.type(), typed.value());
        } else {
            writeField(name, type, null, value);
        }
    }

    private void writeField(String name, Schema type, @Nullable Schema source, @Nullable Object value) {
        try {
            write(type, source, value);
        } catch (Misfit e) {
            throw e.in(name);
        }
    }

    /** Writes the fields of {@code schema}. The input may also have the other columns of {@code row}. */
    void writeRecord(Schema schema, Schema row, @Nullable Object value) {
        List<Schema.Field> fields = schema.getFields();
        out.spend(fields.size());
        @Nullable Object[] values = new Object[fields.size()];
        @Nullable Schema[] sources = new Schema[fields.size()];
        Arrays.fill(values, OMITTED);
        if (value instanceof IndexedRecord record) {
            for (Schema.Field column : record.getSchema().getFields()) {
                int at = place(schema, row, column.name(), values);
                if (at >= 0) {
                    values[at] = record.get(column.pos());
                    sources[at] = column.schema();
                }
            }
        } else {
            for (Map.Entry<?, ?> entry : entries(schema, value)) {
                int at = place(schema, row, String.valueOf(entry.getKey()), values);
                if (at >= 0) {
                    values[at] = entry.getValue();
                }
            }
        }
        for (Schema.Field field : fields) {
            if (values[field.pos()] == OMITTED) {
                Defaults.write(field, out);
            } else {
                writeField(field.name(), field.schema(), sources[field.pos()], values[field.pos()]);
            }
        }
    }

    /** The position of a column's field, or -1 for a column that only the row has. */
    private static int place(Schema schema, Schema row, String name, @Nullable Object[] taken) {
        Schema.Field field = schema.getField(name);
        if (field == null) {
            Schema.Field column = Names.find(row, name);
            if (column == null) {
                throw Misfit.unknownField(schema, name);
            }
            field = schema.getField(column.name());
        }
        if (field != null && taken[field.pos()] != OMITTED) {
            throw Misfit.givenTwice(field.name());
        }
        return field == null ? -1 : field.pos();
    }

    private void write(Schema schema, @Nullable Schema source, @Nullable Object given) {
        Object value = given instanceof Untyped text ? text.as(schema) : given;
        if (schema.isUnion()) {
            writeUnion(schema, source, given, value);
        } else {
            writeBranch(schema, branchOf(source, value), value);
        }
    }

    private void writeBranch(Schema schema, @Nullable Schema from, @Nullable Object value) {
        boolean alike = from != null && from.getType() == schema.getType();
        switch (schema.getType()) {
            case RECORD -> writeRecord(schema, schema, value);
            case ARRAY -> writeArray(schema, from != null && alike ? from.getElementType() : null, value);
            case MAP -> writeMap(schema, from != null && alike ? from.getValueType() : null, value);
            default -> Scalars.write(schema, from, takesQuotedIntegers ? Scalars.unquote(schema, value) : value, out);
        }
    }

    /** The branch of the source's type that a value is of. Null if that isn't known. */
    static @Nullable Schema branchOf(@Nullable Schema source, @Nullable Object value) {
        if (value == null || value instanceof JsonNode) {
            return null;
        }
        if (source == null) {
            return value instanceof GenericContainer container ? container.getSchema() : null;
        }
        Schema type = Types.nonNull(source);
        try {
            return type.isUnion() ? type.getTypes().get(GenericData.get().resolveUnion(type, value)) : type;
        } catch (AvroRuntimeException notGenericData) {
            return null;
        }
    }

    private void writeUnion(Schema union, @Nullable Schema source, @Nullable Object given, @Nullable Object value) {
        List<Schema> branches = union.getTypes();
        boolean isNull = value == null || (value instanceof JsonNode node && node.isNull());
        Schema from = branchOf(source, value);
        int index;
        if (isNull || !Types.nonNull(union).isUnion()) {
            index = Branches.first(branches, branch -> isNull == (branch.getType() == Schema.Type.NULL));
        } else if (from != null) {
            index = Conversion.branch(source == null ? from : source, from, union);
        } else {
            List<Misfit> refusals = new ArrayList<>();
            if (writeFirstThatFits(union, value, refusals, branch -> !takesOnlyRaw(branch, given, value))) {
                return;
            }
            if (given instanceof Untyped text
                    && value instanceof JsonNode guess
                    && Untyped.mayStayText(union, guess)
                    && writeFirstThatFits(union, text.textValue(), refusals, branch -> true)) {
                return;
            }
            if (given instanceof Untyped text && writeRaw(branches, text, value, refusals)) {
                return;
            }
            Set<Misfit.Unknown> unknown = new HashSet<>(inNoRecord(branches, value));
            refusals.forEach(refusal -> unknown.addAll(refusal.unknownNames()));
            throw refusals.stream()
                    .filter(Misfit::isOfSchema)
                    .findFirst()
                    .orElseGet(() -> Misfit.expected(union, value).lacking(unknown));
        }
        if (index == Branches.NONE) {
            throw Misfit.expected(union, value);
        }
        out.writeLong(index);
        writeBranch(branches.get(index), from, value);
    }

    /** The names in an object that none of these types has as a field. */
    private static List<Misfit.Unknown> inNoRecord(List<Schema> types, @Nullable Object value) {
        List<Schema> records = types.stream().filter(Types::isRecord).toList();
        if (records.isEmpty() || value instanceof IndexedRecord || !isObject(value)) {
            return List.of();
        }
        return entries(records.get(0), value).stream()
                .map(entry -> String.valueOf(entry.getKey()))
                .filter(name -> records.stream().allMatch(record -> Names.find(record, name) == null))
                .flatMap(name -> records.stream().map(record -> new Misfit.Unknown(record.getFullName(), name)))
                .toList();
    }

    /** Whether the branch would take the text of a binary argument for base64. */
    private static boolean takesOnlyRaw(Schema branch, @Nullable Object given, @Nullable Object guess) {
        return given instanceof Untyped text
                && (Kind.of(branch) == Kind.BYTES || Kind.of(branch) == Kind.FIXED)
                && text.as(branch).isBinary()
                && !text.as(branch).equals(guess);
    }

    /** For a binary argument that fits no other branch. A wrong record or list is an error instead. */
    private boolean writeRaw(List<Schema> branches, Untyped text, @Nullable Object guess, List<Misfit> refusals) {
        if (guess instanceof JsonNode json
                && json.isContainerNode()
                && branches.stream().anyMatch(branch -> NESTED.contains(branch.getType()))) {
            return false;
        }
        for (int i = 0; i < branches.size(); i++) {
            Schema branch = branches.get(i);
            if (takesOnlyRaw(branch, text, guess) && tryBranch(i, branch, text.as(branch), refusals)) {
                return true;
            }
        }
        return false;
    }

    private boolean writeFirstThatFits(
            Schema union, @Nullable Object value, List<Misfit> refusals, Predicate<Schema> allowed) {
        List<Schema> branches = union.getTypes();
        for (boolean own : new boolean[] {true, false}) {
            for (int i = 0; i < branches.size(); i++) {
                Schema branch = branches.get(i);
                if (own == isOwnType(union, branch, value)
                        && allowed.test(branch)
                        && mayFit(branch, value)
                        && tryBranch(i, branch, value, refusals)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Whether a value is the branch's own, and not merely one that it could take. */
    private static boolean isOwnType(Schema union, Schema branch, @Nullable Object given) {
        Object value = Scalars.unwrap(given);
        return switch (branch.getType()) {
            case INT -> value instanceof Integer;
            case LONG ->
                value instanceof Long || (value instanceof Integer && (given instanceof JsonNode || !hasInt(union)));
            case FLOAT -> value instanceof Float;
            case DOUBLE -> value instanceof Double || (given instanceof JsonNode node && node.isFloatingPointNumber());
            case STRING -> value instanceof CharSequence;
            case BYTES -> value instanceof ByteBuffer || value instanceof byte[];
            case RECORD ->
                isObject(value)
                        && entries(branch, value).size() == branch.getFields().size();
            default -> false;
        };
    }

    private static boolean mayFit(Schema branch, @Nullable Object value) {
        if (!Types.isRecord(branch)) {
            return branch.getType() != Schema.Type.NULL;
        }
        return value instanceof IndexedRecord
                || (isObject(value)
                        && entries(branch, value).stream()
                                .allMatch(entry -> Names.find(branch, String.valueOf(entry.getKey())) != null));
    }

    private static boolean hasInt(Schema union) {
        return union.getIndexNamed(Schema.Type.INT.getName()) != null;
    }

    private boolean tryBranch(int index, Schema branch, @Nullable Object value, List<Misfit> refusals) {
        int start = out.size();
        try {
            out.writeLong(index);
            writeBranch(branch, null, value);
            return true;
        } catch (Misfit e) {
            out.truncate(start);
            out.spend(FAILED_BRANCH_COST);
            refusals.add(e);
            return false;
        }
    }

    private void writeArray(Schema schema, @Nullable Schema source, @Nullable Object value) {
        Iterable<?> items;
        int size;
        if (value instanceof JsonNode node && node.isArray()) {
            items = node;
            size = node.size();
        } else {
            Collection<?> collection = collection(schema, value);
            items = collection;
            size = collection.size();
        }
        if (size > 0) {
            out.writeLong(size);
        }
        Schema type = schema.getElementType();
        int index = 0;
        try {
            for (Object item : items) {
                out.spend(1);
                write(type, source, item);
                index++;
            }
        } catch (Misfit e) {
            throw e.in("[" + index + "]");
        }
        out.writeLong(0);
    }

    private void writeMap(Schema schema, @Nullable Schema source, @Nullable Object value) {
        Set<? extends Map.Entry<?, ?>> entries = entries(schema, value);
        if (!entries.isEmpty()) {
            out.writeLong(entries.size());
        }
        // Keys of different classes, such as Avro's Utf8 and String, can have the same text.
        Set<String> keys = new HashSet<>();
        for (Map.Entry<?, ?> entry : entries) {
            String key = Scalars.mapKey(entry.getKey());
            if (!keys.add(key)) {
                throw new Misfit("has the key " + Misfit.show(key) + " twice");
            }
            try {
                out.spend(1);
                out.writeBytes(Scalars.utf8(key));
                write(schema.getValueType(), source, entry.getValue());
            } catch (Misfit e) {
                throw e.in(key);
            }
        }
        out.writeLong(0);
    }

    private static Collection<?> collection(Schema schema, @Nullable Object value) {
        if (value instanceof Collection<?> collection) {
            return collection;
        } else if (value instanceof float[] floats) {
            return Floats.asList(floats);
        } else if (value instanceof double[] doubles) {
            return Doubles.asList(doubles);
        } else if (value instanceof int[] ints) {
            return Ints.asList(ints);
        } else if (value instanceof long[] longs) {
            return Longs.asList(longs);
        } else if (value instanceof Object[] objects) {
            return Arrays.asList(objects);
        }
        throw Misfit.expected(schema, value);
    }

    private static boolean isObject(@Nullable Object value) {
        return value instanceof Map || (value instanceof JsonNode node && node.isObject());
    }

    private static Set<? extends Map.Entry<?, ?>> entries(Schema schema, @Nullable Object value) {
        if (value instanceof JsonNode node && node.isObject()) {
            return node.properties();
        } else if (value instanceof Map<?, ?> map) {
            return map.entrySet();
        }
        throw Misfit.expected(schema, value);
    }
}
