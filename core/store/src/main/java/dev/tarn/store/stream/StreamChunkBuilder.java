package dev.tarn.store.stream;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static dev.tarn.store.stream.StreamState.NO_EPOCH;
import static dev.tarn.store.stream.StreamState.NO_FINGERPRINT;

import com.google.common.base.Preconditions;
import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Builds one {@link StreamChunk} from entries in offset order. */
public final class StreamChunkBuilder {
    private long from;
    private int previous;
    private byte[] bytes = new byte[StreamChunk.HEADER_BYTES];
    private int size = StreamChunk.HEADER_BYTES;
    private long lastOffset;
    private int[] trail = new int[1];
    private int trailCount;
    private long trailEnd;

    public StreamChunkBuilder(long from) {
        restart(from, NO_FINGERPRINT);
    }

    /** For the chunk that continues a store. */
    public StreamChunkBuilder(StreamState start) {
        restart(start.position(), start.fingerprint());
    }

    /** Makes room for so many more bytes of entries, which spares growing step by step. */
    public void expect(int entryBytes) {
        int needed = Math.addExact(size, entryBytes);
        if (needed > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(needed, Math.min(bytes.length * 2, needed + (1 << 20))));
        }
    }

    /** Throws TOO_LARGE, and adds nothing, if the key or value is past the limits. */
    public StreamChunkBuilder add(StreamEntry entry) {
        return add(unsafeWrap(entry.key()), entry.offset(), entry.kind(), unsafeWrap(entry.value()));
    }

    /** The same from an entry's parts, which are copied just once. */
    public StreamChunkBuilder add(ByteString key, long offset, StreamEntry.Kind kind, ByteString value) {
        int start = reserve(offset, StreamLayout.ENTRY.sizeOf(key.size(), value.size()));
        StreamLayout.write(bytes, start, key, offset, kind, value);
        return this;
    }

    /** Notes the next record of the log, whether or not it has entries. */
    public void addFingerprint(long offset, int fingerprint) {
        if (offset != trailEnd) {
            trailCount = 0;
        }
        if (trailCount == trail.length) {
            trail = Arrays.copyOf(trail, 2 * trailCount);
        }
        trail[trailCount++] = fingerprint;
        trailEnd = offset + 1;
    }

    /** The size in bytes of the header and the entries so far. */
    public int size() {
        return size;
    }

    /**
     * Ends a chunk made from the log.
     *
     * @param epoch the log epoch of the last record below {@code to}
     */
    public StreamChunk finish(long to, int epoch, LogClock clock) {
        return finish(new StreamState(to, epoch, NO_FINGERPRINT, clock, 0, 0));
    }

    /**
     * Ends a chunk that was made from another store.
     *
     * @param completeAt that store's position, since the chunk may leave out what was replaced before it
     */
    public StreamChunk finishDerived(long to, long completeAt) {
        return finish(new StreamState(to, NO_EPOCH, NO_FINGERPRINT, LogClock.at(0), 0, completeAt));
    }

    public StreamChunk finish(StreamState end) {
        long to = end.position();
        Preconditions.checkArgument(to > from && to > lastOffset, "A chunk from %s can't end at %s", from, to);
        if (trailEnd != to) {
            addFingerprint(to - 1, end.fingerprint());
        }
        expect(StreamChunk.trailerBytes(trailCount, end.clock()));
        return StreamChunk.stamp(bytes, size, from, previous, Arrays.copyOf(trail, trailCount), end);
    }

    /** Starts another chunk in the same array, which spoils the last one. */
    void restart(long offset, int previousFingerprint) {
        from = offset;
        previous = previousFingerprint;
        lastOffset = offset;
        size = StreamChunk.HEADER_BYTES;
        trailCount = 0;
        trailEnd = offset;
    }

    /** Adds an encoded entry, with the checksum that it has had since the leader made it. */
    public void copy(byte[] source, int entry, int entrySize) {
        int start = reserve(StreamLayout.offset(source, entry), entrySize);
        System.arraycopy(source, entry, bytes, start, entrySize);
    }

    private int reserve(long offset, int entrySize) {
        Preconditions.checkArgument(offset >= lastOffset, "The entry at offset %s is out of order", offset);
        lastOffset = offset;
        expect(entrySize);
        int start = size;
        size += entrySize;
        return start;
    }
}
