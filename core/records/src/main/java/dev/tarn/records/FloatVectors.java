package dev.tarn.records;

import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import org.apache.avro.Schema;

/** Reads an array of floats or doubles without boxing. */
final class FloatVectors {
    private FloatVectors() {}

    static void check(Schema.Field field) {
        Schema type = Types.nonNull(field.schema());
        Schema.Type element = type.getType() == Schema.Type.ARRAY
                ? Types.nonNull(type.getElementType()).getType()
                : Schema.Type.NULL;
        if (element != Schema.Type.FLOAT && element != Schema.Type.DOUBLE) {
            throw new Misfit("is " + Types.describe(field.schema()) + "; a vector is an array of float or double")
                    .in(field.name());
        }
    }

    static FloatBuffer read(Schema field, Cursor in) {
        Schema array = field.isUnion() ? in.readChoice(field.getTypes()) : field;
        if (array.getType() == Schema.Type.NULL) {
            return FloatBuffer.allocate(0);
        }
        Schema element = array.getElementType();
        int count = in.readBlock();
        int start = in.position();
        if (element.getType() == Schema.Type.FLOAT && count > 0) {
            in.skip(element, count);
            if (in.readBlock() == 0) {
                return in.buffer()
                        .slice(start, count * Float.BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asFloatBuffer();
            }
            in.seek(start);
        }
        Sink floats = new Sink();
        for (; count > 0; count = in.readBlock()) {
            for (int i = 0; i < count; i++) {
                floats.writeFloat(
                        switch ((element.isUnion() ? in.readChoice(element.getTypes()) : element).getType()) {
                            case FLOAT -> in.readFloat();
                            case DOUBLE -> (float) in.readDouble();
                            default -> Float.NaN;
                        });
            }
        }
        return floats.toBuffer().order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    }
}
