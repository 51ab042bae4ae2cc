package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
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
            writeField(name, new Pairing(type, typed.type()), typed.value());
        } else {
            writeField(name, new Pairing(type, null), value);
        }
    }

    private void writeField(String name, Pairing types, @Nullable Object value) {
        try {
            write(types, value);
        } catch (Misfit e) {
            throw e.in(name);
        }
    }

    void writeRecord(Pairing types, @Nullable Object value) {
        List<Schema.Field> fields = types.type.getFields();
        out.spend(fields.size());
        if (!(value instanceof IndexedRecord record)) {
            writeNamed(types, value);
            return;
        }
        Pairing.Layout layout = types.layout(record.getSchema());
        for (int i = 0; i < fields.size(); i++) {
            int column = layout.columns()[i];
            if (column == Branches.NONE) {
                Defaults.write(fields.get(i), out);
            } else {
                writeField(fields.get(i).name(), layout.fields()[i], record.get(column));
            }
        }
    }

    private void writeNamed(Pairing types, @Nullable Object object) {
        Pairing[] fields = types.untypedFields();
        @Nullable Object[] values = new Object[fields.length];
        Arrays.fill(values, OMITTED);
        for (Map.Entry<?, ?> entry : entries(types.type, object)) {
            Schema.Field field = types.field(String.valueOf(entry.getKey()));
            if (field == null) {
                continue;
            }
            if (values[field.pos()] != OMITTED) {
                throw Misfit.givenTwice(field.name());
            }
            values[field.pos()] = entry.getValue();
        }
        for (Schema.Field field : types.type.getFields()) {
            if (values[field.pos()] == OMITTED) {
                Defaults.write(field, out);
            } else {
                writeField(field.name(), fields[field.pos()], values[field.pos()]);
            }
        }
    }

    private void write(Pairing types, @Nullable Object given) {
        Schema target = types.target;
        Object value = given instanceof Untyped text ? text.as(target) : given;
        boolean isNull = value == null || (value instanceof JsonNode node && node.isNull());
        if (!isNull && types.type.isUnion()) {
            writeUnion(types, given, value);
            return;
        }
        if (target.isUnion()) {
            int branch = isNull ? types.nullBranch : types.valueBranch;
            if (branch == Branches.NONE) {
                throw Misfit.expected(target, value);
            }
            out.writeLong(branch);
            if (isNull) {
                return;
            }
        }
        writeBranch(types.hasChoice ? types.narrow(types.type, branchOf(types.source, value)) : types, value);
    }

    /** Neither type leaves a choice any more. */
    private void writeBranch(Pairing types, @Nullable Object value) {
        if (Scalars.writeAsItIs(types.sharedKind, value, out)) {
            return;
        }
        Schema type = types.type;
        switch (type.getType()) {
            case RECORD -> writeRecord(types, value);
            case ARRAY -> writeArray(withOwnType(types, value), value);
            case MAP -> writeMap(withOwnType(types, value), value);
            default ->
                Scalars.write(
                        type,
                        branchOf(types.source, value),
                        takesQuotedIntegers ? Scalars.unquote(type, value) : value,
                        out);
        }
    }

    /** Avro's generic array knows its type though it lies in a plain Java map, and JSON has none wherever it lies. */
    private static Pairing withOwnType(Pairing types, @Nullable Object value) {
        boolean differs = types.source == null ? value instanceof GenericContainer : value instanceof JsonNode;
        return differs ? types.narrow(types.type, branchOf(null, value)) : types;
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

    /** For a value other than null, and a union that has several branches for such. */
    private void writeUnion(Pairing types, @Nullable Object given, @Nullable Object value) {
        Schema union = types.target;
        List<Schema> branches = union.getTypes();
        Schema from = branchOf(types.source, value);
        if (from != null) {
            int index = Conversion.branch(types.source == null ? from : types.source, from, union);
            if (index == Branches.NONE) {
                throw Misfit.expected(union, value);
            }
            out.writeLong(index);
            writeBranch(types.narrow(branches.get(index), from), value);
            return;
        }
        List<Misfit> refusals = new ArrayList<>();
        if (writeFirstThatFits(types, value, refusals, branch -> !takesOnlyRaw(branch, given, value))) {
            return;
        }
        if (given instanceof Untyped text
                && value instanceof JsonNode guess
                && Untyped.mayStayText(union, guess)
                && writeFirstThatFits(types, text.textValue(), refusals, branch -> true)) {
            return;
        }
        if (given instanceof Untyped text && writeRaw(types, text, value, refusals)) {
            return;
        }
        Set<Misfit.Unknown> unknown = new HashSet<>(inNoRecord(branches, value));
        refusals.forEach(refusal -> unknown.addAll(refusal.unknownNames()));
        throw refusals.stream()
                .filter(Misfit::isOfSchema)
                .findFirst()
                .orElseGet(() -> Misfit.expected(union, value).lacking(unknown));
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
    private boolean writeRaw(Pairing union, Untyped text, @Nullable Object guess, List<Misfit> refusals) {
        List<Schema> branches = union.target.getTypes();
        if (guess instanceof JsonNode json
                && json.isContainerNode()
                && branches.stream().anyMatch(branch -> NESTED.contains(branch.getType()))) {
            return false;
        }
        for (int i = 0; i < branches.size(); i++) {
            Schema branch = branches.get(i);
            if (takesOnlyRaw(branch, text, guess)
                    && tryBranch(i, union.narrow(branch, null), text.as(branch), refusals)) {
                return true;
            }
        }
        return false;
    }

    private boolean writeFirstThatFits(
            Pairing types, @Nullable Object value, List<Misfit> refusals, Predicate<Schema> allowed) {
        Schema union = types.target;
        List<Schema> branches = union.getTypes();
        for (boolean own : new boolean[] {true, false}) {
            for (int i = 0; i < branches.size(); i++) {
                Schema branch = branches.get(i);
                if (own == isOwnType(union, branch, value)
                        && allowed.test(branch)
                        && mayFit(branch, value)
                        && tryBranch(i, types.narrow(branch, null), value, refusals)) {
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

    private boolean tryBranch(int index, Pairing branch, @Nullable Object value, List<Misfit> refusals) {
        int start = out.size();
        try {
            out.writeLong(index);
            writeBranch(branch, value);
            return true;
        } catch (Misfit e) {
            out.truncate(start);
            out.spend(FAILED_BRANCH_COST);
            refusals.add(e);
            return false;
        }
    }

    private void writeArray(Pairing types, @Nullable Object value) {
        Iterable<?> items;
        int size;
        if (value instanceof JsonNode node && node.isArray()) {
            items = node;
            size = node.size();
        } else {
            Collection<?> collection = collection(types.type, value);
            items = collection;
            size = collection.size();
        }
        if (size > 0) {
            out.writeLong(size);
        }
        if (size > 0 && !(items instanceof ColumnList columns && columns.copyTo(types.item(), out))) {
            writeItems(types.item(), items);
        }
        out.writeLong(0);
    }

    private void writeItems(Pairing types, Iterable<?> items) {
        int index = 0;
        for (Object item : items) {
            try {
                out.spend(1);
                write(types, item);
            } catch (Misfit e) {
                boolean inVector = Scalars.unwrap(item) == null && AvroTypes.isVectorItem(types.target);
                throw (inVector ? Misfit.nullInVector(types.target) : e).in("[" + index + "]");
            }
            index++;
        }
    }

    private void writeMap(Pairing types, @Nullable Object value) {
        Set<? extends Map.Entry<?, ?>> entries = entries(types.type, value);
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
                write(types.item(), entry.getValue());
            } catch (Misfit e) {
                throw e.in(key);
            }
        }
        out.writeLong(0);
    }

    private static Collection<?> collection(Schema schema, @Nullable Object value) {
        if (value instanceof Collection<?> collection) {
            return collection;
        } else if (value instanceof Object[] objects) {
            return Arrays.asList(objects);
        }
        ColumnList numbers = ColumnList.ofArray(value);
        if (numbers != null) {
            return numbers;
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
