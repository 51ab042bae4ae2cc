package dev.tarn.store;

import com.google.common.base.Preconditions;
import java.util.Arrays;

/** Builds one {@link FeedChunk} from entries in offset order. */
public final class FeedChunkBuilder {
    private final long from;
    private byte[] bytes = new byte[FeedChunk.HEADER_BYTES];
    private int size = FeedChunk.HEADER_BYTES;
    private long nextOffset;

    public FeedChunkBuilder(long from) {
        this.from = from;
        this.nextOffset = from;
    }

    /** Throws TOO_LARGE, and adds nothing, if the key or value is past the limits. */
    public FeedChunkBuilder add(StreamEntry entry) {
        int start = reserve(entry.offset(), StreamLayout.ENTRY.sizeOf(entry.key(), entry.value()));
        StreamLayout.write(bytes, start, entry);
        return this;
    }

    /** The size in bytes of the chunk so far. */
    public int size() {
        return size;
    }

    /**
     * Ends a chunk made from the log.
     *
     * @param epoch the log epoch of the last record below {@code to}
     */
    public FeedChunk finish(long to, int epoch, LogClock clock) {
        return finish(new StreamState(to, epoch, clock, 0, 0));
    }

    FeedChunk finish(StreamState end) {
        long to = end.position();
        Preconditions.checkArgument(to > from && to >= nextOffset, "A chunk from %s can't end at %s", from, to);
        return FeedChunk.stamp(Arrays.copyOf(bytes, size + FeedChunk.peakBytes(end.clock())), from, end);
    }

    /** Adds an encoded entry, with the checksum that it has had since the leader made it. */
    void copy(byte[] source, int entry, int entrySize) {
        int start = reserve(StreamLayout.offset(source, entry), entrySize);
        System.arraycopy(source, entry, bytes, start, entrySize);
    }

    private int reserve(long offset, int entrySize) {
        Preconditions.checkArgument(offset >= nextOffset, "The entry at offset %s is out of order", offset);
        nextOffset = offset + 1;
        int start = size;
        size = Math.addExact(size, entrySize);
        if (size > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(size, bytes.length * 2));
        }
        return start;
    }
}
