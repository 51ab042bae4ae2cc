package dev.tarn.store.stream;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tarn.protocol.batch.LittleEndian;
import dev.tarn.store.file.ArrayRange;
import dev.tarn.store.file.Frame;
import dev.tarn.store.file.StoreErrors;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The entries for the log offsets {@code [from, to)}, in offset order. The same bytes go over the wire and onto disk:
 * a {@link Frame} whose payload is {@code epoch:4 latestMs:6 peakCount:2 trim:8 completeAt:8 previous:4 trailCount:4},
 * then the entries, then the trail, then {@code end:8 ms:8} for each peak of the {@link LogClock}.
 *
 * <p>The trail has the fingerprints of the last records below {@code to}, four bytes each, and {@code previous} that of
 * the record before {@code from}. Format 1 has neither.
 */
public final class StreamChunk {
    public static final int FORMAT = 2;

    private static final int EPOCH_AT = Frame.HEADER_BYTES;
    private static final int CLOCK_AT = EPOCH_AT + Integer.BYTES;
    private static final int TRIM_AT = CLOCK_AT + Long.BYTES;
    private static final int COMPLETE_AT = TRIM_AT + Long.BYTES;
    private static final int PREVIOUS_AT = COMPLETE_AT + Long.BYTES;
    private static final int TRAIL_COUNT_AT = PREVIOUS_AT + Integer.BYTES;
    static final int HEADER_BYTES = TRAIL_COUNT_AT + Integer.BYTES;
    private static final int PEAK_BYTES = 2 * Long.BYTES;
    private static final int MAX_PEAKS = (1 << (Long.SIZE - LogClock.TIME_BITS)) - 1;

    private final Frame frame;

    /** Receives where an entry lies in the chunk's array. */
    @FunctionalInterface
    interface EntryVisitor {
        void visit(int start, int size);
    }

    /** For a frame that this store wrote and whose checksum has been checked. */
    StreamChunk(Frame frame) {
        this.frame = frame;
    }

    /** Checks a received chunk whole. Throws CORRUPT if anything is amiss. */
    public static StreamChunk parse(ByteString received) {
        ArrayRange range = ArrayRange.of(received);
        return checked(
                range.length() == range.array().length ? range.array() : received.toByteArray(), received.size());
    }

    /** The same, copying it into an array that is at least as long. The chunk lasts while that is left alone. */
    public static StreamChunk parse(ByteString received, byte[] room) {
        received.copyTo(room, 0);
        return checked(room, received.size());
    }

    private static StreamChunk checked(byte[] bytes, int length) {
        Frame frame = new Frame(bytes);
        check(length >= HEADER_BYTES && frame.intact() && frame.size() == length, "is damaged");
        check(frame.format() == FORMAT, "is in an older format");
        check(0 <= frame.from() && frame.from() < frame.to(), "covers no offsets");
        StreamChunk chunk = new StreamChunk(frame);
        int trail = chunk.trailCount();
        check(trail >= 0 && trail <= (chunk.peaksStart() - HEADER_BYTES) / Integer.BYTES, "has a damaged trail");
        int entriesEnd = chunk.entriesEnd();
        check(entriesEnd >= HEADER_BYTES, "has a damaged clock");
        long lowest = frame.from();
        for (int entry = HEADER_BYTES; entry < entriesEnd; ) {
            int size = StreamLayout.ENTRY.verifiedSize(bytes, entry);
            check(size >= 0 && size <= entriesEnd - entry, "has a damaged entry");
            check(StreamLayout.isWellFormed(bytes, entry), "has an entry of an unknown kind");
            long offset = StreamLayout.offset(bytes, entry);
            check(lowest <= offset && offset < frame.to(), "has an entry out of order");
            lowest = offset;
            entry += size;
        }
        return chunk;
    }

    /** The size of the trail and the peaks. */
    static int trailerBytes(int trailCount, LogClock clock) {
        Preconditions.checkState(clock.storedPeaks().size() <= MAX_PEAKS, "A broker's clock keeps running backward");
        return trailCount * Integer.BYTES + clock.storedPeaks().size() * PEAK_BYTES;
    }

