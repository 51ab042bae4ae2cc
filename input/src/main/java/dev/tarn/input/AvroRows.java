package dev.tarn.input;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads an Avro container file a block at a time. */
final class AvroRows implements ChunkReader<GenericRecord> {
    private final String name;
    private final long fileBytes;
    private final GenericDatumReader<GenericRecord> rows = new GenericDatumReader<>();
    private final DataFileReader<GenericRecord> file;
    private long rowsRead;

    AvroRows(String name, Path path) throws IOException {
        this.name = name;
        fileBytes = Files.size(path);
        file = new DataFileReader<>(path.toFile(), rows);
    }

    static Schema schema(Path path) throws IOException {
        try (AvroRows reader = new AvroRows(path.toString(), path)) {
            Schema schema = reader.file.getSchema();
            if (schema.getType() != Schema.Type.RECORD) {
                throw new TarnException(ErrorCode.INVALID, "it holds " + schema + " values, not records");
            }
            return schema;
        }
    }

    @Override
    public @Nullable Chunk<GenericRecord> next() throws IOException {
        if (!file.hasNext()) {
            // The library takes a block that is cut short for the end of the file.
            if (file.previousSync() != fileBytes) {
                throw Place.row(name, rowsRead + 1).refuse("the file is cut short");
            }
            return null;
        }
        long count = file.getBlockCount();
        ByteBuffer block = file.nextBlock();
        byte[] bytes = new byte[block.remaining()];
        block.get(bytes);
        long first = rowsRead + 1;
        rowsRead += count;
        return action -> {
            Decoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
            for (long i = 0; i < count; i++) {
                action.accept(Place.row(name, first + i), () -> read(decoder));
            }
        };
    }

    private GenericRecord read(Decoder decoder) {
        try {
            return rows.read(null, decoder);
        } catch (IOException | IndexOutOfBoundsException e) {
            throw new AvroRuntimeException("the row is damaged", e);
        }
    }

    @Override
    public long bytesRead() {
        return file.previousSync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
