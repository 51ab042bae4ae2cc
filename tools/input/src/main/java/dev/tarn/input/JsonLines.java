package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.ExportMark;
import dev.tarn.records.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts JSON Lines at line ends. It hands on the lines that have arrived, so a slow pipe's rows aren't held back. */
final class JsonLines implements ChunkReader<ObjectNode> {
    private final String name;
    private final TextStream in;
    private final Consumer<Exported> exports;
    private byte[] buffer = new byte[CHUNK_BYTES];
    private int filled;
    private long lines;
    private boolean afterReturn;
    private boolean hasRows;
    private boolean hasExportedRows;

    private record Line(long number, byte[] text) {}

    JsonLines(String name, TextStream in, Consumer<Exported> exports) {
        this.exports = exports;
        this.name = name;
        this.in = in;
    }

    @Override
    public @Nullable Chunk<ObjectNode> next() throws IOException {
        List<Line> found = new ArrayList<>();
        boolean more = true;
        while (found.isEmpty() && more) {
            more = readLines(found);
        }
        if (found.isEmpty()) {
            return null;
        }
        for (Line line : found) {
            if (ExportMark.mayEnd(line.text, hasExportedRows)) {
                hasExportedRows = true;
                ExportMark.inJsonLines(new ByteArrayInputStream(line.text)).ifPresent(exports);
            }
        }
        return new Chunk<>(
                found.stream().mapToLong(line -> line.text.length).sum(),
                action -> found.forEach(line -> action.accept(Place.line(name, line.number), () -> parse(line.text))));
    }

    /** Reads once, and returns false at the end. */
    private boolean readLines(List<Line> found) throws IOException {
        if (filled == buffer.length) {
            if (filled >= MAX_LINE) {
                throw Place.line(name, lines + 1).refuse("the line is longer than " + MAX_LINE + " bytes");
            }
            buffer = Arrays.copyOf(buffer, Math.min(filled * 2, MAX_LINE));
        }
        int read = in.text().read(buffer, filled, Math.min(CHUNK_BYTES, buffer.length - filled));
        if (read < 0) {
            addLine(0, filled, found);
            filled = 0;
            return false;
        }
        int start = 0;
        for (int i = filled; i < filled + read; i++) {
            byte next = buffer[i];
            if (next == '\r' || next == '\n') {
                if (next == '\r' || !afterReturn) {
                    addLine(start, i, found);
                }
                start = i + 1;
            }
            afterReturn = next == '\r';
        }
        filled += read - start;
        if (start > 0) {
            System.arraycopy(buffer, start, buffer, 0, filled);
        }
        return true;
    }

    private void addLine(int start, int end, List<Line> found) {
        lines++;
        for (int i = start; i < end; i++) {
            if (buffer[i] == '[' && !hasRows) {
                throw Place.line(name, lines)
                        .refuse("each line must hold one JSON object, but this is an array. Write it with pandas's"
                                + " lines=True, or convert it with jq -c '.[]'");
            }
            if (!Character.isWhitespace(buffer[i])) {
                hasRows = true;
                found.add(new Line(lines, Arrays.copyOfRange(buffer, start, end)));
                return;
            }
        }
    }

    private static ObjectNode parse(byte[] line) {
        JsonNode node;
        try {
            node = Json.parse(line);
        } catch (TarnException e) {
            throw new TarnException(e.code(), e.getMessage() + " (each line must hold one whole object)", e);
        }
        if (node instanceof ObjectNode row) {
            return row;
        }
        String kind = node.getNodeType().name().toLowerCase(Locale.ROOT);
        throw new TarnException(ErrorCode.INVALID, "each line must hold one JSON object, but this is of type " + kind);
    }

    @Override
    public long bytesRead() {
        return in.stored().getCount();
    }

    @Override
    public void close() throws IOException {
        in.text().close();
    }
}
