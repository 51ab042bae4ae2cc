package dev.tarn.records;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Collections;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.PrimitivesArrays;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a value as Avro's generic data. Avro's own reader has no way to choose the class of a map, boxes each float
 * of a vector, and makes instances of the classes that a schema names.
 */
final class Decoder {
    private static final int MAX_RESERVED_ITEMS = 1 << 16;

    private Decoder() {}

    static GenericRecord readRecord(Schema schema, Cursor in) {
        GenericData.Record record = new GenericData.Record(schema);
        for (Schema.Field field : in.enter(schema.getFields())) {
            record.put(field.pos(), read(field.schema(), in));
        }
        return record;
    }

    private static @Nullable Object read(Schema schema, Cursor in) {
        return switch (schema.getType()) {
            case NULL -> null;
            case BOOLEAN -> in.readBoolean();
            case INT -> Integer.valueOf((int) in.readLong());
            case LONG -> Long.valueOf(in.readLong());
            case FLOAT -> Float.valueOf(in.readFloat());
            case DOUBLE -> Double.valueOf(in.readDouble());
            case STRING -> readText(schema, in);
            case BYTES -> ByteBuffer.wrap(in.readBytes(schema));
            case FIXED -> new GenericData.Fixed(schema, in.readBytes(schema));
            case ENUM -> new GenericData.EnumSymbol(schema, in.readChoice(schema.getEnumSymbols()));
            case UNION -> read(in.readChoice(schema.getTypes()), in);
            case RECORD -> readRecord(schema, in);
            case ARRAY ->
                schema.getElementType().getType() == Schema.Type.FLOAT ? readFloats(schema, in) : readArray(schema, in);
            case MAP -> readMap(schema, in);
        };
    }

    private static CharSequence readText(Schema schema, Cursor in) {
        return GenericData.StringType.String.name().equals(schema.getProp(GenericData.STRING_PROP))
                ? in.readString()
                : new Utf8(in.read(in.readLong()));
    }

    private static Collection<Float> readFloats(Schema schema, Cursor in) {
        int count = in.readBlock();
        PrimitivesArrays.FloatArray floats =
                new PrimitivesArrays.FloatArray(Math.min(count, MAX_RESERVED_ITEMS), schema);
        for (; count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                floats.add(floats.size(), in.readFloat());
            }
        }
        return floats;
    }

    @SuppressWarnings("unchecked")
    private static Collection<@Nullable Object> readArray(Schema schema, Cursor in) {
        int count = in.readBlock();
        if (count > MAX_RESERVED_ITEMS && Blanks.isBlank(schema.getElementType())) {
            int total = 0;
            for (; count > 0; count = in.readBlock()) {
                total += count;
            }
            return Collections.nCopies(total, read(schema.getElementType(), in));
        }
        Collection<@Nullable Object> items = (Collection<@Nullable Object>)
                GenericData.get().newArray(null, Math.min(count, MAX_RESERVED_ITEMS), schema);
        for (; count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                items.add(read(schema.getElementType(), in));
            }
        }
        return items;
    }

    @SuppressWarnings("UndefinedEquals")
    private static TextMap readMap(Schema schema, Cursor in) {
        TextMap map = new TextMap();
        for (int count = in.readBlock(); count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                map.put(readText(schema, in), read(schema.getValueType(), in));
            }
        }
        return map;
    }
}
