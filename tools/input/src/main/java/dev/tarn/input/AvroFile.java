package dev.tarn.input;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.avro.file.DataFileReader;
import org.apache.avro.file.SeekableInput;
import org.apache.avro.generic.GenericDatumReader;

/** An Avro container at any path. The library's own reader takes only local files. */
final class AvroFile<T> extends DataFileReader<T> {
    AvroFile(Path path) throws IOException {
        super(new Content(Files.newByteChannel(path)), new GenericDatumReader<>(), true, null);
    }

    /** Moves {@link #previousSync} to where the reader stands. */
    @Override
    public void blockFinished() throws IOException {
        super.blockFinished();
    }

    private record Content(SeekableByteChannel channel) implements SeekableInput {

        @Override
        public long tell() throws IOException {
            return channel.position();
        }

        @Override
        public long length() throws IOException {
            return channel.size();
        }

        @Override
        public int read(byte[] into, int start, int length) throws IOException {
            return channel.read(ByteBuffer.wrap(into, start, length));
        }

        @Override
        public void seek(long position) throws IOException {
            channel.position(position);
        }

        @Override
        public void close() throws IOException {
            channel.close();
        }
    }
}
