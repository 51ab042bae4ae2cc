package dev.tarn.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BigIntegerNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Text that has no type of its own: a CSV cell, a value in a folder's name, or an argument of a Redis command. It may
 * stand wherever a key or a value may, and is read as its column's type.
 */
public final class Untyped extends TextNode {
    private static final long serialVersionUID = 1;

    private static final int MAX_NUMBER_CHARS = 2000;
    private static final int DOUBLE_DIGITS = 17;
    private static final Pattern INTEGER = Pattern.compile("[+-]?\\d++");
    private static final Pattern NUMBER = Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d{1,4})?");
    /** A spreadsheet saves a number of 12 digits or more with only its first six. */
    private static final Pattern SPREADSHEET_NUMBER = Pattern.compile("-?\\d(\\.\\d{1,5})?E\\+(1[1-9]|[2-9]\\d)");

    private final byte @Nullable [] bytes;

    private Untyped(String text, byte @Nullable [] bytes) {
        super(text);
        this.bytes = bytes;
    }

    /** From a text file, in which bytes are base64. */
    public static Untyped of(String text) {
        return new Untyped(text, null);
    }

    /** From a binary protocol: a column of bytes takes these as they are, and any other their UTF-8 text. */
    public static Untyped of(byte[] bytes) {
        return new Untyped(new String(bytes, UTF_8), bytes);
    }

    /** As the JSON of the column's type. What doesn't fit stays text, which the encoder refuses with the reason. */
    JsonNode as(Schema column) {
        Schema type = Types.nonNull(column);
        Kind kind = Kind.of(type);
        if (bytes != null && (kind == Kind.BYTES || kind == Kind.FIXED || !Utf8.isWellFormed(bytes))) {
            return BinaryNode.valueOf(bytes);
        }
        if (kind == Kind.STRING) {
            return TextNode.valueOf(textValue());
        }
        String text = textValue().strip();
        if (kind == Kind.UNION
                && has(type, Kind.STRING)
                && (text.isEmpty() || text.equals("null") || !text.equals(textValue()))) {
            return TextNode.valueOf(textValue());
        }
        if (kind == Kind.UNION && bytes != null && text.isEmpty() && has(type, Kind.BYTES)) {
            return BinaryNode.valueOf(bytes);
        }
        boolean couldBeText = kind == Kind.ENUM || kind == Kind.BYTES || kind == Kind.FIXED;
        if (text.isEmpty() || (text.equals("null") && !couldBeText)) {
            return NullNode.getInstance();
        }
        if ((kind.isInteger() || kind == Kind.DECIMAL || kind.isTemporal())
                && SPREADSHEET_NUMBER.matcher(text).matches()) {
            throw Numbers.rounded(text);
        }
        return switch (kind) {
            case BOOLEAN -> bool(text);
            // Not a date: as a count of days since 1970, a spreadsheet's day number would be 70 years off.
            case INT, LONG, FLOAT, DOUBLE, TIME, TIMESTAMP, LOCAL_TIMESTAMP, DURATION -> number(text);
            case ARRAY, MAP, RECORD -> Json.parse(text);
            case UNION -> guess(text);
            default -> TextNode.valueOf(text);
        };
    }

    /** As a key, whose integers are exact to the letter, so that 007 and 7 never become one. */
    JsonNode asKey(Schema column) {
        JsonNode typed = as(column);
        return Kind.of(column).isInteger() && typed.isNumber()
                ? TextNode.valueOf(textValue().strip())
                : typed;
    }

    /** Whether the union keeps it as text if the guess fits no branch. A wrong record or list is an error instead. */
    static boolean mayStayText(Schema union, JsonNode guess) {
        boolean nested = guess.isArray()
                ? has(union, Kind.ARRAY)
                : guess.isObject() && (has(union, Kind.RECORD) || has(union, Kind.MAP));
        return has(union, Kind.STRING) && !nested && !guess.isBinary();
    }

    private static boolean has(Schema union, Kind kind) {
        return union.getTypes().stream().anyMatch(branch -> Kind.of(branch) == kind);
    }

    private static JsonNode bool(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "t", "1" -> BooleanNode.TRUE;
            case "false", "f", "0" -> BooleanNode.FALSE;
            default -> TextNode.valueOf(text);
        };
    }

    private static JsonNode number(String text) {
        Long integer = Longs.tryParse(text.startsWith("+") && !text.startsWith("+-") ? text.substring(1) : text);
        if (integer != null) {
            return LongNode.valueOf(integer);
        }
        if (text.length() > MAX_NUMBER_CHARS || !NUMBER.matcher(text).matches()) {
            return TextNode.valueOf(respellNonFinite(text));
        }
        BigDecimal number = new BigDecimal(text);
        if (number.signum() != 0 && INTEGER.matcher(text).matches()) {
            return BigIntegerNode.valueOf(number.toBigInteger());
        }
        // A BigDecimal has no -0.0.
        return number.signum() == 0 ? DoubleNode.valueOf(Double.parseDouble(text)) : DecimalNode.valueOf(number);
    }

    /** From the spellings of Python, R and Go to that of JSON. */
    private static String respellNonFinite(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "inf", "+inf", "infinity", "+infinity" -> "Infinity";
            case "-inf", "-infinity" -> "-Infinity";
            case "nan" -> "NaN";
            default -> text;
        };
    }

    /** For a union of several types: JSON if nothing is lost that way, else text. */
    private static JsonNode guess(String text) {
        if (text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false")) {
            return bool(text);
        }
        try {
            JsonNode json = Json.parse(text);
            boolean tooLong = json.isBigInteger()
                    || (json.isBigDecimal() && json.decimalValue().precision() > DOUBLE_DIGITS);
            return json.isTextual() || tooLong ? TextNode.valueOf(text) : json;
        } catch (Misfit notJson) {
            return TextNode.valueOf(text);
        }
    }
}
