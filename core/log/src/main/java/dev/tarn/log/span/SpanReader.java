package dev.tarn.log.span;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects the dictionary of each span from one partition's records, which it must be given in order. */
public final class SpanReader {
    private final List<byte[]> parts = new ArrayList<>();
    private long start = -1;
    private int checksum;
    private @Nullable SpanParts dictionary;

    /** The record as its writer made it, for a caller that began at the log's start. */
    public byte[] asWritten(long offset, byte[] record) {
        SpanTag tag = SpanTag.of(ByteBuffer.wrap(record));
        return SpanParts.asWritten(record, tag != null && follow(offset, record, tag) ? dictionary() : null)
                .record();
    }

    /** Returns whether it has all the parts that came before the record. */
    boolean follow(long offset, byte[] record, SpanTag tag) {
        if (tag.distance() == 0 && !tag.isShrunk()) {
            parts.clear();
            start = offset;
            checksum = 0;
        }
        if (offset - tag.distance() != start || tag.checksum() != checksum) {
            return false;
        }
        if (!tag.isShrunk()) {
            parts.add(record);
            checksum = SpanTag.checksumAfter(record);
            dictionary = null;
        }
        return true;
    }

    SpanParts dictionary() {
        if (dictionary == null) {
            dictionary = new SpanParts(List.copyOf(parts));
        }
        return dictionary;
    }
}
