package dev.tarn.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.util.Locale;

/** Checks of input that both protocols share. */
final class Inputs {
    private Inputs() {}

    static TarnException invalid(String message) {
        return new TarnException(ErrorCode.INVALID, message);
    }

    /** A caller's text, short enough for a message. */
    static String quote(String text) {
        return "'" + Ascii.truncate(text, 80, "...") + "'";
    }

    static View.Score score(String field, String metric, JsonNode vector) {
        if (!vector.isArray()) {
            throw invalid("The query must be an array of numbers");
        }
        float[] query = new float[vector.size()];
        for (int i = 0; i < query.length; i++) {
            if (!vector.get(i).isNumber()) {
                throw invalid("Element " + i + " of the query is not a number");
            }
            query[i] = vector.get(i).floatValue();
        }
        return switch (metric.toLowerCase(Locale.ROOT)) {
            case "dot" -> new View.Score(field, View.Metric.DOT, query);
            case "cosine" -> new View.Score(field, View.Metric.COSINE, query);
            default -> throw invalid("The metric must be dot or cosine, not " + quote(metric));
        };
    }
}
