package dev.tarn.input;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.tarn.input.CsvLines.Line;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads CSV or TSV with a header, as objects of text. */
final class CsvRows implements ChunkReader<ObjectNode> {
    private static final int CELL_OVERHEAD_BYTES = 32;

    private final TextStream in;
    private final CsvLines lines;
    private final @Nullable CsvHeader header;
    private final boolean doubtsQuotes;
    private final NullMarkers nulls;
    private final InputOptions options;
    /** The first row that fits the header, perhaps with empty cells past it. */
    private @Nullable Line firstFitting;
    /** That row has such cells, and no other has shown yet whether all do, or whether it is shifted. */
    private boolean firstInDoubt;
    /** Thrown after the rows before it. */
    private @Nullable TarnException failure;

    CsvRows(String name, TextStream in, Columns columns, InputOptions options) throws IOException {
        this.in = in;
        this.options = options;
        doubtsQuotes = options.quotes() == null;
        nulls = new NullMarkers(options.nulls(), options.warnings());
        lines = new CsvLines(name, in, options.quotes());
        Line first = lines.next();
        header = first == null ? null : new CsvHeader(first, columns);
    }

    /** Empty if the file has no header, and so no rows. */
    List<String> columns() {
        return header == null ? List.of() : header.named();
    }

    @Override
    public @Nullable Chunk<ObjectNode> next() throws IOException {
        CsvHeader names = header;
        if (names == null) {
            return null;
        }
        List<Line> rows = new ArrayList<>();
        long bytes = 0;
        try {
            while (failure == null && (bytes < CHUNK_BYTES || (firstInDoubt && rows.size() == 1))) {
                Line line = nextRow(names);
                if (line == null) {
                    break;
                }
                rows.add(line);
                for (String cell : line.cells()) {
                    bytes += Strings.nullToEmpty(cell).length() + CELL_OVERHEAD_BYTES;
                }
                // A slow pipe's rows aren't held back.
                if (in.isPipe() && !firstInDoubt && !lines.ready()) {
                    break;
                }
            }
        } catch (TarnException e) {
            failure = e;
            if (firstInDoubt) {
                rows.clear();
            }
        }
        if (rows.isEmpty() && failure != null) {
            throw failure;
        }
        return rows.isEmpty()
                ? null
                : new Chunk<>(
                        bytes, action -> rows.forEach(line -> action.accept(line.place(), () -> row(names, line))));
    }

    private @Nullable Line nextRow(CsvHeader header) {
        Line line = lines.next();
        while (line != null && header.isRepeatedIn(line, options)) {
            line = lines.next();
        }
        if (line != null && line.spansLines() && doubtsQuotes && header.swallowsRows(line, lines.delimiter())) {
            throw line.place()
                    .refuse("a quote that opens here takes in the next lines, which look like rows of their own. "
                            + CsvLines.QUOTES_ADVICE + "; if the cell does span those lines, --quotes standard");
        }
        if (line != null) {
            checkPadding(line, header.names().size());
        } else {
            settlePadding();
        }
        return line;
    }

    /** Some programs end every row with a delimiter. In only some rows, it is rather one within a cell that has shifted the rest. */
    private void checkPadding(Line line, int columns) {
        @Nullable String[] cells = line.cells();
        if (cells.length < columns
                || !Arrays.stream(cells, columns, cells.length).allMatch(cell -> cell == null || cell.isBlank())) {
            return;
        }
        Line first = firstFitting;
        if (first == null) {
            firstFitting = line;
            firstInDoubt = cells.length > columns;
            return;
        }
        if (cells.length != first.cells().length) {
            boolean longer = cells.length > first.cells().length;
            throw (longer ? line : first)
                    .place()
                    .refuse("the row has more cells than the header, and than line "
                            + (longer ? first : line).place().number()
                            + ". Quote a cell that holds the delimiter, or end all rows alike");
        }
        settlePadding();
    }

    /** Rows that all end in a delimiter look just like rows that are all shifted and have an empty last column. */
    private void settlePadding() {
        Line first = firstFitting;
        if (firstInDoubt && first != null && !options.confirmed().has(Check.SPARE_CELLS)) {
            throw first.place()
                    .refuse(
                            "the row has more cells than the header. Quote a cell that holds the delimiter. If all rows just"
                                    + " end in a delimiter, end the header alike, or add " + Check.SPARE_CELLS.flag());
        }
        firstInDoubt = false;
    }

    private ObjectNode row(CsvHeader header, Line line) {
        List<String> names = header.names();
        @Nullable String[] cells = line.cells();
        ObjectNode row = JsonNodeFactory.instance.objectNode();
        for (int i = 0; i < Math.max(cells.length, names.size()); i++) {
            String name = i < names.size() ? names.get(i) : "";
            String cell = i < cells.length ? cells[i] : null;
            if (!name.isEmpty() && i < cells.length) {
                row.put(name, nulls.read(name, cell, line.place()));
            } else if (!name.isEmpty() || (cell != null && !cell.isBlank() && (i > 0 || !CsvHeader.isInteger(cell)))) {
                throw new TarnException(ErrorCode.INVALID, misfit(names.size(), line, i));
            }
        }
        return row;
    }

    private static String misfit(int columns, Line line, int position) {
        if (line.cells().length != columns) {
            return "the row has " + line.cells().length + " cells, but the header has " + columns
                    + (line.spansLines() ? ". It has a quote that spans lines. " + CsvLines.QUOTES_ADVICE : "");
        }
        return "column " + (position + 1) + " has a value, but no name in the header"
                + (position == 0 ? ". If it is pandas's index, name it, or write the file with index=False" : "");
    }

    @Override
    public long bytesRead() {
        return in.stored().getCount();
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }
}
