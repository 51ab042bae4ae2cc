package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.AvroTypes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.jspecify.annotations.Nullable;

/** Reads CSV or TSV with a header, as objects of text. An empty cell is null, unless it is in quotes. */
final class CsvRows implements ChunkReader<ObjectNode> {
    private static final int MAX_HEADER_CHARS = 1 << 20;
    private static final int CELL_OVERHEAD_BYTES = 32;
    private static final String EXCEL_HINT = "sep=";

    private final String name;
    private final TextStream in;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private final List<String> header;
    private long linesBeforeParser;

    private record Line(Place place, @Nullable String[] cells) {}

    CsvRows(String name, TextStream in, Columns columns) throws IOException {
        this.name = name;
        this.in = in;
        BufferedReader text = new BufferedReader(new InputStreamReader(in.text(), UTF_8.newDecoder()));
        parser = format(text).parse(text);
        records = parser.iterator();
        Line first = nextLine();
        header = first == null ? List.of() : header(first, columns);
    }

    /** The delimiter is the one that the header has most of. */
    private CSVFormat format(BufferedReader text) throws IOException {
        String line;
        try {
            do {
                text.mark(MAX_HEADER_CHARS);
                line = text.readLine();
                linesBeforeParser++;
            } while (line != null && (line.isBlank() || line.startsWith(EXCEL_HINT)));
        } catch (CharacterCodingException e) {
            throw notText();
        }
        text.reset();
        linesBeforeParser--;
        String unquoted = Strings.nullToEmpty(line).replaceAll("\"[^\"]*+\"", "");
        char delimiter = Stream.of(',', '\t', ';', '|')
                .max(Comparator.comparingInt(
                        candidate -> CharMatcher.is(candidate).countIn(unquoted)))
                .orElseThrow();
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                // The parser tells an empty cell from "" only in this mode.
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .setIgnoreSurroundingSpaces(unquoted.contains(delimiter + " "))
                .get();
    }

    private static List<String> header(Line line, Columns columns) {
        List<String> names = columns.respell(Arrays.stream(line.cells)
                .map(cell -> Strings.nullToEmpty(cell).strip())
                .toList());
        for (String key : columns.keys()) {
            if (!names.contains(key)) {
                throw line.place.refuse("the header must come first and name the key column '" + key
                        + "', but this line has " + Ascii.truncate(names.toString(), 200, "..."));
            }
        }
        try {
            AvroTypes.checkDistinct(
                    names.stream().filter(column -> !column.isEmpty()).toList());
        } catch (TarnException e) {
            throw line.place.blame(e);
        }
        return names;
    }

    @Override
    public @Nullable Chunk<ObjectNode> next() {
        List<Line> lines = new ArrayList<>();
        long bytes = 0;
        for (Line line = nextLine(); line != null; line = bytes < CHUNK_BYTES ? nextLine() : null) {
            lines.add(line);
            for (String cell : line.cells) {
                bytes += Strings.nullToEmpty(cell).length() + CELL_OVERHEAD_BYTES;
            }
        }
        if (lines.isEmpty()) {
            return null;
        }
        return action -> lines.forEach(line -> action.accept(line.place, () -> row(line.cells)));
    }

    /** Skips rows without content. */
    private @Nullable Line nextLine() {
        while (true) {
            Place place = Place.line(name, linesBeforeParser + parser.getCurrentLineNumber() + 1);
            try {
                if (!records.hasNext()) {
                    return null;
                }
            } catch (UncheckedIOException e) {
                throw e.getCause() instanceof CharacterCodingException
                        ? notText()
                        : place.refuse(String.valueOf(e.getMessage()).replaceFirst("^.*Exception: ", ""));
            }
            String[] cells = records.next().values();
            if (!Arrays.stream(cells).allMatch(CsvRows::isBlank)) {
                return new Line(place, cells);
            }
        }
    }

    private ObjectNode row(@Nullable String[] cells) {
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        for (int i = 0; i < Math.max(cells.length, header.size()); i++) {
            boolean named = i < header.size() && !header.get(i).isEmpty();
            boolean filled = i < cells.length && !isBlank(cells[i]);
            if (named && i < cells.length) {
                row.put(header.get(i), cells[i]);
            } else if (named || filled) {
                throw new TarnException(
                        ErrorCode.INVALID,
                        cells.length == header.size()
                                ? "column " + (i + 1) + " has a value, but no name in the header"
                                : "the row has " + cells.length + " cells, but the header has " + header.size());
            }
        }
        return row;
    }

    private static boolean isBlank(@Nullable String cell) {
        return cell == null || cell.isBlank();
    }

    private TarnException notText() {
        return new TarnException(
                ErrorCode.INVALID, name + " is not Parquet, Avro or UTF-8 text. If it is text, save it as UTF-8");
    }

    @Override
    public long bytesRead() {
        return in.stored().getCount();
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
