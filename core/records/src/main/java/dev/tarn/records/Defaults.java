package dev.tarn.records;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.avro.Schema;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.internal.Accessor;

/** What a field holds when nothing was written to it: its default, or null. */
final class Defaults {
    private static final Memo<Schema.Field, byte[]> ENCODED = Memo.byIdentity(Defaults::encode);

    private Defaults() {}

    static void write(Schema.Field field, Sink out) {
        Schema type = field.schema();
        if (field.hasDefaultValue() && !Accessor.defaultValue(field).isNull()) {
            out.writeRaw(ENCODED.get(field));
        } else if (!type.isNullable()) {
            throw new Misfit("is missing, and has no default").in(field.name());
        } else if (type.isUnion()) {
            out.writeLong(type.getIndexNamed(Schema.Type.NULL.getName()));
        }
    }

    /** A null where the type has one, and otherwise zeros. */
    static void writeSmallest(Schema type, Sink out) {
        switch (type.getType()) {
            case NULL -> {}
            case UNION -> {
                int branch = type.isNullable() ? type.getIndexNamed(Schema.Type.NULL.getName()) : 0;
                out.writeLong(branch);
                writeSmallest(type.getTypes().get(branch), out);
            }
            case RECORD -> Blanks.of(type).solid().forEach(field -> writeSmallest(field, out));
            case FIXED -> out.writeRaw(new byte[type.getFixedSize()]);
            case FLOAT -> out.writeRaw(new byte[Float.BYTES]);
            case DOUBLE -> out.writeRaw(new byte[Double.BYTES]);
            case BOOLEAN, INT, LONG, ENUM, STRING, BYTES, ARRAY, MAP -> out.writeLong(0);
        }
    }

    static Cursor read(Schema.Field field) {
        Sink out = new Sink();
        write(field, out);
        return new Cursor(out.toBytes());
    }

    private static byte[] encode(Schema.Field field) {
        try {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            Accessor.encode(
                    EncoderFactory.get().directBinaryEncoder(out, null), field.schema(), Accessor.defaultValue(field));
            return out.toByteArray();
        } catch (IOException | RuntimeException e) {
            throw new Misfit("has a default that is not " + Types.describe(field.schema())).in(field.name());
        }
    }
}
