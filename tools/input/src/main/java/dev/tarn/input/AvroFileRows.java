package dev.tarn.input;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.InvalidNumberEncodingException;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/** Reads an Avro container file a block at a time. */
final class AvroFileRows implements ChunkReader<GenericRecord> {
    private final String name;
    private final SeekableByteChannel content;
    private final ExactAvroReader rows;
    private final AvroFile<GenericRecord> file;
    /** Ends the header and each block. */
    private final byte[] marker;

    private final TimeConventions origin;
    private long rowsRead;

    AvroFileRows(String name, Path path) throws IOException {
        this.name = name;
        file = new AvroFile<>(path);
        rows = new ExactAvroReader(file.getSchema());
        content = Files.newByteChannel(path);
        marker = markerBefore(file.previousSync());
        origin = TimeConventions.of(Maps.toMap(file.getMetaKeys(), file::getMetaString));
    }

    static Schema schema(Path path) throws IOException {
        try (AvroFileRows reader = new AvroFileRows(path.toString(), path)) {
            Schema schema = reader.file.getSchema();
            if (reader.file.getMeta(BackupFile.KEY) != null) {
                throw new TarnException(ErrorCode.INVALID, "it is a backup. Only `tarn push` takes one, and by itself");
            }
            if (schema.getType() != Schema.Type.RECORD) {
                throw new TarnException(ErrorCode.INVALID, "it holds " + schema + " values, not records");
            }
            if (!reader.endsBlock(Files.size(path))) {
                throw new TarnException(
                        ErrorCode.INVALID, "the file is cut short, or is several Avro files that were joined");
            }
            return schema;
        }
    }

    @Override
    public @Nullable Chunk<GenericRecord> next() throws IOException {
        if (!findRows()) {
            return null;
        }
        long count = file.getBlockCount();
        ByteBuffer block = file.nextBlock();
        if (count < 0 || count > Math.max(1, block.remaining())) {
            throw damaged("a block of " + block.remaining() + " bytes counts " + count + " rows");
        }
        byte[] bytes = new byte[block.remaining()];
        block.get(bytes);
        long first = rowsRead + 1;
        rowsRead += count;
        return new Chunk<>(bytes.length, action -> {
            BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(bytes, null);
            for (long i = 0; i < count; i++) {
                boolean last = i == count - 1;
                action.accept(Place.row(name, first + i), () -> read(decoder, last));
            }
        });
    }

    /**
     * The library reports the end of the file at a block that counts no rows. Asked again, it checks that the block was
     * empty, and goes on.
     */
    private boolean findRows() throws IOException {
        try {
            while (true) {
                boolean atEnd = file.previousSync() == content.size();
                if (!atEnd) {
                    checkBlockSize();
                }
                boolean found = file.hasNext();
                if (found || atEnd) {
                    return found;
                }
                if (file.getBlockCount() != 0) {
                    throw damaged("a block can't be unpacked");
                }
                file.blockFinished();
            }
        } catch (AvroRuntimeException | EOFException | InvalidNumberEncodingException e) {
            throw damaged(Throwables.getRootCause(e).getMessage());
        }
    }

    /** The library would allocate whatever a block states, and take one that runs past the end for the end. */
    private void checkBlockSize() throws IOException {
        content.position(file.previousSync());
        BinaryDecoder head = DecoderFactory.get().directBinaryDecoder(Channels.newInputStream(content), null);
        head.readLong();
        long size = head.readLong();
        if (size < 0 || size > content.size() || !endsBlock(content.position() + size + marker.length)) {
            throw damaged("a block doesn't end where it says");
        }
    }

    private boolean endsBlock(long position) throws IOException {
        return Arrays.equals(markerBefore(position), marker);
    }

    private byte[] markerBefore(long position) throws IOException {
        return Channels.newInputStream(content.position(position - DataFileConstants.SYNC_SIZE))
                .readNBytes(DataFileConstants.SYNC_SIZE);
    }

    private TarnException damaged(@Nullable String how) {
        return Place.row(name, rowsRead + 1).refuse("the file is damaged: " + how);
    }

    private GenericRecord read(BinaryDecoder decoder, boolean lastOfBlock) {
        try {
            GenericRecord row = rows.read(null, decoder);
            // The library checks this only when it decodes the block itself.
            if (lastOfBlock && !decoder.isEnd()) {
                throw new AvroRuntimeException("the file is damaged: this row's block has bytes after its last row");
            }
            if (origin.julianDates()) {
                TimeConventions.refuseEarlyIn("", row.getSchema(), row);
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
        try (content) {
            file.close();
        }
    }
}
