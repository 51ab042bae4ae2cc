package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import dev.tarn.input.InputOptions.Quotes;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.FilterReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Splits CSV or TSV into lines of cells, and skips those without content. An empty cell is null, unless it is quoted. */
final class CsvLines implements Closeable {
    static final String QUOTES_ADVICE = "If quotes are plain text in this file, add --quotes none";

    private static final int MAX_HEADER_CHARS = 1 << 20;
    private static final String EXCEL_HINT = "sep=";

    private final String name;
    private final CappedReader capped;
    private final BufferedReader text;
    private final char delimiter;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private long linesBeforeParser;

    /** @param spansLines whether a quoted cell has a line break */
    record Line(Place place, @Nullable String[] cells, boolean spansLines) {}

    CsvLines(String name, TextStream in, @Nullable Quotes quotes) throws IOException {
        this.name = name;
        capped = new CappedReader(new InputStreamReader(in.text(), UTF_8.newDecoder()));
        text = new BufferedReader(capped);
        String header = peekHeader().replaceAll("\"[^\"]*+\"", "");
        delimiter = Stream.of(',', '\t', ';', '|')
                .max(Comparator.comparingInt(
                        candidate -> CharMatcher.is(candidate).countIn(header)))
                .orElseThrow();
        parser = CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setQuote(quotes == Quotes.NONE ? null : Character.valueOf('"'))
                // The parser tells an empty cell from "" only in this mode.
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .setIgnoreSurroundingSpaces(header.contains(delimiter + " "))
                .get()
                .parse(text);
        records = parser.iterator();
    }

    /** The one that the header has most of. */
    char delimiter() {
        return delimiter;
    }

    /** Null at the end. */
    @Nullable
    Line next() {
        while (true) {
            long before = parser.getCurrentLineNumber();
            Place place = Place.line(name, linesBeforeParser + before + 1);
            capped.allow(ChunkReader.MAX_LINE);
            try {
                if (!records.hasNext()) {
                    return null;
                }
            } catch (UncheckedIOException e) {
                throw explain(e.getCause(), place);
            }
            String[] cells = records.next().values();
            if (hasZeros(cells)) {
                throw place.refuse("it has zero bytes in place of text, as a download leaves that hasn't finished."
                        + " Copy the file again. If the values do have such bytes, use another format");
            }
            if (!Arrays.stream(cells).allMatch(CsvLines::isBlank)) {
                return new Line(place, cells, parser.getCurrentLineNumber() > before + 1);
            }
        }
    }

    /** Whether more text has arrived than the parser has taken. */
    boolean ready() throws IOException {
        return text.ready();
    }

    /** A lone one within a line is text. */
    private static boolean hasZeros(@Nullable String[] cells) {
        for (String cell : cells) {
            if (cell != null && cell.contains("\0\0")) {
                return true;
            }
        }
        return cells.length > 0 && Strings.nullToEmpty(cells[cells.length - 1]).endsWith("\0");
    }

    private static boolean isBlank(@Nullable String cell) {
        return cell == null || cell.isBlank();
    }

    private String peekHeader() throws IOException {
        String line;
        try {
            do {
                capped.allow(MAX_HEADER_CHARS);
                text.mark(2 * MAX_HEADER_CHARS);
                line = text.readLine();
                linesBeforeParser++;
            } while (line != null && (line.isBlank() || line.startsWith(EXCEL_HINT)));
        } catch (IOException e) {
            throw explain(e, Place.line(name, linesBeforeParser + 1));
        }
        text.reset();
        linesBeforeParser--;
        return Strings.nullToEmpty(line);
    }

    private TarnException explain(@Nullable IOException failure, Place place) {
        return switch (failure) {
            case CharacterCodingException _ ->
                new TarnException(
                        ErrorCode.INVALID,
                        name + " is not Parquet, Avro or UTF-8 text. If it is text, save it as UTF-8");
            case CSVException e ->
                place.refuse("a quote here is not closed at the end of its cell (" + e.getMessage() + "). Quotes"
                        + " within a cell must be doubled, not escaped with a backslash: in Spark, write with"
                        + " option(\"escape\", \"\\\"\"). " + QUOTES_ADVICE);
            case LineTooLong e -> place.refuse(e.getMessage() + ". Is a quote left open?");
            case null -> place.refuse("it can't be read");
            default -> InputSource.unreadable(name, failure);
        };
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    /** The parser has no limit of its own, so one open quote would make it hold the rest of the file. */
    private static final class CappedReader extends FilterReader {
        private int limit;
        private long read;

        CappedReader(Reader text) {
            super(text);
        }

        void allow(int chars) {
            limit = chars;
            read = 0;
        }

        @Override
        public int read(char[] into, int start, int length) throws IOException {
            if (read > limit) {
                throw new LineTooLong(limit);
            }
            // In small steps, so that little of what is counted belongs to later lines.
            int chars = super.read(into, start, Math.min(length, IOUtils.DEFAULT_BUFFER_SIZE));
            read += chars;
            return chars;
        }
    }

    private static final class LineTooLong extends IOException {
        private static final long serialVersionUID = 1;

        LineTooLong(int limit) {
            super("the line is longer than " + limit + " characters");
        }
    }
}
