package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Longs;
import dev.tarn.records.Json;
import dev.tarn.records.Types;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Gives a type to text that has none: a CSV cell, or a value in a folder's name. */
final class Cells {
    private static final Pattern NUMBER = Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d{1,4})?");
    /** A plus sign or a leading zero marks a phone number or a code, whose spelling counts. */
    private static final Pattern PLAIN_FRACTION =
            Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+([eE][+-]?\\d{1,3})?|[eE][+-]\\d{1,3})");

    private static final int DOUBLE_DIGITS = 17;
    /** Parsing takes quadratic time. */
    private static final int MAX_NUMBER_CHARS = 1000;

    private Cells() {}

    /** The cell as a number or a boolean if nothing is lost that way, else as text. */
    static JsonNode guess(@Nullable String cell) {
        if (cell == null || cell.isBlank()) {
            return NullNode.getInstance();
        }
        String text = cell.strip();
        Long integer = Longs.tryParse(text);
        if (integer != null && integer.toString().equals(text)) {
            return LongNode.valueOf(integer);
        }
        if (text.length() <= MAX_NUMBER_CHARS
                && PLAIN_FRACTION.matcher(text).matches()
                && new BigDecimal(text).stripTrailingZeros().precision() <= DOUBLE_DIGITS
                && Double.isFinite(Double.parseDouble(text))) {
            return DoubleNode.valueOf(Double.parseDouble(text));
        }
        return booleanOrText(respellNonFinite(text));
    }

    /** The cell as its column's type. One that doesn't fit stays text, which the codec refuses with the reason. */
    static JsonNode convert(@Nullable String cell, @Nullable Schema column, boolean isKey) {
        if (cell == null) {
            return NullNode.getInstance();
        }
        Schema type = column == null ? null : Types.nonNull(column);
        if (type == null || type.getType() == Schema.Type.STRING) {
            return TextNode.valueOf(cell);
        }
        String text = cell.strip();
        if (text.isEmpty()) {
            return NullNode.getInstance();
        }
        if (isKey) {
            // The key codec parses text itself, and refuses leading zeros in an integer.
            return TextNode.valueOf(text);
        }
        return switch (type.getType()) {
            case BOOLEAN -> booleanOrText(text);
            // As a count of days since 1970, a spreadsheet's day number would be 70 years off.
            case INT, LONG, FLOAT, DOUBLE ->
                type.getLogicalType() instanceof LogicalTypes.Date ? TextNode.valueOf(text) : numberOrText(text);
            case ARRAY, MAP, RECORD -> Json.parse(text);
            case UNION -> guess(text);
            default -> TextNode.valueOf(text);
        };
    }

    private static JsonNode numberOrText(String text) {
        Long integer = Longs.tryParse(text);
        if (integer != null) {
            return LongNode.valueOf(integer);
        }
        if (!NUMBER.matcher(text).matches()) {
            return TextNode.valueOf(respellNonFinite(text));
        }
        BigDecimal number = new BigDecimal(text);
        // A BigDecimal has no -0.0.
        return number.signum() == 0 ? DoubleNode.valueOf(Double.parseDouble(text)) : DecimalNode.valueOf(number);
    }

    /** From the spelling of pandas, NumPy and R to that of the codec. */
    private static String respellNonFinite(String text) {
        return switch (text) {
            case "inf", "Inf" -> "Infinity";
            case "-inf", "-Inf" -> "-Infinity";
            case "nan" -> "NaN";
            default -> text;
        };
    }

    private static JsonNode booleanOrText(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> BooleanNode.TRUE;
            case "false" -> BooleanNode.FALSE;
            default -> TextNode.valueOf(text);
        };
    }
}
