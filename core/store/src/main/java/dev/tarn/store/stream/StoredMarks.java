package dev.tarn.store.stream;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Marks;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Feeds' marks as entries of a stream store. They are {@link Kind#ID} entries with a negative number for a time, which
 * embedded readers of release 0.3.0 pass over. A kind of their own would stop those.
 */
public enum StoredMarks {
    /** Marks that the entry's record has moved, or all that there are after it. */
    COUNTED(-1),
    /** What a record has noted of an earlier offset. */
    NOTED(-2);

    private static final int STEP_BYTES = 1 << 18;

    private final long number;

    StoredMarks(long number) {
        this.number = number;
    }

    public void add(StreamChunkBuilder chunk, long offset, Marks marks) {
        chunk.add(ByteString.EMPTY, offset, Kind.ID, StoredWrites.numbered(number, marks.toByteString()));
    }

    /** Gives those in {@code [from, to)}, which the store must have reached. */
    public void read(StreamStore store, long from, long to, Consumer<Marks> reader) {
        Set<Kind> ids = Set.of(Kind.ID);
        for (long next = store.nextWith(ids, from); next < to; next = store.nextWith(ids, next)) {
            StreamChunk chunk = store.readChunk(next, STEP_BYTES);
            if (chunk == null) {
                return;
            }
            read(chunk, to, reader);
            next = chunk.to();
        }
    }

    /** Gives those of one chunk that lie below an offset. */
    public void read(StreamChunk chunk, long to, Consumer<Marks> reader) {
        for (StreamEntry entry : chunk.entries(Set.of(Kind.ID))) {
            if (entry.offset() < to && StoredWrites.number(entry) == number) {
                reader.accept(StoredWrites.parse(Marks.parser(), StoredWrites.afterNumber(entry)));
            }
        }
    }
}
