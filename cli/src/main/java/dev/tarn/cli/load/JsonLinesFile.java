package dev.tarn.cli.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.GZIPOutputStream;

/** A new file of rows as a push takes them. It gets its name only when it is whole. */
public final class JsonLinesFile implements Closeable {
    private static final int BUFFER_BYTES = 256 << 10;

    private final Path file;
    private final Path draft;
    private final OutputStream out;
    private long rows;

    public JsonLinesFile(Path file) throws IOException {
        if (Files.exists(file)) {
            throw new FileAlreadyExistsException(file.toString());
        }
        this.file = file;
        this.draft = file.resolveSibling("." + file.getFileName() + ".partial");
        OutputStream stored = Files.newOutputStream(draft);
        this.out = new BufferedOutputStream(
                file.toString().endsWith(".gz") ? new GZIPOutputStream(stored, BUFFER_BYTES) : stored, BUFFER_BYTES);
    }

    /** Any thread may add. */
    public void add(DatasetCodec codec, byte[] key, byte[] value) {
        ObjectNode head = head(codec, key, value);
        byte[] first = Json.write(json -> json.writeTree(head));
        byte[] rest = codec.isBytes() ? new byte[0] : codec.values().reader().toJson(value);
        try {
            writeJoined(first, rest);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the number of rows. */
    public synchronized long finish() throws IOException {
        out.close();
        Files.move(draft, file);
        return rows;
    }

    private static ObjectNode head(DatasetCodec codec, byte[] key, byte[] value) {
        ObjectNode head = JsonNodeFactory.instance.objectNode();
        JsonNode parts = codec.keys().toJson(key);
        if (codec.isBytes()) {
            head.set(Row.KEY, parts);
            return head.put(Row.VALUE, value);
        }
        List<String> columns = codec.schemas().keyColumns();
        for (int i = 0; i < columns.size(); i++) {
            head.set(columns.get(i), columns.size() == 1 ? parts : parts.get(i));
        }
        return head;
    }

    /** Writes the fields of two JSON objects as one. */
    private synchronized void writeJoined(byte[] first, byte[] second) throws IOException {
        if (second.length <= "{}".length()) {
            out.write(first);
        } else {
            out.write(first, 0, first.length - 1);
            out.write(',');
            out.write(second, 1, second.length - 1);
        }
        out.write('\n');
        rows++;
    }

    @Override
    public void close() throws IOException {
        try {
            out.close();
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
