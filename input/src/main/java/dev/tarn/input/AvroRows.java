package dev.tarn.input;

import com.google.common.collect.Maps;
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
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads an Avro container file a block at a time. */
final class AvroRows implements ChunkReader<GenericRecord> {
    private final String name;
    private final long fileBytes;
    private final GenericDatumReader<GenericRecord> rows = new GenericDatumReader<>();
    private final DataFileReader<GenericRecord> file;
    private final Origin origin;
    private long rowsRead;

    AvroRows(String name, Path path) throws IOException {
        this.name = name;
        fileBytes = Files.size(path);
        file = new DataFileReader<>(path.toFile(), rows);
        origin = Origin.of(Maps.toMap(file.getMetaKeys(), file::getMetaString));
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
            BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
            for (long i = 0; i < count; i++) {
                boolean last = i == count - 1;
                action.accept(Place.row(name, first + i), () -> read(decoder, last));
            }
        };
    }

    private GenericRecord read(BinaryDecoder decoder, boolean lastOfBlock) {
        try {
            GenericRecord row = rows.read(null, decoder);
            // The library checks this only when it decodes the block itself.
            if (lastOfBlock && !decoder.isEnd()) {
                throw new AvroRuntimeException("the file is damaged: this row's block has bytes after its last row");
            }
            if (origin.julianDates()) {
                Origin.refuseEarlyIn("", row.getSchema(), row);
            }
            return row;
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
