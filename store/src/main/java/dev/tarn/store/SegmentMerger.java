package dev.tarn.store;

import dev.tarn.protocol.runtime.Pause;
import java.util.ArrayList;
import java.util.List;

/**
 * Copies the live entries of neighbouring segments into one file, in offset order. Its chunks end where chunks of the
 * source did, so their epochs and clocks stay exact.
 */
final class SegmentMerger {
    /** Where in the new file a key's entry went. */
    record Copy(long hash, long identity, int position) {}

    private static final int PAUSE_EVERY_BYTES = 128 << 10;

    private final List<Copy> copies = new ArrayList<>();
    private final StreamTable table;
    private final FrameFile target;
    private final long trim;
    private final int chunkBytes;
    private final FeedChunkBuilder chunk;
    private StreamState end;
    private long completeAt;
    private int unpausedBytes;

    SegmentMerger(StreamTable table, FrameFile target, long trim, int chunkBytes) {
        this.table = table;
        this.target = target;
        this.trim = trim;
        this.chunkBytes = chunkBytes;
        this.chunk = new FeedChunkBuilder(target.to());
        this.end = StreamState.START;
    }

    List<Copy> merge(List<Segment> run) {
        for (Segment segment : run) {
            try (FrameReader reader = segment.file.readNear(segment.from)) {
                while (reader.hasNext()) {
                    add(new FeedChunk(reader.next()));
                }
            }
        }
        if (end.position() > target.to()) {
            flush();
        }
        return copies;
    }

    private void add(FeedChunk source) {
        byte[] bytes = source.bytes();
        StreamIndex index = table.index();
        source.visit((start, size) -> {
            long offset = StreamLayout.offset(bytes, start);
            if (offset >= trim) {
                long hash = StreamLayout.hash(bytes, start);
                long identity = StreamIndex.identity(bytes, start);
                long latest = index.offset(index.slotOf(hash, identity));
                if (latest == offset) {
                    copies.add(new Copy(hash, identity, Math.toIntExact(target.size() + chunk.size())));
                    chunk.copy(bytes, start, size);
                } else {
                    completeAt = Math.max(completeAt, latest + 1);
                }
            }
        });
        end = end.then(source.end());
        if (chunk.size() - FeedChunk.HEADER_BYTES >= chunkBytes) {
            flush();
        }
        unpausedBytes += source.frame().size();
        if (unpausedBytes >= PAUSE_EVERY_BYTES) {
            unpausedBytes = 0;
            Pause.forReads();
        }
    }

    private void flush() {
        StreamState marks = new StreamState(end.position(), end.epoch(), end.clock(), trim, completeAt);
        target.append(chunk.finish(end.then(marks)).frame());
        chunk.restart(end.position());
    }
}
