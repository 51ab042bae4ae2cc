package dev.tarn.records;

import com.google.common.primitives.Longs;
import dev.tarn.proto.FieldTotal;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * What an {@code add} adds to a field: eight big-endian bytes, of a long for an int or long field, and of a double for
 * a float or double field. {@link Totals} adds them up.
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

    static FieldTotal.Builder toTotal(Schema.Field field, ByteBuffer amount) {
        FieldTotal.Builder total = FieldTotal.newBuilder();
        return isWhole(field) ? total.setWhole(toLong(amount)) : total.setReal(toDouble(amount));
    }

    /** The one amount that is nearest to a total. */
    static byte[] of(FieldTotal total) {
        return Longs.toByteArray(total.hasWhole() ? total.getWhole() : Double.doubleToLongBits(total.getReal()));
    }

    static boolean isWhole(Schema.Field field) {
        Kind kind = Kind.of(Types.nonNull(field.schema()));
        if (!kind.isNumber() || kind == Kind.DECIMAL) {
            throw Misfit.unsuited(field, "only an int, long, float or double can be added to");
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
