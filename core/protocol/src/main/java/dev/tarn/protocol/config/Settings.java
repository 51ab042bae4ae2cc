package dev.tarn.protocol.config;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.regex.Pattern;

/** One table of a cluster file. A bad value throws an IllegalArgumentException that says where and why. */
record Settings(JsonNode table, String label) {
    // Names end up in paths, topic names and metric labels.
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]{0,99}");

    void allowOnly(List<String> known) {
        table.fieldNames().forEachRemaining(key -> {
            if (!known.contains(key)) {
                throw new IllegalArgumentException(
                        label + " has an unknown setting \"" + key + "\"; the settings are " + known);
            }
        });
    }

    String text(String key) {
        JsonNode value = required(key);
        if (!value.isTextual() || value.asText().isBlank()) {
            throw wrong(key, "text in quotes");
        }
        return value.asText();
    }

    String text(String key, String fallback) {
        return table.has(key) ? text(key) : fallback;
    }

    /** An optional array of texts. */
    List<String> list(String key) {
        JsonNode value = table.path(key);
        if (table.has(key) && !(value.isArray() && Streams.stream(value).allMatch(JsonNode::isTextual))) {
            throw wrong(key, "a list of texts in quotes");
        }
        return Streams.stream(value).map(JsonNode::asText).toList();
    }

    String name(String key) {
        String name = text(key);
        if (!NAME.matcher(name).matches()) {
            throw wrong(key, "a name of up to 100 letters, digits, '_', '.' and '-'");
        }
        return name;
    }

    <T> T oneOf(String key, List<T> choices) {
        String text = text(key);
        return choices.stream()
                .filter(choice -> choice.toString().equals(text))
                .findFirst()
                .orElseThrow(() -> wrong(key, "one of " + choices));
    }

    int integer(String key, int min, int max) {
        JsonNode value = required(key);
        if (!value.isInt() || value.asInt() < min || value.asInt() > max) {
            throw wrong(key, "a whole number from " + min + " to " + max);
        }
        return value.asInt();
    }

    Iterable<JsonNode> tables(String key) {
        JsonNode value = table.path(key);
        if (!value.isArray() || value.isEmpty()) {
            throw new IllegalArgumentException(label + " needs at least one [[" + key + "]] table");
        }
        return value;
    }

    private JsonNode required(String key) {
        if (!table.has(key)) {
            throw new IllegalArgumentException(label + " lacks the setting \"" + key + "\"");
        }
        return table.get(key);
    }

    private IllegalArgumentException wrong(String key, String expected) {
        return new IllegalArgumentException(label + " has " + key + " = " + table.get(key) + "; expected " + expected);
    }
}
