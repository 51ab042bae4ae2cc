package dev.tarn.input;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.avro.file.DataFileConstants;
import org.jspecify.annotations.Nullable;

/** Told by content first, since Hive's files have no extension. */
enum Format {
    EMPTY,
    PARQUET,
    AVRO,
    JSON_LINES,
    CSV;

    private static final byte[] PARQUET_MAGIC = "PAR1".getBytes(US_ASCII);

    /** What people may well bring, and would otherwise be told that it isn't UTF-8. */
    private record Foreign(String suffixes, String what) {
        void refuse(String name) {
            if (Pattern.matches("(?s).*\\.(" + suffixes + ")", name)) {
                throw new TarnException(ErrorCode.INVALID, name + " is " + what);
            }
        }
    }

    private static final List<Foreign> FOREIGN = List.of(
            new Foreign("xlsx?|xlsm|ods", "a spreadsheet. Save it as CSV"),
            new Foreign("zip|7z|tgz|tar(\\.\\w+)?", "an archive (zip, 7z or tar). Unpack it"),
            new Foreign("orc", "ORC. Push it from Spark, or write it as Parquet"),
            new Foreign("arrows?|feather|ipc", "Arrow or Feather. Write it as Parquet"));
    private static final Foreign OTHER_CODEC = new Foreign(
            "snappy|lz4|lzo|lzma|br|Z",
            "compressed with Hadoop's Snappy or LZ4, LZO, LZMA, Brotli or compress. Unpack it");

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
        FOREIGN.forEach(format -> format.refuse(name));
        if (!in.isCompressed()) {
            OTHER_CODEC.refuse(name);
        }
        return first == '{' || first == '[' || name.matches(".*\\.(json|jsonl|ndjson)(\\.\\w+)?") ? JSON_LINES : CSV;
    }

    /** Null if the file is compressed whole. */
    static @Nullable Format ofPlain(Path file) throws IOException {
        TextStream content = TextStream.of(file);
        try (var _ = content.text()) {
            return content.isCompressed() ? null : of(file.toString(), content);
        }
    }

    boolean isText() {
        return this == JSON_LINES || this == CSV;
    }
}
