package dev.tarn.records;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What an {@code add} adds to a field: eight big-endian bytes, of a long for an int or long field, and of a double for
 * a float or double field. A sum past its type's range is the limit.
 */
final class Amounts {
    private Amounts() {}

    static byte[] encode(Schema.Field field, @Nullable Object given, boolean fromFile) {
        boolean whole = isWhole(field);
        Sink out = new Sink();
        Schema type = Schema.create(whole ? Schema.Type.LONG : Schema.Type.DOUBLE);
        new Encoder(out, fromFile).writeField(field.name(), type, given);
        Cursor in = new Cursor(out.toBytes());
        byte[] amount = Longs.toByteArray(whole ? in.readLong() : Double.doubleToLongBits(in.readDouble()));
        validate(field, ByteBuffer.wrap(amount));
        return amount;
    }

    static void validate(Schema.Field field, ByteBuffer amount) {
        boolean whole = isWhole(field);
        if (amount.remaining() != Long.BYTES) {
            throw Cursor.malformed("an amount has " + amount.remaining() + " bytes");
        }
        if (!whole && !Double.isFinite(toDouble(amount))) {
            throw new Misfit("can only have a finite number added to it").in(field.name());
        }
    }

    /** The field's new value, from its old one under the type that wrote it. Null counts as 0. */
    static ByteBuffer addTo(Schema written, Cursor old, Schema.Field field, ByteBuffer amount) {
        Schema.Type had = (written.isUnion() ? old.readChoice(written.getTypes()) : written).getType();
        Schema type = Types.nonNull(field.schema());
        Sink out = new Sink();
        if (field.schema().isUnion()) {
            out.writeLong(field.schema().getIndexNamed(type.getFullName()));
        }
        boolean present = had == type.getType();
        if (isWhole(field)) {
            long sum = LongMath.saturatedAdd(present ? old.readLong() : 0, toLong(amount));
            out.writeLong(type.getType() == Schema.Type.INT ? Ints.saturatedCast(sum) : sum);
        } else if (type.getType() == Schema.Type.FLOAT) {
            out.writeFloat((float) add(present ? old.readFloat() : 0, toDouble(amount), Float.MAX_VALUE));
        } else {
            out.writeDouble(add(present ? old.readDouble() : 0, toDouble(amount), Double.MAX_VALUE));
        }
        return out.toBuffer();
    }

    private static double add(double value, double amount, double limit) {
        return Double.isFinite(value) ? Math.max(-limit, Math.min(limit, value + amount)) : value;
    }

    static boolean isWhole(Schema.Field field) {
        Kind kind = Kind.of(Types.nonNull(field.schema()));
        if (!kind.isNumber() || kind == Kind.DECIMAL) {
            throw new Misfit("is " + Types.describe(field.schema())
                            + "; only an int, long, float or double can be added to")
                    .in(field.name());
        }
        return kind.isInteger();
    }

    private static long toLong(ByteBuffer amount) {
        return amount.slice().getLong();
    }

    private static double toDouble(ByteBuffer amount) {
        return Double.longBitsToDouble(toLong(amount));
    }
}
