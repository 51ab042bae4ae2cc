package dev.tarn.input;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.LogicalType.DecimalType;
import dev.hardwood.metadata.LogicalType.IntType;
import dev.hardwood.metadata.LogicalType.TimeType;
import dev.hardwood.metadata.LogicalType.TimeUnit;
import dev.hardwood.metadata.LogicalType.TimestampType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import dev.tarn.input.ColumnBatch.Depth;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/** Parquet's primitive types as Avro's, without loss. */
final class ParquetLeaves {
    private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
    private static final int UNSIGNED_LONG_DIGITS = 20;

    private final PrimitiveNode node;
    private final Depth depth;
    private final TimeConventions origin;

    private ParquetLeaves(PrimitiveNode node, Depth depth, TimeConventions origin) {
        this.origin = origin;
        this.node = node;
        this.depth = depth;
    }

    /** @param duration the unit, if the column holds durations */
    static ParquetField of(PrimitiveNode node, Depth depth, TimeConventions origin, @Nullable ChronoUnit duration) {
        ParquetLeaves leaf = new ParquetLeaves(node, depth, origin);
        if (duration != null) {
            return leaf.duration(duration);
        }
        return node.type() == PhysicalType.INT96 ? leaf.int96() : leaf.annotated();
    }

    /** Whether the column's numbers are values of the type as they are. */
    private boolean isPlainNumber(Schema type) {
        return switch (type.getType()) {
            case INT, LONG, FLOAT, DOUBLE -> type.equals(physicalSchema());
            default -> false;
        };
    }

