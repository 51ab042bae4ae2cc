package dev.tarn.cli;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Text in aligned columns. */
final class Table {
    private final List<List<String>> rows = new ArrayList<>();
    private final int[] widths;

    Table(String... headings) {
        widths = new int[headings.length];
        add((Object[]) headings);
    }

    void add(Object... cells) {
        List<String> row = Arrays.stream(cells).map(String::valueOf).toList();
        for (int column = 0; column < widths.length; column++) {
            widths[column] = Math.max(widths[column], row.get(column).length());
        }
        rows.add(row);
    }

    @Override
    public String toString() {
        return rows.stream().map(this::format).collect(Collectors.joining("\n"));
    }

    private String format(List<String> row) {
        StringBuilder line = new StringBuilder();
        for (int column = 0; column < widths.length; column++) {
            line.append(Strings.padEnd(row.get(column), widths[column] + 2, ' '));
        }
        return line.toString().stripTrailing();
    }
}
