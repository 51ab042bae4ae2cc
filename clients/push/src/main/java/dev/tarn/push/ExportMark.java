package dev.tarn.push;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Bytes;
import dev.tarn.client.Internal;
import dev.tarn.proto.Exported;
import dev.tarn.proto.SavedWrites;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;

/** What a file of {@code tarn export} says of its rows' age. Avro has metadata, and JSON Lines can say only what they are. */
@Internal
public final class ExportMark {
    /** Ends each line of JSON. Its readers pass over white space, and its other writers leave none like this. */
    private static final String LINE_END = "\t \n";

    /** Of a batch alone, whose events go by its as-of time like those of any job's rows. */
    private static final String BATCH_LINE_END = "\t" + LINE_END;

    /** Of a dataset that takes event times. */
    private static final String EVENTS_LINE_END = " " + LINE_END;

    private static final String KEY = "tarn.exported";

    private ExportMark() {}

    public static String lineEnd(Exported exported) {
        return !exported.hasWrites() ? BATCH_LINE_END : exported.getTakesEventTimes() ? EVENTS_LINE_END : LINE_END;
    }

    public static void write(Exported exported, DataFileWriter<?> file) {
        file.setMeta(KEY, text(exported));
    }

    /** In a file whose header has so many bytes. Only times and ends may differ, as their width is fixed. */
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

    /** Reads the first line. */
    public static Optional<Exported> inJsonLines(InputStream text) throws IOException {
        byte[] last = {0, 0, 0, '\n'};
        for (int next = text.read(); next >= 0 && next != '\n' && next != '\r'; next = text.read()) {
            System.arraycopy(last, 1, last, 0, 2);
            last[2] = (byte) next;
        }
        String end = new String(last, ISO_8859_1);
        Exported version = Exported.newBuilder()
                .setWrites(SavedWrites.getDefaultInstance())
                .build();
        return Stream.of(
                        Exported.getDefaultInstance(),
                        version.toBuilder().setTakesEventTimes(true).build(),
                        version)
                .filter(kind -> end.endsWith(lineEnd(kind)))
                .findFirst();
    }

    public static Optional<Exported> inAvro(DataFileStream<?> file) throws IOException {
        byte[] mark = file.getMeta(KEY);
        return mark == null
                ? Optional.empty()
                : Optional.of(Exported.parseFrom(Base64.getDecoder().decode(mark)));
    }
}
