package dev.tarn.store.stream;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides when a segment ends, and which to compact.
 *
 * <p>Compaction starts once the disk holds twice the live bytes, and takes the segment with the most garbage. That one
 * is about half dead at least, so a byte freed costs about a byte copied. A segment holds at most an eighth of the live
 * bytes, which bounds both the garbage in the open segment and the extra disk that a step needs.
 */
record CompactionPolicy(int maxSegmentBytes) {
    /** Stores and segments below this size aren't worth the work. */
    private static final int SMALL_BYTES = 256 << 10;

    private static final double MIN_GARBAGE_SHARE = 0.4;
    /** On a disk that is nearly full. */
    private static final double SCARCE_GARBAGE_SHARE = 0.1;

    long segmentBytes(long liveBytes) {
        return Math.clamp(liveBytes / 8, smallBytes(), maxSegmentBytes);
    }

    /** The bytes of entries at which compaction ends a chunk. */
    int chunkBytes() {
        return Math.max(1, smallBytes() / 2);
    }

    /** Whether a finished segment is large enough for its index to be saved. */
    boolean isWorthHints(Segment segment) {
        return segment.file.size() >= maxSegmentBytes / 64;
    }

    /** The segments up to the last that holds a trimmed entry. They come first, so that such data leaves the disk. */
    static List<Segment> trimmed(List<Segment> segments, long trim) {
        int end = 0;
        for (int i = 0; i < segments.size() && segments.get(i).from < trim; i++) {
            end = segments.get(i).summary.firstOffset() < trim ? i + 1 : end;
        }
        return segments.subList(0, end);
    }

    /** What the finished segments hold beyond the size at which compaction starts, and so is sure to be freed. */
    long surplusBytes(StreamTable table) {
        List<Segment> segments = table.segments();
        long openBytes = segments.isEmpty() ? 0 : segments.getLast().file.size();
        return Math.max(0, table.segmentBytes() - openBytes - 2 * table.liveBytes() - smallBytes());
    }

    /** Whether compaction has fallen so far behind that the disk holds three times the live bytes, and a segment more. */
    boolean isOverdue(StreamTable table) {
        return surplusBytes(table) > table.liveBytes() + maxSegmentBytes;
    }

    /** The neighbouring segments to merge for their garbage, or none. The last is still open, and never among them. */
    List<Segment> choose(StreamTable table, BooleanSupplier shortOfRoom) {
        long liveBytes = table.liveBytes();
        long garbage = table.segmentBytes() - liveBytes - smallBytes();
        boolean due = garbage > liveBytes;
        if (!due && (garbage <= liveBytes * SCARCE_GARBAGE_SHARE || !shortOfRoom.getAsBoolean())) {
            return List.of();
        }
        List<Segment> closed = table.segments().subList(0, table.segments().size() - 1);
        int best = -1;
        double bestShare = due ? MIN_GARBAGE_SHARE : SCARCE_GARBAGE_SHARE;
        for (int i = 0; i < closed.size(); i++) {
            double share = (double) garbage(closed.get(i)) / closed.get(i).file.size();
            if (share > bestShare) {
                best = i;
                bestShare = share;
            }
        }
        return best < 0 ? List.of() : widen(closed, best, segmentBytes(liveBytes));
    }

    /** Takes in neighbours while the run frees as much as it copies, so that small segments don't pile up. */
    private List<Segment> widen(List<Segment> closed, int seed, long maxLiveBytes) {
        int first = seed;
        int end = seed + 1;
        while (first > 0 && pays(closed.subList(first - 1, end), maxLiveBytes)) {
            first--;
        }
        while (end < closed.size() && pays(closed.subList(first, end + 1), maxLiveBytes)) {
            end++;
        }
        return closed.subList(first, end);
    }

    private boolean pays(List<Segment> run, long maxLiveBytes) {
        long live = run.stream().mapToLong(Segment::liveBytes).sum();
        long size = run.stream().mapToLong(segment -> segment.file.size()).sum();
        return live <= maxLiveBytes && 2 * live <= size;
    }

    /** Leaves out the headers that compaction would write again, so that its own output is never chosen. */
    private long garbage(Segment segment) {
        long headers = (segment.liveBytes() / chunkBytes() + 1) * (StreamChunk.HEADER_BYTES + Integer.BYTES);
        return segment.file.size() - segment.liveBytes() - headers;
    }

    private int smallBytes() {
        return Math.min(SMALL_BYTES, maxSegmentBytes);
    }
}
