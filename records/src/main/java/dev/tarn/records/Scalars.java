package dev.tarn.records;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.util.Arrays;
import java.util.Base64;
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

    static void write(Schema schema, @Nullable Object given, Sink out) {
        Object value = unwrap(given);
        if (value == null) {
            if (schema.getType() != Schema.Type.NULL) {
                throw Misfit.expected(schema, null);
            }
            return;
        }
        try {
            switch (Kind.of(schema)) {
                case BOOLEAN -> out.writeBoolean(as(Boolean.class, value));
                case INT, LONG -> writeInteger(schema, Numbers.toLong(value), out);
                case FLOAT -> out.writeFloat(Numbers.toFloat(value, given instanceof JsonNode));
                case DOUBLE -> out.writeDouble(Numbers.toDouble(value));
                case STRING -> out.writeBytes(utf8(text(value)));
                case ENUM -> out.writeLong(symbolIndex(schema, text(value).toString()));
                case BYTES, FIXED -> writeBinary(schema, binary(value), out);
                case DECIMAL -> writeBinary(schema, decimal(schema, value), out);
                case UUID -> writeBinary(schema, uuid(schema, value), out);
                case DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP ->
                    writeInteger(schema, Times.toUnits(schema, value, given instanceof JsonNode), out);
                default -> throw Misfit.expected(schema, value);
            }
        } catch (IllegalArgumentException | ArithmeticException | DateTimeException e) {
            throw Misfit.expected(schema, value);
        }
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
            case DATE, TIME, TIMESTAMP, LOCAL_TIMESTAMP -> Times.toText(schema, in.readLong());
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

    private static CharSequence text(Object value) {
        boolean named = value instanceof GenericEnumSymbol<?> || value instanceof Enum<?> || value instanceof UUID;
        return named ? value.toString() : as(CharSequence.class, value);
    }

    private static int symbolIndex(Schema schema, String symbol) {
        if (!schema.hasEnumSymbol(symbol)) {
            throw Misfit.expected(schema, symbol);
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

    private static byte[] decimal(Schema schema, Object value) {
        BigDecimal number = value instanceof Number || value instanceof CharSequence
                ? Numbers.toDecimal(value)
                : toDecimal(schema, binary(value));
        BigInteger unscaled = Numbers.unscaled(
                number,
                Types.decimal(schema).getPrecision(),
                Types.decimal(schema).getScale());
        byte[] bytes = unscaled.toByteArray();
        if (schema.getType() != Schema.Type.FIXED) {
            return bytes;
        }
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
