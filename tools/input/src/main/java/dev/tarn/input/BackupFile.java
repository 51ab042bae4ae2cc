package dev.tarn.input;

import dev.tarn.proto.Definition;
import dev.tarn.proto.Definitions;
import dev.tarn.proto.KeptKey;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Predicate;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.DataFileWriter;

/**
 * All that a dataset had, as {@code tarn export} writes it to a {@code .backup} file. That is an Avro file of bytes, with
 * the definition in its metadata. Each item is a KeptKey, and an empty one ends it.
 */
public record BackupFile(String name, Path path, Definition definition) {
    public static final String ENDING = ".backup";
    public static final Schema SCHEMA = Schema.create(Schema.Type.BYTES);
    static final String KEY = "tarn.backup";
    private static final int FORMAT = 1;

    public static void mark(Definition definition, DataFileWriter<?> file) {
        file.setMeta(
                KEY,
                Definitions.newBuilder()
                        .setFormat(FORMAT)
                        .addDatasets(definition)
                        .build()
                        .toByteArray());
    }

    /** Empty if it is another Avro file. */
    static Optional<BackupFile> of(InputFile file) {
        Definitions saved;
        try (DataFileReader<ByteBuffer> reader = new AvroFile<>(file.path())) {
            byte[] mark = reader.getMeta(KEY);
            if (mark == null) {
                return Optional.empty();
            }
            saved = Definitions.parseFrom(mark);
        } catch (IOException | RuntimeException e) {
            throw Source.unreadable(file.name(), e);
        }
        if (saved.getFormat() != FORMAT || saved.getDatasetsCount() != 1) {
            throw new TarnException(
                    saved.getFormat() > FORMAT ? ErrorCode.NEWER_FORMAT : ErrorCode.INVALID,
                    file.name() + " is a backup in format " + saved.getFormat() + "; this release reads format "
                            + FORMAT);
        }
        return Optional.of(new BackupFile(file.name(), file.path(), saved.getDatasets(0)));
    }

    /** In the file's order, until the action returns false. */
    public void readWhile(Predicate<KeptKey> action) {
        try (DataFileReader<ByteBuffer> reader = new AvroFile<>(path)) {
            for (ByteBuffer item : reader) {
                if (!item.hasRemaining()) {
                    requireEnd(reader);
                    return;
                }
                if (!action.test(KeptKey.parseFrom(item))) {
                    return;
                }
            }
        } catch (IOException | AvroRuntimeException e) {
            throw Source.unreadable(name, e);
        }
        throw new TarnException(ErrorCode.INVALID, name + " is cut short");
    }

    private void requireEnd(DataFileReader<?> reader) throws IOException {
        if (reader.hasNext() || reader.previousSync() != Files.size(path)) {
            throw new TarnException(ErrorCode.INVALID, name + " goes on after the backup's end");
        }
    }
}
