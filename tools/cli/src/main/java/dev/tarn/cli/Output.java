package dev.tarn.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.OutputStream;
import java.io.PrintWriter;

/** What commands print with. */
public final class Output {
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

    /** JSON is UTF-8 whatever the locale. */
    public static PrintWriter utf8(OutputStream stream) {
        return new PrintWriter(stream, true, UTF_8);
    }
}
