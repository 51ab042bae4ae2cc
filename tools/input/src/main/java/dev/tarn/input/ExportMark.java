package dev.tarn.input;

import dev.tarn.proto.Exported;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumReader;

/** What an Avro file of {@code tarn export} says of its rows' age, in its metadata. */
public final class ExportMark {
    private static final String KEY = "tarn.exported";

    private ExportMark() {}

    public static void write(Exported exported, DataFileWriter<?> file) {
        file.setMeta(KEY, exported.toByteArray());
    }

    static Optional<Exported> read(Path file) throws IOException {
        try (DataFileReader<?> reader = new DataFileReader<>(file.toFile(), new GenericDatumReader<>())) {
            byte[] mark = reader.getMeta(KEY);
            return mark == null ? Optional.empty() : Optional.of(Exported.parseFrom(mark));
        }
    }
}
