package dev.tarn.store;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Builds one {@link FeedChunk} from entries in offset order. */
public final class FeedChunkBuilder {
    private long from;
    private byte[] bytes = new byte[FeedChunk.HEADER_BYTES];
    private int size = FeedChunk.HEADER_BYTES;
    private long nextOffset;

    public FeedChunkBuilder(long from) {
        this.from = from;
        this.nextOffset = from;
    }

    /** Makes room for so many more bytes of entries, which spares growing step by step. */
    public void expect(int entryBytes) {
        int needed = Math.addExact(size, entryBytes);
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(needed, bytes.length * 2));
        }
    }

    /** Throws TOO_LARGE, and adds nothing, if the key or value is past the limits. */
    public FeedChunkBuilder add(StreamEntry entry) {
        return add(unsafeWrap(entry.key()), entry.offset(), entry.kind(), unsafeWrap(entry.value()));
    }

    /** The same from an entry's parts, which are copied just once. */
    public FeedChunkBuilder add(ByteString key, long offset, StreamEntry.Kind kind, ByteString value) {
        int start = reserve(offset, StreamLayout.ENTRY.sizeOf(key.size(), value.size()));
        StreamLayout.write(bytes, start, key, offset, kind, value);
        return this;
    }

    /** The entry that was added when the chunk had this {@link #size}. */
    public StreamEntry entryAt(int start) {
        return StreamLayout.read(bytes, start);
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
        int peakBytes = FeedChunk.peakBytes(end.clock());
        expect(peakBytes);
        return FeedChunk.stamp(bytes, size + peakBytes, from, end);
    }

    /** Starts another chunk in the same array, which spoils the last one. */
    void restart(long offset) {
        from = offset;
        nextOffset = offset;
        size = FeedChunk.HEADER_BYTES;
    }

    /** Adds an encoded entry, with the checksum that it has had since the leader made it. */
    void copy(byte[] source, int entry, int entrySize) {
        int start = reserve(StreamLayout.offset(source, entry), entrySize);
        System.arraycopy(source, entry, bytes, start, entrySize);
    }

    private int reserve(long offset, int entrySize) {
        Preconditions.checkArgument(offset >= nextOffset, "The entry at offset %s is out of order", offset);
        nextOffset = offset + 1;
        expect(entrySize);
        int start = size;
        size += entrySize;
        return start;
    }
}
