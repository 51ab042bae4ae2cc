package dev.tarn.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;

/** What commands print with. */
public final class Output {
    private static final double HOUR_MS = 3_600_000;
    private static final MathContext THREE_DIGITS = new MathContext(3);
    private static final List<String> SIZES = List.of("B", "KB", "MB", "GB", "TB", "PB");

    private Output() {}

    public static ObjectNode object() {
        return JsonNodeFactory.instance.objectNode();
    }

    /** A record or map as a document, with names in snake case. */
    public static JsonNode of(Object value) {
        return new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .valueToTree(value);
    }

    /** Such as "1 row" or "1,200 rows". */
    public static String count(long number, String noun) {
        return "%,d %s%s".formatted(number, noun, number == 1 ? "" : "s");
    }

    /** In powers of 1,000, such as "950 B" or "1.23 GB". */
    static String size(long bytes) {
        BigDecimal rounded = new BigDecimal(bytes, THREE_DIGITS);
        int unit = Math.min((rounded.precision() - rounded.scale() - 1) / 3, SIZES.size() - 1);
        return plain(rounded.movePointLeft(3 * unit)) + " " + SIZES.get(unit);
    }

    /** Such as "0.25 ms" or "12.5 s". */
    static String time(double ms) {
        if (ms > 0 && ms < 0.1) {
            return plain(BigDecimal.valueOf(ms * 1000)) + " µs";
        }
        if (ms < 1000) {
            return plain(BigDecimal.valueOf(ms)) + " ms";
        }
        if (ms >= 2 * HOUR_MS) {
            return ms < 48 * HOUR_MS
                    ? plain(BigDecimal.valueOf(ms / HOUR_MS)) + " h"
                    : plain(BigDecimal.valueOf(ms / HOUR_MS / 24)) + " d";
        }
        return ms < 600_000 ? plain(BigDecimal.valueOf(ms / 1000)) + " s" : Math.round(ms / 60_000) + " min";
    }

    private static String plain(BigDecimal number) {
        return number.round(THREE_DIGITS).stripTrailingZeros().toPlainString();
    }

    /** Throws if anything that was printed has been lost, which a PrintWriter keeps to itself. */
    static void requireWritten(PrintWriter out) {
        if (out.checkError()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Can't write to standard output, so the output is incomplete. Any change that the command has made stands."
                            + " Check for a full disk or a closed pipe");
        }
    }

    /** JSON is UTF-8 whatever the locale. */
    public static PrintWriter utf8(OutputStream stream) {
        return new PrintWriter(stream, true, UTF_8);
    }
}
