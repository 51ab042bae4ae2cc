package dev.tarn.log.span;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Finds where the log must start so that all records from some offset on can be read. Show it those records in order. */
public final class SpanStart {
    /** A span's tagged records all begin within so many bytes of its start. Logs on disk rely on this, so it may never shrink. */
    static final int LONGEST_BYTES = 1 << 20;

    private long start;
    private long seenBytes;

    public SpanStart(long neededFrom) {
        start = neededFrom;
    }

    /** What a record counts for in the length of its span. */
    static int bytesOf(int valueBytes) {
        return valueBytes + Long.SIZE;
    }

    /** Returns whether a later record may still matter. Spans don't overlap, so the first tag decides. */
    public boolean add(long offset, @Nullable ByteBuffer record) {
        SpanTag tag = record == null ? null : SpanTag.of(record);
        if (tag != null) {
            start = Math.min(start, offset - tag.distance());
        }
        seenBytes += bytesOf(record == null ? 0 : record.remaining());
        return tag == null && seenBytes < LONGEST_BYTES;
    }

    public long offset() {
        return start;
    }
}
