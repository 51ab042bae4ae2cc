package dev.tarn.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.tarn.protocol.get.GetReply;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** A named list of JSON objects, which also prints as a table of some of their fields. */
public final class Listing {
    private static final int ITEMS_IN_A_CELL = 5;

    private final String name;
    private final List<String> columns;
    private final ArrayNode rows = Output.object().arrayNode();

    public Listing(String name, String... columns) {
        this.name = name;
        this.columns = List.of(columns);
    }

    public void add(ObjectNode row) {
        rows.add(row);
    }

    public Listing addAll(Iterable<? extends JsonNode> more) {
        more.forEach(rows::add);
        return this;
    }

    public boolean isEmpty() {
        return rows.isEmpty();
    }

    /** {@code {NAME: [rows]}} */
    public ObjectNode document() {
        return Output.object().set(name, rows);
    }

    /** For one table among several. */
    public String titled() {
        return isEmpty() ? toString() : Ascii.toUpperCase(name.charAt(0)) + name.substring(1) + ":\n" + this;
    }

    @Override
    public String toString() {
        if (isEmpty()) {
            return "No " + name + ".";
        }
        List<List<String>> lines = new ArrayList<>();
        lines.add(columns.stream().map(Listing::heading).toList());
        rows.forEach(row -> lines.add(
                columns.stream().map(column -> cell(column, row.path(column))).toList()));
        return align(lines);
    }

    private String align(List<List<String>> lines) {
        int[] widths = new int[columns.size()];
        for (List<String> line : lines) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] = Math.max(widths[column], line.get(column).length());
            }
        }
        return lines.stream().map(line -> pad(line, widths)).collect(Collectors.joining("\n"));
    }

    private static String pad(List<String> cells, int[] widths) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            line.append(Strings.padEnd(cells.get(column), widths[column] + 2, ' '));
        }
        return line.toString().stripTrailing();
    }

    private static String heading(String field) {
        return field.replaceFirst("_(micros|ms)$", "").replace('_', ' ').toUpperCase(Locale.ROOT);
    }

    private static String cell(String column, JsonNode value) {
        if (value.isNumber() && column.endsWith("bytes")) {
            return Output.size(value.asLong());
        }
        if (value.isNumber() && column.endsWith("_micros")) {
            return Output.time(value.asDouble() / 1000);
        }
        if (value.isNumber() && column.endsWith("_ms")) {
            return value.asLong() == GetReply.UNKNOWN_LAG_MS ? "unknown" : Output.time(value.asDouble());
        }
        if (value.isBoolean()) {
            return value.asBoolean() ? "yes" : "no";
        }
        String text = value.isArray() ? join(value) : value.asText("");
        // A user's text must not reach the terminal as an escape sequence.
        return text.isEmpty() ? "-" : CharMatcher.javaIsoControl().replaceFrom(text, '?');
    }

    private static String join(JsonNode items) {
        String shown =
                items.valueStream().limit(ITEMS_IN_A_CELL).map(JsonNode::asText).collect(Collectors.joining(","));
        return items.size() > ITEMS_IN_A_CELL ? shown + " and " + (items.size() - ITEMS_IN_A_CELL) + " more" : shown;
    }
}
