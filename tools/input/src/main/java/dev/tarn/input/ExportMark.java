package dev.tarn.input;

import com.google.common.primitives.Bytes;
import dev.tarn.proto.Exported;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;

/** What an Avro file of {@code tarn export} says of its rows' age, in its metadata. */
public final class ExportMark {
    private static final String KEY = "tarn.exported";

    private ExportMark() {}

    public static void write(Exported exported, DataFileWriter<?> file) {
        file.setMeta(KEY, text(exported));
    }

    /** Changes only the time, whose width is fixed, in a file whose header has so many bytes. */
    public static void replace(Exported old, long asOfMs, Path file, int headerBytes) throws IOException {
        try (RandomAccessFile out = new RandomAccessFile(file.toFile(), "rw")) {
            byte[] header = new byte[headerBytes];
            out.readFully(header);
            out.seek(Bytes.indexOf(header, text(old)));
            out.write(text(old.toBuilder().setAsOfMs(asOfMs).build()));
        }
    }

    /** Some readers, such as fastavro, open no file whose metadata isn't UTF-8. */
    private static byte[] text(Exported exported) {
        return Base64.getEncoder().encode(exported.toByteArray());
    }

    static Optional<Exported> read(InputFile file) {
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
