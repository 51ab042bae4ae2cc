package dev.tarn.store.stream;

import dev.tarn.store.file.FrameFile;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries of neighbouring segments that some cut may still need into one file, in offset order. Its chunks
 * end where chunks of the source did, so their epochs and clocks stay exact.
 */
final class SegmentMerger {

    private final StreamTable table;
    private final FrameFile target;
    private final long trim;
    private final int chunkBytes;
    private final StreamChunkBuilder chunk;
    private Segment.Summary summary = Segment.Summary.EMPTY;
    private @Nullable HintBuffer hints = new HintBuffer();
    private StreamState end = StreamState.START;
    private long completeAt;

    SegmentMerger(StreamTable table, FrameFile target, long trim, int chunkBytes) {
        this.table = table;
        this.target = target;
        this.trim = trim;
        this.chunkBytes = chunkBytes;
        this.chunk = new StreamChunkBuilder(target.to());
    }

    Segment.Summary merge(List<Segment> run) {
        for (Segment segment : run) {
            if (segment.file.to() <= trim) {
                end = end.then(segment.summary.end());
            } else {
                segment.forEachChunk((source, _) -> add(source));
            }
        }
        if (end.position() > target.to()) {
            flush();
        }
        return summary;
    }

    /** Of what it has written, if they were worth keeping. */
    @Nullable
    HintBuffer hints() {
        return hints;
    }

    private void add(StreamChunk source) {
        byte[] bytes = source.bytes();
        source.visit((start, size) -> {
            long offset = StreamLayout.offset(bytes, start);
            if (offset >= trim) {
                long successor = successor(bytes, start);
                if (successor > offset) {
                    completeAt = Math.max(completeAt, successor + 1);
                } else {
                    chunk.copy(bytes, start, size);
                }
            }
        });
        end = end.then(source.end());
        if (chunk.size() - StreamChunk.HEADER_BYTES >= chunkBytes) {
            flush();
        }
    }

    /** The offset of the last entry that would replace this one if it were later. An update yields to a put or delete. */
    private long successor(byte[] bytes, int entry) {
        return StreamLayout.kind(bytes, entry) == Kind.ID
                ? -1
                : table.offsetOf(table.hasher.ofEntry(bytes, entry), IndexHasher.check(bytes, entry));
    }

    private void flush() {
        StreamChunk merged = chunk.finish(end.withMarks(trim, completeAt));
        hints = Segment.withChunk(hints, merged, target.size(), table.hasher);
        target.append(merged.frame());
        summary = summary.then(merged);
        chunk.restart(end.position(), end.fingerprint());
    }
}
