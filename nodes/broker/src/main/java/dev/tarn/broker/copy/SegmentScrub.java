package dev.tarn.broker.copy;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.math.IntMath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a segment that Kafka has open: its batches against their checksums, and its indexes against the batches.
 *
 * @param fixes for the entries that are wrong, if the segment could be read to its end
 */
public record SegmentScrub(Optional<Damage> damage, List<IndexFix> fixes) {
    /** What opening the files counts for, so that thousands of tiny segments aren't gone over without a pause. */
    private static final int OPENING_BYTES = 256 << 10;

    /** Kafka maps its indexes, so it sees at once what is written to their files. */
    public record IndexFix(Path index, int position, ByteBuffer wrong, ByteBuffer right) {
        public void apply() throws IOException {
            try (FileChannel file = FileChannel.open(index, WRITE)) {
                Utils.writeFully(file.position(position), right.duplicate());
                file.force(false);
            }
        }
    }

    /**
     * Reads the whole segment.
     *
     * @param start and {@code end} bound the offsets that it must hold
     * @param finished nothing more will be appended to it
     * @param pace is told of the bytes that have been read
     */
    public static SegmentScrub of(LogSegment live, long start, long end, boolean finished, IntConsumer pace)
            throws IOException {
        pace.accept(OPENING_BYTES);
        KafkaSegment segment = new KafkaSegment(live.log().file().toPath(), live.baseOffset());
        // Kafka appends a batch and then its entries, so these name nothing past the size that is taken after them.
        Index offsets = new Index(
                segment.offsetIndex(),
                KafkaSegment.OFFSET_ENTRY_BYTES,
                finished ? Integer.MAX_VALUE : live.offsetIndex().entries());
        Index times = new Index(
                segment.timeIndex(),
                KafkaSegment.TIME_ENTRY_BYTES,
                finished ? Integer.MAX_VALUE : live.timeIndex().entries());
        int size = live.size();
        long latest = RecordBatch.NO_TIMESTAMP;
        try (BatchReader reader = new BatchReader(segment, 0, segment.base(), start)) {
            while (reader.position() < size) {
                int position = (int) reader.position();
                RecordBatch batch = reader.next();
                if (batch == null) {
                    return new SegmentScrub(
                            Optional.of(reader.damage()).filter(_ -> reader.nextOffset() < end), List.of());
                }
                pace.accept(batch.sizeInBytes());
                int last = (int) (batch.lastOffset() - segment.base());
                offsets.allow(ByteBuffer.allocate(offsets.width).putInt(last).putInt(position));
                if (batch.maxTimestamp() > latest) {
                    latest = batch.maxTimestamp();
                    times.allow(ByteBuffer.allocate(times.width).putLong(latest).putInt(last));
                }
            }
            if (Math.max(start, reader.nextOffset()) < end) {
                return new SegmentScrub(Optional.of(reader.damage()), List.of());
            }
        }
        List<IndexFix> fixes = new ArrayList<>(offsets.fixes(false));
        fixes.addAll(times.fixes(finished));
        return new SegmentScrub(Optional.empty(), fixes);
    }

    /** An index may name any of the batches, so it can be checked but not computed. */
    private static final class Index {
        final int width;
        private final Path file;
        private final List<ByteBuffer> entries = new ArrayList<>();
        private final Set<ByteBuffer> unproven;
        private @Nullable ByteBuffer firstAllowed;
        private @Nullable ByteBuffer lastAllowed;

        Index(Path file, int width, int count) throws IOException {
            this.file = file;
            this.width = width;
            ByteBuffer contents = KafkaSegment.contents(file, IntMath.saturatedMultiply(count, width));
            for (int i = 0; i < Math.min(count, contents.limit() / width); i++) {
                entries.add(contents.slice(i * width, width));
            }
            unproven = new HashSet<>(entries);
        }

        void allow(ByteBuffer entry) {
            lastAllowed = entry.flip();
            firstAllowed = firstAllowed == null ? entry : firstAllowed;
            unproven.remove(entry);
        }

        /** A wrong entry becomes a repeat of the one before, which only makes a search read a little further. */
        List<IndexFix> fixes(boolean mustEndWithLast) {
            List<IndexFix> fixes = new ArrayList<>();
            ByteBuffer right = firstAllowed;
            for (int i = 0; i < entries.size() && right != null; i++) {
                ByteBuffer entry = entries.get(i);
                if (mustEndWithLast && i == entries.size() - 1) {
                    right = lastAllowed;
                } else if (!unproven.contains(entry)) {
                    right = entry;
                }
                if (right != null && !right.equals(entry)) {
                    fixes.add(new IndexFix(file, i * width, entry, right));
                }
            }
            return fixes;
        }
    }
}
