package dev.tarn.store;

import dev.tarn.protocol.batch.Block.EntryVisitor;
import dev.tarn.protocol.batch.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries for the log offsets {@code [from, to)}, in offset order. The same bytes go over the wire and onto disk:
 * a {@link Frame} whose payload is {@code epoch:4 clockMs:8 trim:8 completeAt:8}, then the entries.
 */
public final class FeedChunk {
    private static final int EPOCH_AT = Frame.HEADER_BYTES;
    private static final int CLOCK_AT = EPOCH_AT + Integer.BYTES;
    private static final int TRIM_AT = CLOCK_AT + Long.BYTES;
    private static final int COMPLETE_AT = TRIM_AT + Long.BYTES;
    static final int HEADER_BYTES = COMPLETE_AT + Long.BYTES;

    private final Frame frame;

    /** For a frame that this store wrote and whose checksum has been checked. */
    FeedChunk(Frame frame) {
        this.frame = frame;
    }

    /** Checks a received chunk whole, and keeps the array. Throws CORRUPT if anything is amiss. */
    public static FeedChunk parse(byte[] bytes) {
        Frame frame = new Frame(bytes);
        check(frame.intact() && bytes.length >= HEADER_BYTES, "is damaged");
        check(0 <= frame.from() && frame.from() < frame.to(), "covers no offsets");
        long next = frame.from();
        for (int entry = HEADER_BYTES; entry < bytes.length; ) {
            int size = StreamLayout.ENTRY.verifiedSize(bytes, entry);
            check(size >= 0, "has a damaged entry");
            byte kind = StreamLayout.kind(bytes, entry);
            check(kind >= StreamLayout.PUT && kind <= StreamLayout.COMPOSED, "has an entry of an unknown kind");
            long offset = StreamLayout.offset(bytes, entry);
            check(next <= offset && offset < frame.to(), "has an entry out of order");
            next = offset + 1;
            entry += size;
        }
        return new FeedChunk(frame);
    }

    /** Fills in the header, for which the array has left room. */
    static FeedChunk stamp(byte[] bytes, long from, StreamState end) {
        LittleEndian.putInt(bytes, EPOCH_AT, end.epoch());
        LittleEndian.putLong(bytes, CLOCK_AT, end.clockMs());
        LittleEndian.putLong(bytes, TRIM_AT, end.trim());
        LittleEndian.putLong(bytes, COMPLETE_AT, end.completeAt());
        return new FeedChunk(Frame.stamp(bytes, from, end.position()));
    }

    /** The encoded chunk, not to be changed. */
    public byte[] bytes() {
        return frame.bytes();
    }

    public long from() {
        return frame.from();
    }

    public long to() {
        return frame.to();
    }

    /** What the chunk says of the stream at {@link #to}. A store keeps the highest clock and marks that it has seen. */
    public StreamState end() {
        byte[] bytes = bytes();
        return new StreamState(
                to(),
                LittleEndian.getInt(bytes, EPOCH_AT),
                LittleEndian.getLong(bytes, CLOCK_AT),
                LittleEndian.getLong(bytes, TRIM_AT),
                LittleEndian.getLong(bytes, COMPLETE_AT));
    }

    public List<StreamEntry> entries() {
        List<StreamEntry> entries = new ArrayList<>();
        visit((start, _) -> entries.add(StreamLayout.read(bytes(), start)));
        return entries;
    }

    Frame frame() {
        return frame;
    }

    void visit(EntryVisitor visitor) {
        byte[] bytes = bytes();
        for (int entry = HEADER_BYTES; entry < bytes.length; ) {
            int size = StreamLayout.ENTRY.statedSize(bytes, entry, bytes.length - entry);
            visitor.visit(entry, size);
            entry += size;
        }
    }

    private static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw Failures.corrupt("A feed chunk " + otherwise);
        }
    }
}
