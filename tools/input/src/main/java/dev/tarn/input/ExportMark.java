package dev.tarn.input;

import com.google.common.primitives.Bytes;
import dev.tarn.proto.Exported;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;

/** What a file of {@code tarn export} says of its rows' age. Avro has metadata, and JSON Lines can say only what they are. */
public final class ExportMark {
    /** Ends each line of JSON. Its readers pass over white space, and its other writers leave none like this. */
    public static final String LINE_END = "\t \n";

    private static final String KEY = "tarn.exported";

    private ExportMark() {}

    public static void write(Exported exported, DataFileWriter<?> file) {
        file.setMeta(KEY, text(exported));
    }

    /** In a file whose header has so many bytes. Only times may differ, as their width is fixed. */
    public static void replace(Exported old, Exported next, Path file, int headerBytes) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            byte[] header = new byte[headerBytes];
            out.readFully(header);
            out.seek(Bytes.indexOf(header, text(old)));
            out.write(text(next));
        }
    }

    /** Some readers, such as fastavro, open no file whose metadata isn't UTF-8. */
    private static byte[] text(Exported exported) {
        return Base64.getEncoder().encode(exported.toByteArray());
    }

    static Optional<Exported> read(InputFile file) {
        return switch (file.format()) {
            case AVRO -> readAvro(file);
            case JSON_LINES ->
                startsWithMarkedLine(file) ? Optional.of(Exported.getDefaultInstance()) : Optional.empty();
            case EMPTY, PARQUET, CSV -> Optional.empty();
        };
    }

    private static boolean startsWithMarkedLine(InputFile file) {
        try (InputStream text = TextStream.of(file.path()).text()) {
            int beforeLast = 0;
            int last = 0;
            for (int next = text.read(); next >= 0 && next != '\n' && next != '\r'; next = text.read()) {
                beforeLast = last;
                last = next;
            }
            return beforeLast == LINE_END.charAt(0) && last == LINE_END.charAt(1);
        } catch (IOException | RuntimeException e) {
            throw Source.unreadable(file.name(), e);
        }
    }

    private static Optional<Exported> readAvro(InputFile file) {
        try (DataFileReader<?> reader = new DataFileReader<>(file.path().toFile(), new GenericDatumReader<>())) {
            byte[] mark = reader.getMeta(KEY);
            return mark == null
                    ? Optional.empty()
                    : Optional.of(Exported.parseFrom(Base64.getDecoder().decode(mark)));
        } catch (IOException | RuntimeException e) {
            throw Source.unreadable(file.name(), e);
        }
    }
}
