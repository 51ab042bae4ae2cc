package dev.tarn.store;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.protocol.batch.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * The entries for the log offsets {@code [from, to)}, in offset order. The same bytes go over the wire and onto disk:
 * a {@link Frame} whose payload is {@code epoch:4 latestMs:6 peakCount:2 trim:8 completeAt:8}, then the entries, then
 * {@code end:8 ms:8} for each peak of the {@link LogClock}.
 */
public final class FeedChunk {
    private static final int EPOCH_AT = Frame.HEADER_BYTES;
    private static final int CLOCK_AT = EPOCH_AT + Integer.BYTES;
    private static final int TRIM_AT = CLOCK_AT + Long.BYTES;
    private static final int COMPLETE_AT = TRIM_AT + Long.BYTES;
    static final int HEADER_BYTES = COMPLETE_AT + Long.BYTES;
    private static final int PEAK_BYTES = 2 * Long.BYTES;
    private static final int MAX_PEAKS = (1 << (Long.SIZE - LogClock.TIME_BITS)) - 1;

    private final Frame frame;

    /** Receives where an entry lies in the chunk's array. */
    @FunctionalInterface
    interface EntryVisitor {
        void visit(int start, int size);
    }

    /** For a frame that this store wrote and whose checksum has been checked. */
    FeedChunk(Frame frame) {
        this.frame = frame;
    }

    /** Checks a received chunk whole. Throws CORRUPT if anything is amiss. */
    public static FeedChunk parse(ByteString received) {
        ArrayRange range = ArrayRange.of(received);
        byte[] bytes = range.length() == range.array().length ? range.array() : received.toByteArray();
        Frame frame = new Frame(bytes);
        check(frame.intact() && frame.size() == bytes.length && bytes.length >= HEADER_BYTES, "is damaged");
        check(0 <= frame.from() && frame.from() < frame.to(), "covers no offsets");
        int entriesEnd = entriesEnd(bytes, bytes.length);
        check(entriesEnd >= HEADER_BYTES, "has a damaged clock");
        long next = frame.from();
        for (int entry = HEADER_BYTES; entry < entriesEnd; ) {
            int size = StreamLayout.ENTRY.verifiedSize(bytes, entry);
            check(size >= 0 && size <= entriesEnd - entry, "has a damaged entry");
            byte kind = StreamLayout.kind(bytes, entry);
            check(kind >= StreamLayout.PUT && kind <= StreamLayout.COMPOSED, "has an entry of an unknown kind");
            long offset = StreamLayout.offset(bytes, entry);
            check(next <= offset && offset < frame.to(), "has an entry out of order");
            next = offset + 1;
            entry += size;
        }
        return new FeedChunk(frame);
    }

    static int peakBytes(LogClock clock) {
        Preconditions.checkState(clock.peaks().size() <= MAX_PEAKS, "A broker's clock keeps running backward");
        return clock.peaks().size() * PEAK_BYTES;
    }

    /** Fills in the header and the peaks, for which the array has left room. */
    static FeedChunk stamp(byte[] bytes, int size, long from, StreamState end) {
        LittleEndian.putInt(bytes, EPOCH_AT, end.epoch());
        putClock(bytes, size, end.clock());
        LittleEndian.putLong(bytes, TRIM_AT, end.trim());
        LittleEndian.putLong(bytes, COMPLETE_AT, end.completeAt());
        return new FeedChunk(Frame.stamp(bytes, size, from, end.position()));
    }

    public ByteString encoded() {
        return UnsafeByteOperations.unsafeWrap(bytes(), 0, frame.size());
    }

    /** The array that the chunk starts. */
    byte[] bytes() {
        return frame.bytes();
    }

    public long from() {
        return frame.from();
    }

    public long to() {
        return frame.to();
    }

    /** What the chunk says of the stream at {@link #to}. A store keeps the highest marks that it has seen. */
    public StreamState end() {
        byte[] bytes = bytes();
        return new StreamState(
                to(),
                LittleEndian.getInt(bytes, EPOCH_AT),
                clock(bytes, frame.size()),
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
        int entriesEnd = entriesEnd(bytes, frame.size());
        for (int entry = HEADER_BYTES; entry < entriesEnd; ) {
            int size = StreamLayout.ENTRY.statedSize(bytes, entry, entriesEnd - entry);
            visitor.visit(entry, size);
            entry += size;
        }
    }

    private static void putClock(byte[] bytes, int size, LogClock clock) {
        LittleEndian.putLong(bytes, CLOCK_AT, (long) clock.peaks().size() << LogClock.TIME_BITS | clock.latestMs());
        int at = entriesEnd(bytes, size);
        for (LogClock.Peak peak : clock.peaks()) {
            LittleEndian.putLong(bytes, at, peak.end());
            LittleEndian.putLong(bytes, at + Long.BYTES, peak.ms());
            at += PEAK_BYTES;
        }
    }

    private static LogClock clock(byte[] bytes, int size) {
        ImmutableList.Builder<LogClock.Peak> peaks = ImmutableList.builder();
        for (int at = entriesEnd(bytes, size); at < size; at += PEAK_BYTES) {
            peaks.add(new LogClock.Peak(LittleEndian.getLong(bytes, at), LittleEndian.getLong(bytes, at + Long.BYTES)));
        }
        return new LogClock(LittleEndian.getLong(bytes, CLOCK_AT) & LogClock.MAX_MS, peaks.build());
    }

    private static int entriesEnd(byte[] bytes, int size) {
        return size - (int) (LittleEndian.getLong(bytes, CLOCK_AT) >>> LogClock.TIME_BITS) * PEAK_BYTES;
    }

    private static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw Failures.corrupt("A feed chunk " + otherwise);
        }
    }
}