    /** Fills in the header and what follows the entries, for which the array has left room. */
    static StreamChunk stamp(byte[] bytes, int entriesEnd, long from, int previous, int[] trail, StreamState end) {
        LogClock clock = end.clock();
        LittleEndian.putInt(bytes, EPOCH_AT, end.epoch());
        LittleEndian.putLong(
                bytes, CLOCK_AT, (long) clock.storedPeaks().size() << LogClock.TIME_BITS | clock.latestMs());
        LittleEndian.putLong(bytes, TRIM_AT, end.trim());
        LittleEndian.putLong(bytes, COMPLETE_AT, end.completeAt());
        LittleEndian.putInt(bytes, PREVIOUS_AT, previous);
        LittleEndian.putInt(bytes, TRAIL_COUNT_AT, trail.length);
        int at = entriesEnd;
        for (int fingerprint : trail) {
            LittleEndian.putInt(bytes, at, fingerprint);
            at += Integer.BYTES;
        }
        for (LogClock.Peak peak : clock.storedPeaks()) {
            LittleEndian.putLong(bytes, at, peak.end());
            LittleEndian.putLong(bytes, at + Long.BYTES, peak.ms());
            at += PEAK_BYTES;
        }
        return new StreamChunk(Frame.stamp(FORMAT, bytes, at, from, end.position()));
    }

    public ByteString encoded() {
        return UnsafeByteOperations.unsafeWrap(bytes(), 0, frame.size());
    }

    /** The array that the chunk starts. */
    byte[] bytes() {
        return frame.bytes();
    }

    public int size() {
        return frame.size();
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
                fingerprintBefore(to()),
                clock(),
                LittleEndian.getLong(bytes, TRIM_AT),
                LittleEndian.getLong(bytes, COMPLETE_AT));
    }

    /** Of the record before a position from {@link #from} to {@link #to}, if the chunk knows it. */
    int fingerprintBefore(long position) {
        if (position > trailFrom()) {
            return LittleEndian.getInt(bytes(), entriesEnd() + (int) (position - 1 - trailFrom()) * Integer.BYTES);
        }
        return position == from() && frame.format() == FORMAT
                ? LittleEndian.getInt(bytes(), PREVIOUS_AT)
                : StreamState.NO_FINGERPRINT;
    }

    /** The offset of the trail's first record. */
    long trailFrom() {
        return to() - trailCount();
    }

    public List<StreamEntry> entries() {
        return entries(EnumSet.allOf(Kind.class));
    }

    public List<StreamEntry> entries(Set<Kind> kinds) {
        List<StreamEntry> entries = new ArrayList<>();
        visit((start, _) -> {
            if (kinds.contains(StreamLayout.kind(bytes(), start))) {
                entries.add(StreamLayout.read(bytes(), start));
            }
        });
        return entries;
    }

    /** Copies only the values of those whose key is wanted. */
    public List<StreamEntry> entries(Set<Kind> kinds, Predicate<byte[]> wanted) {
        List<StreamEntry> entries = new ArrayList<>();
        visit((start, _) -> {
            if (kinds.contains(StreamLayout.kind(bytes(), start)) && wanted.test(StreamLayout.key(bytes(), start))) {
                entries.add(StreamLayout.read(bytes(), start));
            }
        });
        return entries;
    }

    Frame frame() {
        return frame;
    }

    void visit(EntryVisitor visitor) {
        byte[] bytes = bytes();
        int entriesEnd = entriesEnd();
        for (int entry = frame.format() == FORMAT ? HEADER_BYTES : PREVIOUS_AT; entry < entriesEnd; ) {
            int size = StreamLayout.ENTRY.statedSize(bytes, entry, entriesEnd - entry);
            visitor.visit(entry, size);
            entry += size;
        }
    }

    private LogClock clock() {
        byte[] bytes = bytes();
        ImmutableList.Builder<LogClock.Peak> peaks = ImmutableList.builder();
        for (int at = peaksStart(); at < frame.size(); at += PEAK_BYTES) {
            peaks.add(new LogClock.Peak(LittleEndian.getLong(bytes, at), LittleEndian.getLong(bytes, at + Long.BYTES)));
        }
        return LogClock.stored(LittleEndian.getLong(bytes, CLOCK_AT) & LogClock.MAX_MS, peaks.build());
    }

    private int trailCount() {
        return frame.format() == FORMAT ? LittleEndian.getInt(bytes(), TRAIL_COUNT_AT) : 0;
    }

    private int entriesEnd() {
        return peaksStart() - trailCount() * Integer.BYTES;
    }

    private int peaksStart() {
        return frame.size() - (int) (LittleEndian.getLong(bytes(), CLOCK_AT) >>> LogClock.TIME_BITS) * PEAK_BYTES;
    }

    private static void check(boolean holds, String otherwise) {
        if (!holds) {
            throw StoreErrors.corrupt("A stream chunk " + otherwise);
        }
    }
}
