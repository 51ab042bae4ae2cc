package dev.tarn.records;

import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.tarn.proto.FieldTotal;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.avro.Schema;

/**
 * Any number of additions to one field, as one {@link FieldTotal} of bounded size. A whole number comes out as if they
 * were applied one by one, each stopping at the type's limit. A float comes out as the exact sum, rounded once.
 */
public final class Totals {
    private Totals() {}

    /** The total, followed by that of one more addition. It needs no schema. */
    public static FieldTotal plus(FieldTotal total, FieldTotal addition) {
        FieldTotal.Builder next = withSum(total, sum(total).add(sum(addition)));
        if (total.hasWhole()) {
            long amount = addition.getWhole();
            next.setIntFloor((long) intSum(lowestInt(total), amount) - Integer.MIN_VALUE)
                    .setIntCeiling((long) Integer.MAX_VALUE - intSum(highestInt(total), amount))
                    .setLongFloor(LongMath.saturatedAdd(lowestLong(total), amount) - Long.MIN_VALUE)
                    .setLongCeiling(Long.MAX_VALUE - LongMath.saturatedAdd(highestLong(total), amount));
        }
        return next.build();
    }

    /** Of totals whose additions came in an order that is not known. */
    public static FieldTotal merged(List<FieldTotal> totals) {
        return withSum(totals.get(0), totals.stream().map(Totals::sum).reduce(BigDecimal.ZERO, BigDecimal::add))
                .build();
    }

    /** The field's new value, from its old one under the type that wrote it. Null counts as 0. */
    static ByteBuffer addTo(Schema written, Cursor old, Schema.Field field, FieldTotal total) {
        Schema.Type had = (written.isUnion() ? old.readChoice(written.getTypes()) : written).getType();
        Schema type = Types.nonNull(field.schema());
        Sink out = new Sink();
        if (field.schema().isUnion()) {
            out.writeLong(field.schema().getIndexNamed(type.getFullName()));
        }
        boolean present = had == type.getType();
        if (Amounts.isWhole(field)) {
            BigDecimal exact = sum(total).add(BigDecimal.valueOf(present ? old.readLong() : 0));
            out.writeLong(
                    type.getType() == Schema.Type.INT
                            ? clamp(exact, lowestInt(total), highestInt(total))
                            : clamp(exact, lowestLong(total), highestLong(total)));
        } else if (type.getType() == Schema.Type.FLOAT) {
            float value = present ? old.readFloat() : 0;
            out.writeFloat(
                    Float.isFinite(value)
                            ? (float)
                                    finite(sum(total).add(new BigDecimal(value)).floatValue(), Float.MAX_VALUE)
                            : value);
        } else {
            double value = present ? old.readDouble() : 0;
            out.writeDouble(
                    Double.isFinite(value)
                            ? finite(sum(total).add(new BigDecimal(value)).doubleValue(), Double.MAX_VALUE)
                            : value);
        }
        return out.toBuffer();
    }

    private static BigDecimal sum(FieldTotal total) {
        BigDecimal most = total.hasWhole() ? BigDecimal.valueOf(total.getWhole()) : new BigDecimal(total.getReal());
        return total.getRestDigits().isEmpty()
                ? most
                : most.add(new BigDecimal(new BigInteger(total.getRestDigits().toByteArray()), total.getRestScale()));
    }

    /** The nearest long or double stands by itself, since release 0.2.0 reads only that from a checkpoint. */
    private static FieldTotal.Builder withSum(FieldTotal total, BigDecimal sum) {
        FieldTotal.Builder next = total.toBuilder().clearRestDigits().clearRestScale();
        BigDecimal rest;
        if (total.hasWhole()) {
            next.setWhole(clamp(sum, Long.MIN_VALUE, Long.MAX_VALUE));
            rest = sum.subtract(BigDecimal.valueOf(next.getWhole()));
        } else {
            next.setReal(finite(sum.doubleValue(), Double.MAX_VALUE));
            rest = sum.subtract(new BigDecimal(next.getReal()));
        }
        return rest.signum() == 0
                ? next
                : next.setRestDigits(ByteString.copyFrom(rest.unscaledValue().toByteArray()))
                        .setRestScale(rest.scale());
    }

    private static long lowestInt(FieldTotal total) {
        return Integer.MIN_VALUE + total.getIntFloor();
    }

    private static long highestInt(FieldTotal total) {
        return Integer.MAX_VALUE - total.getIntCeiling();
    }

    private static long lowestLong(FieldTotal total) {
        return Long.MIN_VALUE + total.getLongFloor();
    }

    private static long highestLong(FieldTotal total) {
        return Long.MAX_VALUE - total.getLongCeiling();
    }

    private static int intSum(long value, long amount) {
        return Ints.saturatedCast(LongMath.saturatedAdd(value, amount));
    }

    private static long clamp(BigDecimal value, long lowest, long highest) {
        return value.max(BigDecimal.valueOf(lowest))
                .min(BigDecimal.valueOf(highest))
                .longValue();
    }

    private static double finite(double value, double limit) {
        return Math.max(-limit, Math.min(limit, value));
    }
}
