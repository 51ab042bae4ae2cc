package dev.tarn.input;

import dev.tarn.protocol.Limits;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Cuts one open file into chunks. One thread calls it at a time. */
interface ChunkReader<T> extends Closeable {
    /** About how much a chunk holds. */
    int CHUNK_BYTES = 512 << 10;

    /** The longest line of text, in bytes or characters. Decoding one takes many times its size. */
    int MAX_LINE = (int) Math.min(Limits.REQUEST_BYTES, Runtime.getRuntime().maxMemory() / 12);

    /** Null at the end. */
    @Nullable
    Chunk<T> next() throws IOException;

    /** How far it has come through the file as that is stored. */
    long bytesRead();

    default <U> ChunkReader<U> map(Function<T, U> convert) {
        ChunkReader<T> reader = this;
        return new ChunkReader<>() {
            @Override
            public @Nullable Chunk<U> next() throws IOException {
                Chunk<T> chunk = reader.next();
                if (chunk == null) {
                    return null;
                }
                return new Chunk<>(
                        chunk.bytes(),
                        action -> chunk.rows()
                                .forEach((place, row) -> action.accept(place, () -> convert.apply(row.get()))));
            }

            @Override
            public long bytesRead() {
                return reader.bytesRead();
            }

            @Override
            public void close() throws IOException {
                reader.close();
            }
        };
    }
}
