package dev.tarn.log.span;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.CodedInputStream;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.batch.PutDictionary;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Forms spans in the partitions that one log node leads. Any thread may call, but only one at a time for a partition. Forgetting a span
 * is always safe. A span ends:
 *
 * <ul>
 *   <li>at its length, or after a minute without a record;
 *   <li>at an offset or an epoch that doesn't continue it, as after a failed append or another leader;
 *   <li>at any failure to tag a put;
 *   <li>at an erasure or a cut's heartbeat, so that a trim to there leaves no earlier record.
 * </ul>
 */
public final class SpanWriter {
    /** Each takes up to a megabyte outside the heap. Further partitions store their puts as they come. */
    private static final int MOST_SPANS = 512;

    private static final Duration LONGEST_PAUSE = Duration.ofMinutes(1);

    /** A larger value's own earlier bytes serve it as well as a dictionary. */
    private static final int LARGEST_VALUE_BYTES = 64 << 10;

    /** If so many puts have shrunk by less than an eighth, the span's others aren't tried. */
    private static final int TRIES = 4;

    /** In bytes. A value below the smallest would save too little for its CPU time. */
    public record Sizes(int smallestValue, int dictionary, int span) {
        public static final Sizes DEFAULT = new Sizes(2 << 10, 72 << 10, SpanStart.LONGEST_BYTES);

        public Sizes {
            checkArgument(span <= SpanStart.LONGEST_BYTES);
        }
    }

    private final Sizes sizes;
    private final Cache<Object, Span> spans;

    public SpanWriter(Sizes sizes, Ticker clock) {
        this.sizes = sizes;
        spans = CacheBuilder.newBuilder()
                .ticker(clock)
                .expireAfterAccess(LONGEST_PAUSE)
                .<Object, Span>removalListener(removed -> removed.getValue().close())
                .build();
    }

    /**
     * Call it for each record just before that is appended, or else call {@link #end}.
     *
     * @return what to append in its place, or null to append the record itself
     */
    public byte @Nullable [] next(Object partition, int epoch, long offset, ByteBuffer record) {
        Span span = spans.getIfPresent(partition);
        if (span != null && (!span.continuesAt(epoch, offset) || endsSpans(record))) {
            end(partition);
            span = null;
        }
        StreamRecord put = span == null || span.pays() ? packedPut(record) : null;
        if (span == null) {
            if (put == null || !hasRoom()) {
                return null;
            }
            span = new Span(epoch, offset);
            spans.put(partition, span);
        }
        boolean isSound = false;
        try {
            byte[] tagged = put == null ? null : span.tag(put, offset);
            span.pass(tagged == null ? record.remaining() : tagged.length);
            isSound = true;
            return tagged;
        } catch (TarnException skippedByReplicas) {
            return null;
        } finally {
            if (!isSound) {
                // It may have counted a part that the log won't have.
                end(partition);
            }
        }
    }

    /** No later record of the partition will need an earlier one. */
    public void end(Object partition) {
        spans.invalidate(partition);
    }

    private boolean hasRoom() {
        if (spans.size() >= MOST_SPANS) {
            spans.cleanUp();
        }
        return spans.size() < MOST_SPANS;
    }

    /** The heartbeats that expire values come each second, and mark no cut. */
    private static boolean endsSpans(ByteBuffer record) {
        if (record.remaining() > StreamMarks.MOST_BYTES) {
            return StreamMarks.isErasing(record);
        }
        StreamRecord small = parse(record);
        return small.hasErased() || (small.hasHeartbeat() && !small.getExpiry().getRequired());
    }

    /** Its writer has found that the value compresses, so other values cost next to nothing here. */
    private @Nullable StreamRecord packedPut(ByteBuffer record) {
        if (record.remaining() < sizes.smallestValue / PackedValues.LARGEST_RATIO) {
            return null;
        }
        StreamRecord put = parse(record);
        if (!put.getPacked()) {
            return null;
        }
        try {
            byte[] value = put.getPut().toByteArray();
            int bytes = PackedValues.unpackedBytes(value);
            boolean fits = bytes >= sizes.smallestValue && bytes <= LARGEST_VALUE_BYTES;
            return fits && PackedValues.isPacked(value, 0, value.length) ? put : null;
        } catch (TarnException skippedByReplicas) {
            return null;
        }
    }

    private static StreamRecord parse(ByteBuffer record) {
        CodedInputStream in = unsafeWrap(record).newCodedInput();
        in.enableAliasing(true);
        try {
            StreamRecord parsed = StreamRecord.parseFrom(in);
            in.checkLastTagWas(0);
            return parsed;
        } catch (IOException skippedByReplicas) {
            return StreamRecord.getDefaultInstance();
        }
    }

    /** Synchronized since the cache closes it on any thread. */
    private final class Span {
        private final int epoch;
        private final long start;
        private final List<byte[]> parts = new ArrayList<>();
        private long nextOffset;
        private long length;
        private int partBytes;
        private int checksum;
        private @Nullable PutDictionary dictionary;
        private int tries;
        private long triedBytes;
        private long savedBytes;
        private boolean isClosed;

        Span(int epoch, long start) {
            this.epoch = epoch;
            this.start = start;
            nextOffset = start;
        }

        synchronized boolean continuesAt(int epoch, long offset) {
            return !isClosed && epoch == this.epoch && offset == nextOffset && length < sizes.span;
        }

        synchronized boolean pays() {
            return tries < TRIES || savedBytes > triedBytes / 8;
        }

        synchronized void pass(int bytes) {
            nextOffset++;
            length += SpanStart.bytesOf(bytes);
        }

        synchronized byte @Nullable [] tag(StreamRecord put, long offset) {
            if (isClosed) {
                return null;
            }
            byte[] value = put.getPut().toByteArray();
            int distance = Math.toIntExact(offset - start);
            return dictionary == null ? addPart(put, value, distance) : shrink(dictionary, put, value, distance);
        }

        private byte[] addPart(StreamRecord put, byte[] value, int distance) {
            // A part that can't be unpacked would spoil the span's sound puts.
            partBytes += PackedValues.unpack(value).length;
            parts.add(value);
            byte[] tagged = new SpanTag(false, distance, checksum).before(put.toByteString());
            checksum = SpanTag.checksumAfter(tagged);
            if (partBytes >= sizes.dictionary) {
                dictionary = new PutDictionary(parts);
                parts.clear();
            }
            return tagged;
        }

        private byte @Nullable [] shrink(PutDictionary whole, StreamRecord put, byte[] value, int distance) {
            byte[] shrunk = whole.shrink(value);
            int saved = value.length - shrunk.length - SpanTag.BYTES;
            tries++;
            triedBytes += value.length;
            savedBytes += Math.max(0, saved);
            return saved <= 0
                    ? null
                    : new SpanTag(true, distance, checksum)
                            .before(put.toBuilder()
                                    .setPut(unsafeWrap(shrunk))
                                    .build()
                                    .toByteString());
        }

        synchronized void close() {
            isClosed = true;
            if (dictionary != null) {
                dictionary.close();
            }
        }
    }
}
