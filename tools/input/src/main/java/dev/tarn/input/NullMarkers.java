package dev.tarn.input;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells which cells of one CSV file stand for null. Thread-safe. */
final class NullMarkers {
    /** MySQL, PostgreSQL, Hive and ClickHouse write the first, and Snowflake the second. */
    private static final Set<String> CERTAIN = Set.of("\\N", "\\\\N");
    /** Null to some writers, but also a surname, Namibia or a choice in a form. */
    private static final Set<String> DOUBTFUL =
            Set.of("NULL", "null", "Null", "(null)", "None", "NA", "N/A", "n/a", "#N/A", "<NA>", "NaT");

    private static final String QUOTED_EMPTY = "\"\"";
    private static final Pattern ESCAPE = Pattern.compile("\\\\[\\\\tnr]");

    private final Set<String> markers;
    private final boolean chosen;
    private final Warnings warnings;
    private volatile boolean hasMarker;
    private volatile @Nullable Place escape;

    NullMarkers(@Nullable List<String> chosen, Warnings warnings) {
        this.markers = chosen == null ? CERTAIN : Set.copyOf(chosen);
        this.chosen = chosen != null;
        this.warnings = warnings;
    }

    @Nullable
    String read(String column, @Nullable String cell, Place place) {
        if (cell == null || cell.isEmpty()) {
            return markers.contains(QUOTED_EMPTY) ? null : cell;
        }
        boolean isNull = markers.contains(cell);
        if (!chosen) {
            checkDoubt(column, cell, isNull, place);
        }
        return isNull ? null : cell;
    }

    private void checkDoubt(String column, String cell, boolean isNull, Place place) {
        if (DOUBTFUL.contains(cell)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    cell + " in '" + column + "' may stand for null, or be text. If it is null, add --null '" + cell
                            + "'. If such words are all text, add --null ''");
        } else if (isNull && !hasMarker) {
            hasMarker = true;
            warnOfEscapes();
        } else if (!isNull
                && escape == null
                && cell.indexOf('\\') >= 0
                && ESCAPE.matcher(cell).find()) {
            escape = place;
            warnOfEscapes();
        }
    }

    /** The writers of that marker escape tabs, line breaks and backslashes too, or they don't: it is their setting. */
    private void warnOfEscapes() {
        if (hasMarker && escape != null) {
            warnings.once(
                    "escapes",
                    () -> escape + ": the file has \\N for null, and this may be a backslash escape too. It is read as"
                            + " it stands. To have escapes undone, export CSV with quotes");
        }
    }
}
