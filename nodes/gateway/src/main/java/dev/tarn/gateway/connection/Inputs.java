package dev.tarn.gateway.connection;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.util.Base64;
import java.util.Locale;

/** Checks of input that both protocols share. */
public final class Inputs {
    public static final int KEYS_IN_ALL_GETS = 10 * Limits.KEYS_PER_REQUEST;

    private static final int DATASETS_PER_REQUEST = 1000;
    private static final int NAME_CHARS = 1024;
    private static final String BYTES_TAG = "$bytes";

    private Inputs() {}

    public static void checkDatasets(int count) {
        Limits.check("The number of datasets in one read", count, DATASETS_PER_REQUEST);
    }

    /** For a name that a connection keeps. */
    public static String checkName(String name) {
        Limits.check("A name's length", name.length(), NAME_CHARS);
        return name;
    }

    /** Turns each {"$bytes": BASE64} in the tree into bytes, which no column takes for other text. */
    public static JsonNode withBytes(JsonNode json) {
        if (json instanceof ObjectNode object) {
            if (object.size() == 1 && object.path(BYTES_TAG).isTextual()) {
                return BinaryNode.valueOf(fromBase64(object.get(BYTES_TAG).textValue()));
            }
            object.properties().forEach(member -> member.setValue(withBytes(member.getValue())));
        } else if (json instanceof ArrayNode array) {
            for (int i = 0; i < array.size(); i++) {
                array.set(i, withBytes(array.get(i)));
            }
        }
        return json;
    }

    private static byte[] fromBase64(String text) {
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw invalid(quote(text) + " is not base64");
        }
    }

    public static TarnException invalid(String message) {
        return new TarnException(ErrorCode.INVALID, message);
    }

    /** A caller's text, short enough for a message. */
    public static String quote(String text) {
        return "'" + Ascii.truncate(text, 80, "...") + "'";
    }

    public static View.Score score(String field, String metric, JsonNode vector) {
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
