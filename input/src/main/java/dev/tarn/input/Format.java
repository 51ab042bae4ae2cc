package dev.tarn.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.file.DataFileConstants;

/** Told by content first, since Hive's files have no extension. */
enum Format {
    EMPTY,
    PARQUET,
    AVRO,
    JSON_LINES,
    CSV;

    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(US_ASCII);

    static Format of(Path file) throws IOException {
        try (BufferedInputStream in = new BufferedInputStream(Files.newInputStream(file))) {
            TextStream stream = TextStream.of(in);
            try (var _ = stream.text()) {
                return of(file.getFileName().toString(), stream);
            }
        }
    }

    /** Consumes nothing. */
    static Format of(String name, TextStream in) throws IOException {
        int first = in.peekContent();
        if (first < 0) {
            return EMPTY;
        }
        if (name.endsWith(".parquet") || TextStream.startsWith(in.text(), PARQUET_MAGIC)) {
            return PARQUET;
        }
        if (name.endsWith(".avro") || TextStream.startsWith(in.text(), DataFileConstants.MAGIC)) {
            return AVRO;
        }
        return first == '{' || first == '[' || name.matches(".*\\.(json|jsonl|ndjson)(\\.\\w+)?") ? JSON_LINES : CSV;
    }

    boolean isText() {
        return this == JSON_LINES || this == CSV;
    }
}
