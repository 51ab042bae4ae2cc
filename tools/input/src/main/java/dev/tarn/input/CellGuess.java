package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a CSV cell, or a value in a folder's name, suggests of the type of a column that has none yet. */
final class CellGuess {
    /** A plus sign or a leading zero marks a phone number or a code, whose spelling counts. */
    private static final Pattern PLAIN_FRACTION =
            Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+([eE][+-]?\\d{1,3})?|[eE][+-]\\d{1,3})");

    private static final int DOUBLE_DIGITS = 17;
    /** Parsing takes quadratic time. */
    private static final int MAX_NUMBER_CHARS = 1000;

    private CellGuess() {}

    /** The cell as a number or a boolean if nothing is lost that way, else as text. */
    static JsonNode of(@Nullable String cell) {
        if (cell == null) {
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
