package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.google.common.base.Utf8;
import dev.tarn.protocol.Limits;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;
import java.util.UUID;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.jspecify.annotations.Nullable;

/** Encodes single values, and gives the text of those that JSON has no type for. Nothing is narrowed silently. */
final class Scalars {
    private static final int UUID_BYTES = 16;
    private static final int UUID_CHARS = 36;

    private Scalars() {}

    /** Writes a value that is the usual Java form of its kind, and so needs no converting. False for any other. */
    static boolean writeAsItIs(@Nullable Kind kind, @Nullable Object value, Sink out) {
        if (kind == Kind.FLOAT && value instanceof Float number) {
            out.writeFloat(number);
        } else if (kind == Kind.LONG && value instanceof Long number) {
            out.writeLong(number);
        } else if (kind == Kind.DOUBLE && value instanceof Double number) {
            out.writeDouble(number);
        } else if (kind == Kind.INT && value instanceof Integer number) {
            out.writeLong(number);
        } else if (kind == Kind.STRING && value instanceof CharSequence text) {
            out.writeBytes(utf8(text));
        } else if (kind == Kind.BYTES && value instanceof ByteBuffer bytes) {
            out.writeBytes(bytes);
        } else {
            return false;
        }
        return true;
    }

    /** {@code source} is the value's type where it came from, if it had one. */
    static void write(Schema schema, @Nullable Schema source, @Nullable Object given, Sink out) {
        Object value = unwrap(given);
        if (value == null) {
            if (schema.getType() != Schema.Type.NULL) {
                throw Misfit.expected(schema, null);
            }
            return;
        }
        if (source != null && !Conversion.converts(source, schema)) {
            throw Conversion.mismatch(source, schema);
        }
        Kind kind = Kind.of(schema);
        boolean isJson = given instanceof JsonNode;
        Object meant = value;
        try {
            meant = source == null ? value : meaning(source, kind, value);
            if (kind == Kind.DECIMAL && meant instanceof CharSequence) {
                meant = Numbers.toDecimal(meant);
                Numbers.checkNotRounded(kind, meant, true);
            } else if (kind != Kind.FLOAT && kind != Kind.DOUBLE && (kind.isNumber() || kind.isTemporal())) {
                Numbers.checkNotRounded(kind, meant, isJson);
            }
            switch (kind) {
                case BOOLEAN -> out.writeBoolean(as(Boolean.class, meant));
                case INT, LONG -> writeInteger(schema, Numbers.toLong(meant), out);
                case FLOAT -> out.writeFloat(Numbers.toFloat(meant, isJson));
                case DOUBLE -> out.writeDouble(Numbers.toDouble(meant, isJson));
                case STRING -> out.writeBytes(utf8(text(meant)));
                case ENUM -> out.writeLong(symbolIndex(schema, text(meant).toString()));
                case BYTES, FIXED -> writeBinary(schema, binary(meant), out);
                case DECIMAL -> writeBinary(schema, decimal(schema, meant, isJson), out);
                case UUID -> writeBinary(schema, uuid(schema, meant), out);
                case DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP, DURATION ->
                    writeInteger(
                            schema,
                            source != null && meant instanceof Number
                                    ? Times.convert(source, Numbers.toLong(meant), schema)
                                    : Times.toUnits(schema, meant),
                            out);
                default -> throw Misfit.expected(schema, meant);
            }
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            boolean isCount = source != null && Kind.of(source).isTemporal() && meant instanceof Long;
            throw source != null && isCount
                    ? new Misfit("is " + Types.describe(schema) + ", which can't hold "
                            + Times.toText(source, (Long) meant) + " of " + Types.describe(source))
                    : Misfit.expected(schema, meant);
        }
    }

    /** The number, UUID or duration that bytes of the source's type stand for. Anything else is as it is. */
    private static Object meaning(Schema source, Kind target, Object value) {
        if (!isBinary(value)) {
            return value;
        }
        return switch (Kind.of(source)) {
            case DECIMAL -> toDecimal(source, binary(value));
            case UUID -> toUuid(binary(value));
            default -> target == Kind.DURATION ? Times.fromInterval(binary(value)) : value;
        };
    }

    /** An integer for its text in JSON, if that is what the type takes. */
    static @Nullable Object unquote(Schema schema, @Nullable Object value) {
        if (value instanceof JsonNode node
                && node.isTextual()
                && Kind.of(schema).isInteger()) {
            Long number = Numbers.parseExactly(node.textValue());
            return number == null ? value : number;
        }
        return value;
    }

    static String mapKey(@Nullable Object key) {
        if (key instanceof org.apache.avro.util.Utf8 avro
                && !Utf8.isWellFormed(avro.getBytes(), 0, avro.getByteLength())) {
            throw new Misfit("has a key that is not valid UTF-8");
        }
        if (key != null && (isText(key) || key instanceof Boolean || Numbers.isInteger(key))) {
            return key.toString();
        }
        throw new Misfit("is a map, whose keys are text, unlike " + Misfit.show(key));
    }

    /** Reads a value of any type that a key may have, as its canonical text. */
    static String readText(Schema schema, Cursor in) {
        return switch (Kind.of(schema)) {
            case BOOLEAN -> Boolean.toString(in.readBoolean());
            case INT, LONG -> Long.toString(in.readLong());
            case ENUM -> in.readChoice(schema.getEnumSymbols());
            case BYTES, FIXED -> Base64.getEncoder().encodeToString(in.readBytes(schema));
            case DECIMAL -> toDecimal(schema, in.readBytes(schema)).toPlainString();
            case UUID ->
                schema.getType() == Schema.Type.FIXED
                        ? toUuid(in.readBytes(schema)).toString()
                        : in.readString();
            case DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP, DURATION -> Times.toText(schema, in.readLong());
            default -> in.readString();
        };
    }

