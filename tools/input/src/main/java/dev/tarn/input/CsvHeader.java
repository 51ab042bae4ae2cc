package dev.tarn.input;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Longs;
import dev.tarn.input.CsvLines.Line;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The first line of a CSV file, and what it tells about later lines that aren't the rows they seem to be. */
final class CsvHeader {
    /** A file that was appended to another may bring its byte order mark along. */
    private static final CharMatcher PADDING = CharMatcher.whitespace().or(CharMatcher.anyOf("\uFEFF\""));

    /** How a header's cell starts. */
    private static final Pattern NAME = Pattern.compile("[\\p{L}_]|$");

    private final List<String> names;
    private final List<String> folded;
    private final Multiset<String> foldedNames;
    private final List<Integer> keyPositions;

    CsvHeader(Line line, Columns columns) {
        names = columns.respell(
                Arrays.stream(line.cells())
                        .map(cell -> Strings.nullToEmpty(cell).strip())
                        .toList(),
                all -> Columns.untyped(
                        all.stream().filter(name -> !name.isEmpty()).distinct().toList()));
        for (String key : columns.keys()) {
            if (!names.contains(key)) {
                throw line.place()
                        .refuse("the header must come first and name the key column '" + key + "', but this line has "
                                + Ascii.truncate(names.toString(), 200, "...")
                                + (hasIndex() ? ". If the key is pandas's index, write it with index_label" : ""));
            }
        }
        try {
            AvroTypes.checkDistinct(named());
        } catch (TarnException e) {
            throw line.place().blame(e);
        }
        folded = names.stream().map(CsvHeader::fold).toList();
        foldedNames = ImmutableMultiset.copyOf(folded);
        keyPositions = columns.keys().stream().map(names::indexOf).toList();
    }

    /** One for each cell. A column without a name has an empty one. */
    List<String> names() {
        return names;
    }

    List<String> named() {
        return names.stream().filter(name -> !name.isEmpty()).toList();
    }

    /** Whether the first column has no name, as pandas and R write their row numbers. */
    boolean hasIndex() {
        return names.getFirst().isEmpty();
    }

    /** Whether the line is this header again, as in files that were joined. Refuses another header that is like it. */
    boolean isRepeatedIn(Line line, InputOptions options) {
        int probe = keyPositions.isEmpty() ? 0 : keyPositions.getFirst();
        if (probe >= line.cells().length || !foldedNames.contains(fold(line.cells()[probe]))) {
            return false;
        }
        List<String> cells = Arrays.stream(line.cells()).map(CsvHeader::fold).toList();
        // The only column may well hold its own name.
        if (names.size() > 1 && ImmutableMultiset.copyOf(cells).equals(foldedNames)) {
            if (!cells.equals(folded)) {
                throw line.place()
                        .refuse("this is the header again, with its columns in another order. Push the files that were"
                                + " joined, each by itself");
            }
            return true;
        }
        if (cells.contains(folded.get(probe))
                && cells.stream()
                                .filter(cell -> !cell.isEmpty() && foldedNames.contains(cell))
                                .distinct()
                                .count()
                        > 1) {
            throw line.place()
                    .refuse("this looks like a second header, with other columns. Push the files that were joined, each"
                            + " by itself. If it is a row, use another format than CSV");
        }
        if (cells.get(probe).equals(folded.get(probe)) && !cells.get(probe).isEmpty()) {
            if (names.size() > 1
                    && (areWords(cells) || !areWords(folded))
                    && !options.confirmed().has(Check.SECOND_HEADER)) {
                throw line.place()
                        .refuse("this looks like a second header, since '" + names.get(probe)
                                + "' holds its own name. Load"
                                + " the files that were joined, each by itself. If it is a row, add "
                                + Check.SECOND_HEADER.flag());
            }
            options.warnings()
                    .once(
                            "header",
                            () -> line.place() + " may be a second header, since '" + names.get(probe)
                                    + "' holds its own name. It is read as a row");
        }
        return false;
    }

    private static boolean areWords(List<String> cells) {
        return cells.stream().allMatch(cell -> NAME.matcher(cell).lookingAt());
    }

    /**
     * Whether the line would be several whole rows if its quotes were plain text. A quote at the start of one cell, and
     * an inch sign some rows later, make valid CSV that has lost the rows between them.
     */
    boolean swallowsRows(Line line, char delimiter) {
        List<List<String>> rows = Joiner.on(delimiter)
                .useForNull("")
                .join(line.cells())
                .lines()
                .filter(text -> !text.isBlank())
                .map(Splitter.on(delimiter).limit(names.size() + 1)::splitToList)
                .toList();
        return rows.size() > 1
                && rows.stream().allMatch(row -> row.size() == names.size())
                && keyPositions.stream()
                        .filter(key -> isInteger(rows.getFirst().get(key)))
                        .allMatch(key -> rows.stream().allMatch(row -> isInteger(row.get(key))));
    }

    static boolean isInteger(String cell) {
        return Longs.tryParse(cell.strip()) != null;
    }

    private static String fold(@Nullable String cell) {
        return PADDING.trimFrom(Strings.nullToEmpty(cell)).toLowerCase(Locale.ROOT);
    }
}
