package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericContainer;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/** Encodes Avro's generic data, plain Java values and JSON trees alike. Fields are matched by name. */
final class Encoder {
    private static final Object OMITTED = new Object();

    private Encoder() {}

    static void write(Schema schema, @Nullable Object value, Sink out) {
        switch (schema.getType()) {
            case UNION -> writeUnion(schema, value, out);
            case RECORD -> writeRecord(schema, value, List.of(), out);
            case ARRAY -> writeArray(schema, value, out);
            case MAP -> writeMap(schema, value, out);
            default -> Scalars.write(schema, value, out);
        }
    }

    static void writeField(Schema.Field field, @Nullable Object value, Sink out) {
        try {
            write(field.schema(), value, out);
        } catch (Misfit e) {
            throw e.in(field.name());
        }
    }

    static void writeDefault(Schema.Field field, Sink out) {
        if (!Types.isOptional(field)) {
            throw new Misfit("is missing, and has no default").in(field.name());
        }
        writeField(field, field.hasDefaultValue() ? GenericData.get().getDefaultValue(field) : null, out);
    }

    static void writeRecord(Schema schema, @Nullable Object value, List<String> ignored, Sink out) {
        if (value instanceof IndexedRecord record) {
            writeAvroRecord(schema, record, ignored, out);
            return;
        }
        Object[] values = new Object[schema.getFields().size()];
        Arrays.fill(values, OMITTED);
        for (Map.Entry<?, ?> entry : entries(schema, value)) {
            String name = String.valueOf(entry.getKey());
            Schema.Field field = schema.getField(name);
            if (field != null) {
                values[field.pos()] = entry.getValue();
            } else if (!ignored.contains(name)) {
                throw Misfit.unknownField(schema, name);
            }
        }
        for (Schema.Field field : schema.getFields()) {
            if (values[field.pos()] == OMITTED) {
                writeDefault(field, out);
            } else {
                writeField(field, values[field.pos()], out);
            }
        }
    }

    private static void writeAvroRecord(Schema schema, IndexedRecord record, List<String> ignored, Sink out) {
        Schema source = record.getSchema();
        int used = 0;
        for (Schema.Field field : schema.getFields()) {
            Schema.Field given = source.getField(field.name());
            if (given == null) {
                writeDefault(field, out);
            } else {
                writeField(field, record.get(given.pos()), out);
                used++;
            }
        }
        if (used == source.getFields().size()) {
            return;
        }
        for (Schema.Field given : source.getFields()) {
            if (schema.getField(given.name()) == null && !ignored.contains(given.name())) {
                throw Misfit.unknownField(schema, given.name());
            }
        }
    }

    private static void writeUnion(Schema union, @Nullable Object value, Sink out) {
        List<Schema> branches = union.getTypes();
        boolean isNull = value == null || (value instanceof JsonNode node && node.isNull());
        Schema only = Types.nonNull(union);
        for (int i = 0; i < branches.size(); i++) {
            Schema branch = branches.get(i);
            if (isNull == (branch.getType() == Schema.Type.NULL) && (isNull || !only.isUnion())) {
                out.writeLong(i);
                write(branch, value, out);
                return;
            }
        }
        for (boolean exact : new boolean[] {true, false}) {
            for (int i = 0; i < branches.size(); i++) {
                if (exact == isOwnType(union, branches.get(i), value) && tryBranch(i, branches.get(i), value, out)) {
                    return;
                }
            }
        }
        throw Misfit.expected(union, value);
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
            case BYTES -> value instanceof ByteBuffer;
            case RECORD, FIXED, ENUM ->
                value instanceof GenericContainer named
                        && named.getSchema().getName().equals(branch.getName());
            default -> false;
        };
    }

    private static boolean hasInt(Schema union) {
        return union.getIndexNamed(Schema.Type.INT.getName()) != null;
    }

    private static boolean tryBranch(int index, Schema branch, @Nullable Object value, Sink out) {
        int start = out.size();
        try {
            out.writeLong(index);
            write(branch, value, out);
            return true;
        } catch (Misfit e) {
            out.truncate(start);
            return false;
        }
    }

    private static void writeArray(Schema schema, @Nullable Object value, Sink out) {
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
                write(type, item, out);
                index++;
            }
        } catch (Misfit e) {
            throw e.in("[" + index + "]");
        }
        out.writeLong(0);
    }

    private static void writeMap(Schema schema, @Nullable Object value, Sink out) {
        Set<? extends Map.Entry<?, ?>> entries = entries(schema, value);
        if (!entries.isEmpty()) {
            out.writeLong(entries.size());
        }
        for (Map.Entry<?, ?> entry : entries) {
            String key = String.valueOf(entry.getKey());
            try {
                out.writeBytes(Scalars.utf8(key));
                write(schema.getValueType(), entry.getValue(), out);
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

    private static Set<? extends Map.Entry<?, ?>> entries(Schema schema, @Nullable Object value) {
        if (value instanceof JsonNode node && node.isObject()) {
            return node.properties();
        } else if (value instanceof Map<?, ?> map) {
            return map.entrySet();
        }
        throw Misfit.expected(schema, value);
    }
}