    /** The Java value of a JSON scalar; anything else as it is. */
    static @Nullable Object unwrap(@Nullable Object value) {
        if (!(value instanceof JsonNode node)) {
            return value;
        }
        return switch (node.getNodeType()) {
            case NULL, MISSING -> null;
            case BOOLEAN -> node.booleanValue();
            case NUMBER -> node.numberValue();
            case STRING -> node.textValue();
            case BINARY -> ((BinaryNode) node).binaryValue();
            default -> node;
        };
    }

    static byte[] utf8(CharSequence text) {
        if (text instanceof org.apache.avro.util.Utf8 avro) {
            byte[] bytes = Arrays.copyOf(avro.getBytes(), avro.getByteLength());
            if (!Utf8.isWellFormed(bytes)) {
                throw new Misfit("is not valid UTF-8");
            }
            return bytes;
        }
        try {
            // Java's encoder would turn half a surrogate pair into a question mark.
            int unused = Utf8.encodedLength(text);
        } catch (IllegalArgumentException e) {
            throw new Misfit("is not valid Unicode: " + e.getMessage());
        }
        return text.toString().getBytes(StandardCharsets.UTF_8);
    }

    /** Text counts as base64. */
    static byte[] binary(Object value) {
        if (value instanceof byte[] bytes) {
            return bytes;
        } else if (value instanceof GenericFixed fixed) {
            return fixed.bytes();
        } else if (value instanceof ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(buffer.position(), bytes);
            return bytes;
        }
        return Base64.getDecoder().decode(as(CharSequence.class, value).toString());
    }

    static BigDecimal toDecimal(Schema schema, byte[] unscaled) {
        Limits.check("A decimal's size in bytes", unscaled.length, SchemaParser.MAX_DECIMAL_DIGITS);
        return new BigDecimal(
                unscaled.length == 0 ? BigInteger.ZERO : new BigInteger(unscaled),
                Types.decimal(schema).getScale());
    }

    private static <T> T as(Class<T> type, Object value) {
        if (!type.isInstance(value)) {
            throw new IllegalArgumentException();
        }
        return type.cast(value);
    }

    static boolean isBinary(Object value) {
        return value instanceof byte[] || value instanceof ByteBuffer || value instanceof GenericFixed;
    }

    private static boolean isText(Object value) {
        return value instanceof CharSequence
                || value instanceof GenericEnumSymbol<?>
                || value instanceof Enum<?>
                || value instanceof UUID;
    }

    /** Bytes count as UTF-8. */
    static CharSequence text(Object value) {
        if (isBinary(value)) {
            byte[] bytes = binary(value);
            if (!Utf8.isWellFormed(bytes)) {
                throw new Misfit("takes text, and these bytes are not valid UTF-8");
            }
            return new String(bytes, StandardCharsets.UTF_8);
        }
        return isText(value) && !(value instanceof CharSequence) ? value.toString() : as(CharSequence.class, value);
    }

    private static int symbolIndex(Schema schema, String symbol) {
        if (!schema.hasEnumSymbol(symbol)) {
            throw Misfit.expected(schema, symbol).lacking(Set.of(new Misfit.Unknown(schema.getFullName(), symbol)));
        }
        return schema.getEnumOrdinal(symbol);
    }

    private static void writeInteger(Schema schema, long value, Sink out) {
        out.writeLong(schema.getType() == Schema.Type.INT ? Math.toIntExact(value) : value);
    }

    private static void writeBinary(Schema schema, byte[] bytes, Sink out) {
        if (schema.getType() != Schema.Type.FIXED) {
            out.writeBytes(bytes);
        } else if (bytes.length == schema.getFixedSize()) {
            out.writeRaw(bytes);
        } else {
            throw new Misfit("expects " + schema.getFixedSize() + " bytes, not " + bytes.length);
        }
    }

    /** Java's bytes are Avro's own form of a decimal. Bytes that came in JSON could as well be its text. */
    private static byte[] decimal(Schema schema, Object value, boolean isJson) {
        BigDecimal number = isBinary(value) && !isJson
                ? toDecimal(schema, binary(value))
                : Numbers.toDecimal(as(Number.class, value));
        BigInteger unscaled = Numbers.unscaled(
                number,
                Types.decimal(schema).getPrecision(),
                Types.decimal(schema).getScale());
        byte[] bytes = unscaled.toByteArray();
        if (schema.getType() != Schema.Type.FIXED) {
            return bytes;
        }
        Limits.check("A decimal's size in bytes", schema.getFixedSize(), SchemaParser.MAX_DECIMAL_DIGITS);
        byte[] padded = new byte[schema.getFixedSize()];
        Arrays.fill(padded, (byte) (unscaled.signum() < 0 ? -1 : 0));
        System.arraycopy(bytes, 0, padded, padded.length - bytes.length, bytes.length);
        return padded;
    }

    private static byte[] uuid(Schema schema, Object value) {
        UUID uuid = value instanceof UUID || value instanceof CharSequence
                ? parseUuid(value.toString())
                : toUuid(binary(value));
        if (schema.getType() != Schema.Type.FIXED) {
            return utf8(uuid.toString());
        }
        return ByteBuffer.allocate(UUID_BYTES)
                .putLong(uuid.getMostSignificantBits())
                .putLong(uuid.getLeastSignificantBits())
                .array();
    }

    private static UUID parseUuid(String text) {
        if (text.length() != UUID_CHARS) {
            throw new IllegalArgumentException();
        }
        return UUID.fromString(text);
    }

    private static UUID toUuid(byte[] bytes) {
        if (bytes.length != UUID_BYTES) {
            throw new IllegalArgumentException();
        }
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        return new UUID(buffer.getLong(), buffer.getLong());
    }
}
