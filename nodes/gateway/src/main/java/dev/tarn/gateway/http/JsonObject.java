package dev.tarn.gateway.http;

import static dev.tarn.gateway.connection.Inputs.invalid;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableList;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.Limits;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object in a request's body. A member that isn't known is refused, so that a typo is never silently ignored. */
final class JsonObject {
    private final JsonNode node;

    JsonObject(JsonNode node, String... known) {
        this.node = node;
        List<String> members = List.of(known);
        if (!node.isObject()) {
            throw invalid("Expected a JSON object with members from " + members);
        }
        node.fieldNames().forEachRemaining(name -> {
            if (!members.contains(name)) {
                throw invalid("The member " + Inputs.quote(name) + " is not one of " + members);
            }
        });
    }

    /** A member that is null counts as missing. */
    boolean has(String name) {
        return node.hasNonNull(name);
    }

    JsonNode get(String name) {
        if (!has(name)) {
            throw invalid("\"" + name + "\" is missing or null");
        }
        return node.get(name);
    }

    String text(String name) {
        return require(name, get(name).isTextual(), "a string").textValue();
    }

    @Nullable
    String textOrNull(String name) {
        return has(name) ? text(name) : null;
    }

    boolean flag(String name) {
        return has(name)
                && require(name, get(name).isBoolean(), "true or false").booleanValue();
    }

    int count(String name) {
        return require(name, get(name).isInt() && get(name).intValue() >= 0, "a whole number from 0 up")
                .intValue();
    }

    long millis(String name) {
        return number(name, "a whole number of milliseconds");
    }

    long number(String name) {
        return number(name, "a whole number from 0 up");
    }

    private long number(String name, String type) {
        JsonNode value = get(name);
        return require(name, value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0, type)
                .longValue();
    }

    List<JsonNode> array(String name) {
        JsonNode array = require(name, get(name).isArray(), "an array");
        Limits.check("The length of \"" + name + "\"", array.size(), Limits.KEYS_PER_REQUEST);
        return ImmutableList.copyOf(array);
    }

    List<String> texts(String name) {
        List<JsonNode> array = array(name);
        require(name, array.stream().allMatch(JsonNode::isTextual), "an array of strings");
        return array.stream().map(JsonNode::textValue).toList();
    }

    private JsonNode require(String name, boolean condition, String type) {
        if (!condition) {
            throw invalid("\"" + name + "\" must be " + type);
        }
        return get(name);
    }
}
