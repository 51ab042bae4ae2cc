package dev.tarn.gateway.arrow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.gateway.arrow.Layouts.Copier;
import dev.tarn.protocol.Limits;
import dev.tarn.records.Types;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.arrow.flatbuf.Date;
import org.apache.arrow.flatbuf.DateUnit;
import org.apache.arrow.flatbuf.Decimal;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.FloatingPoint;
import org.apache.arrow.flatbuf.Int;
import org.apache.arrow.flatbuf.Precision;
import org.apache.arrow.flatbuf.Time;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.Decoder;

/** Makes the Arrow column for each Avro type. */
record ArrowColumns(Buffer.Allocator allocator) {
    private static final int DECIMAL128_DIGITS = 38;
    private static final int DECIMAL256_DIGITS = 76;
    private static final Copier WITH_LENGTH = (in, out) -> out.copy(in, in.readLong());

    List<Column> fieldsOf(Schema record) {
        return record.getFields().stream()
                .map(field -> of(field.name(), field.schema()))
                .toList();
    }

    Layouts.Bytes binary(String name) {
        return binary(name, WITH_LENGTH);
    }

    private Column of(String name, Schema schema) {
        if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
            return decimal(name, schema, decimal);
        }
        return switch (schema.getType()) {
            case NULL -> new Layouts.Nulls(name, allocator);
            case BOOLEAN -> new Layouts.Booleans(name, allocator);
            case INT ->
                fixedWidth(
                        name,
                        integerType(schema, Integer.SIZE),
                        Integer.BYTES,
                        (in, out) -> out.grow(Integer.BYTES).putInt(in.readInt()));
            case LONG ->
                fixedWidth(
                        name,
                        integerType(schema, Long.SIZE),
                        Long.BYTES,
                        (in, out) -> out.grow(Long.BYTES).putLong(in.readLong()));
            case FLOAT -> floats(name, Precision.SINGLE, Float.BYTES);
            case DOUBLE -> floats(name, Precision.DOUBLE, Double.BYTES);
            case STRING -> text(name, WITH_LENGTH);
            case ENUM -> text(name, (in, out) -> put(schema.getEnumSymbols().get(in.readEnum()), out));
            case BYTES -> binary(name);
            case FIXED ->
                schema.getLogicalType() instanceof LogicalTypes.Uuid
                        ? text(name, (in, out) -> put(uuid(ByteBuffer.wrap(readBytes(schema, in))), out))
                        : binary(name, (in, out) -> out.copy(in, schema.getFixedSize()));
            case ARRAY ->
                new Layouts.Lists(name, Column.Type.plain(Type.List), of("item", schema.getElementType()), allocator);
            case MAP -> map(name, schema.getValueType());
            case RECORD -> new Layouts.Structs(name, fieldsOf(schema), allocator);
            case UNION -> union(name, schema);
        };
    }

    private static Column.Type integerType(Schema schema, int bits) {
        // Avro doesn't know durations in a long, and drops a logical type that doesn't fit its type.
        String stated = Objects.requireNonNullElse(schema.getProp(LogicalType.LOGICAL_TYPE_PROP), "");
        boolean holds = schema.getLogicalType() != null || (bits == Long.SIZE && stated.startsWith("duration-"));
        short unit = stated.endsWith("millis")
                ? TimeUnit.MILLISECOND
                : stated.endsWith("micros") ? TimeUnit.MICROSECOND : TimeUnit.NANOSECOND;
        return switch (holds ? stated.replaceFirst("-(millis|micros|nanos)$", "") : "") {
            case "date" -> new Column.Type(Type.Date, builder -> Date.createDate(builder, DateUnit.DAY));
            case "time" -> new Column.Type(Type.Time, builder -> Time.createTime(builder, unit, bits));
            case "timestamp" ->
                new Column.Type(
                        Type.Timestamp,
                        builder -> Timestamp.createTimestamp(builder, unit, builder.createString("UTC")));
            case "local-timestamp" ->
                new Column.Type(Type.Timestamp, builder -> Timestamp.createTimestamp(builder, unit, 0));
            case "duration" -> new Column.Type(Type.Duration, builder -> Duration.createDuration(builder, unit));
            default -> new Column.Type(Type.Int, builder -> Int.createInt(builder, bits, true));
        };
    }

    private Column decimal(String name, Schema schema, LogicalTypes.Decimal decimal) {
        Limits.check("In Arrow, the number of digits of '" + name + "'", decimal.getPrecision(), DECIMAL256_DIGITS);
        int width = decimal.getPrecision() <= DECIMAL128_DIGITS ? 16 : 32;
        Column.Type type = new Column.Type(
                Type.Decimal,
                builder ->
                        Decimal.createDecimal(builder, decimal.getPrecision(), decimal.getScale(), width * Byte.SIZE));
        return fixedWidth(name, type, width, (in, out) -> {
            byte[] bigEndian = readBytes(schema, in);
            byte sign = (byte) (bigEndian.length > 0 && bigEndian[0] < 0 ? -1 : 0);
            ByteBuffer littleEndian = out.grow(width);
            for (int i = 1; i <= width; i++) {
                littleEndian.put(i <= bigEndian.length ? bigEndian[bigEndian.length - i] : sign);
            }
        });
    }

    private Column map(String name, Schema values) {
        Column keys = text("key", WITH_LENGTH);
        Column entries = new Layouts.Structs("entries", List.of(keys, of("value", values)), allocator);
        keys.nullable = false;
        entries.nullable = false;
        return new Layouts.Lists(name, Column.Type.plain(Type.Map), entries, allocator);
    }

    private Column union(String name, Schema schema) {
        Schema only = Types.nonNull(schema);
        if (only.isUnion()) {
            Limits.check(
                    "In Arrow, the number of branches of '" + name + "'",
                    schema.getTypes().size(),
                    Byte.MAX_VALUE);
            return new Layouts.Unions(
                    name,
                    schema.getTypes().stream()
                            .map(branch -> of(branch.getName(), branch))
                            .toList(),
                    allocator);
        }
        Column column = of(name, only);
        column.readAsBranch(schema.getTypes().indexOf(only));
        return column;
    }

    private Column floats(String name, short precision, int width) {
        Column.Type type =
                new Column.Type(Type.FloatingPoint, builder -> FloatingPoint.createFloatingPoint(builder, precision));
        return new Layouts.Floats(name, type, width, allocator);
    }

    private Column fixedWidth(String name, Column.Type type, int width, Copier copier) {
        return new Layouts.FixedWidth(name, type, width, copier, allocator);
    }

    private Column text(String name, Copier copier) {
        return new Layouts.Bytes(name, Column.Type.plain(Type.Utf8), copier, allocator);
    }

    private Layouts.Bytes binary(String name, Copier copier) {
        return new Layouts.Bytes(name, Column.Type.plain(Type.Binary), copier, allocator);
    }

    private static byte[] readBytes(Schema schema, Decoder in) throws IOException {
        byte[] bytes = new byte[schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : in.readInt()];
        in.readFixed(bytes);
        return bytes;
    }

    private static String uuid(ByteBuffer bytes) {
        return new UUID(bytes.getLong(), bytes.getLong()).toString();
    }

    private static void put(String text, Buffer out) {
        byte[] bytes = text.getBytes(UTF_8);
        out.grow(bytes.length).put(bytes);
    }
}