    private ParquetField annotated() {
        return switch (node.logicalType()) {
            case LogicalType.StringType _, LogicalType.EnumType _, LogicalType.JsonType _ ->
                field(Schema.create(Schema.Type.STRING), value -> new Utf8(((ByteBuffer) value).array()));
            case LogicalType.UuidType _ ->
                field(
                        LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING)),
                        value -> uuid((ByteBuffer) value));
            case LogicalType.Float16Type _ ->
                field(
                        Schema.create(Schema.Type.FLOAT),
                        value -> Float.float16ToFloat(littleEndian(value).getShort()));
            // The format has no logical type for intervals, so parquet-java gives them that of nulls.
            case LogicalType.NullType _
            when node.type() != PhysicalType.FIXED_LEN_BYTE_ARRAY ->
                field(Schema.create(Schema.Type.NULL), value -> value);
            case LogicalType.NullType _, LogicalType.IntervalType _ ->
                field(durationOf("millis"), value -> intervalMillis(littleEndian(value)));
            case LogicalType.DateType _ -> dated(LogicalTypes.date());
            case TimestampType type -> dated(timestamp(type));
            case TimeType type
            when type.unit() != TimeUnit.NANOS ->
                plain(type.unit() == TimeUnit.MILLIS ? LogicalTypes.timeMillis() : LogicalTypes.timeMicros());
            case DecimalType type ->
                field(
                        decimal(type.precision(), type.scale()),
                        value -> value instanceof Number n ? bytes(BigInteger.valueOf(n.longValue())) : value);
            case IntType type
            when !type.isSigned() && type.bitWidth() == Integer.SIZE ->
                field(Schema.create(Schema.Type.LONG), value -> Integer.toUnsignedLong((Integer) value));
            case IntType type
            when !type.isSigned() && type.bitWidth() == Long.SIZE ->
                field(
                        decimal(UNSIGNED_LONG_DIGITS, 0),
                        value -> bytes(new BigInteger(Long.toUnsignedString((Long) value))));
            case null, default -> field(physicalSchema(), value -> value);
        };
    }

    private ParquetField duration(ChronoUnit unit) {
        return switch (unit) {
            case SECONDS -> field(durationOf("millis"), value -> secondsAsMillis((Long) value));
            case MILLIS, MICROS, NANOS -> field(durationOf(unit.name().toLowerCase(Locale.ROOT)), value -> value);
            default -> throw refuseMonths();
        };
    }

    private long secondsAsMillis(long seconds) {
        try {
            return Math.multiplyExact(seconds, 1000);
        } catch (ArithmeticException e) {
            throw refuse("has a duration of " + seconds + " s, which doesn't fit in milliseconds");
        }
    }

    private long intervalMillis(ByteBuffer interval) {
        if (interval.getInt() != 0) {
            throw refuseMonths();
        }
        return Duration.ofDays(Integer.toUnsignedLong(interval.getInt())).toMillis()
                + Integer.toUnsignedLong(interval.getInt());
    }

    private TarnException refuseMonths() {
        return refuse("has an interval in months, which have no fixed length. Cast it to a number or to text");
    }

    private static Schema durationOf(String unit) {
        Schema type = Schema.create(Schema.Type.LONG);
        type.addProp(org.apache.avro.LogicalType.LOGICAL_TYPE_PROP, "duration-" + unit);
        return type;
    }

    /** Spark writes whole microseconds, and dates such as 9999-12-31 that a long's nanoseconds don't reach. */
    private ParquetField int96() {
        var type = origin.isSpark() ? LogicalTypes.timestampMicros() : LogicalTypes.timestampNanos();
        Duration unit = (origin.isSpark() ? ChronoUnit.MICROS : ChronoUnit.NANOS).getDuration();
        long unitsPerDay = Duration.ofDays(1).dividedBy(unit);
        return field(type.addToSchema(Schema.create(Schema.Type.LONG)), value -> {
            ByteBuffer bytes = littleEndian(value);
            long nanosOfDay = bytes.getLong();
            long day = bytes.getInt() - JULIAN_DAY_OF_EPOCH;
            if (Math.abs(day) >= Long.MAX_VALUE / unitsPerDay || nanosOfDay % unit.toNanos() != 0) {
                throw refuse("has an INT96 time that doesn't fit " + type.getName() + "; write the column as INT64");
            }
            long units = day * unitsPerDay + nanosOfDay / unit.toNanos();
            if (origin.julianInt96()) {
                TimeConventions.refuseEarly(node.name(), type, units);
            }
            return units;
        });
    }

    private static org.apache.avro.LogicalType timestamp(TimestampType type) {
        boolean utc = type.isAdjustedToUTC();
        return switch (type.unit()) {
            case MILLIS -> utc ? LogicalTypes.timestampMillis() : LogicalTypes.localTimestampMillis();
            case MICROS -> utc ? LogicalTypes.timestampMicros() : LogicalTypes.localTimestampMicros();
            case NANOS -> utc ? LogicalTypes.timestampNanos() : LogicalTypes.localTimestampNanos();
        };
    }

    private ParquetField dated(org.apache.avro.LogicalType type) {
        return field(type.addToSchema(physicalSchema()), value -> {
            if (origin.julianDates()) {
                TimeConventions.refuseEarly(node.name(), type, ((Number) value).longValue());
            }
            return value;
        });
    }

    private static Schema decimal(int precision, int scale) {
        return LogicalTypes.decimal(precision, scale).addToSchema(Schema.create(Schema.Type.BYTES));
    }

    private ParquetField plain(org.apache.avro.LogicalType type) {
        return field(type.addToSchema(physicalSchema()), value -> value);
    }

    private ParquetField field(Schema schema, Function<Object, Object> convert) {
        boolean plain = isPlainNumber(schema);
        return new ParquetField(schema, batch -> {
            Object array = batch.get(node.columnIndex()).values(depth);
            IntFunction<Object> values = physicalValues(array);
            IntFunction<@Nullable Object> boxed = item -> convert.apply(values.apply(item));
            return plain ? new ParquetField.Numbers(List.of(array), false, boxed) : boxed;
        });
    }

    private Schema physicalSchema() {
        return Schema.create(
                switch (node.type()) {
                    case BOOLEAN -> Schema.Type.BOOLEAN;
                    case INT32 -> Schema.Type.INT;
                    case INT64 -> Schema.Type.LONG;
                    case FLOAT -> Schema.Type.FLOAT;
                    case DOUBLE -> Schema.Type.DOUBLE;
                    case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> Schema.Type.BYTES;
                });
    }

    private static IntFunction<Object> physicalValues(Object array) {
        return switch (array) {
            case boolean[] values -> item -> values[item];
            case int[] values -> item -> values[item];
            case long[] values -> item -> values[item];
            case float[] values -> item -> values[item];
            case double[] values -> item -> values[item];
            default -> item -> ByteBuffer.wrap(((byte[][]) array)[item]);
        };
    }

    private static String uuid(ByteBuffer bytes) {
        return new UUID(bytes.getLong(), bytes.getLong()).toString();
    }

    private static ByteBuffer bytes(BigInteger unscaled) {
        return ByteBuffer.wrap(unscaled.toByteArray());
    }

    private static ByteBuffer littleEndian(Object value) {
        return ((ByteBuffer) value).order(ByteOrder.LITTLE_ENDIAN);
    }

    private TarnException refuse(String cause) {
        return new TarnException(ErrorCode.INVALID, "the column " + node.name() + " " + cause);
    }
}
