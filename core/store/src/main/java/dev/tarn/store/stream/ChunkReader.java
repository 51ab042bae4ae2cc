package dev.tarn.store.stream;

import dev.tarn.store.file.FrameReader;
import java.util.List;

/** Makes one stream chunk out of stored ones. It may start anywhere, and ends where a stored chunk does. */
final class ChunkReader {
    private final StreamChunkBuilder chunk;
    private final long from;
    private final long firstWanted;
    private final int maxBytes;
    private StreamState end;
    private long bytesRead;

    private ChunkReader(long from, long trim, int maxBytes) {
        this.chunk = new StreamChunkBuilder(from);
        this.from = from;
        this.firstWanted = Math.max(from, trim);
        this.maxBytes = Math.max(1, maxBytes);
        this.end = StreamState.START.trimmedTo(trim);
    }

    /** The segments must reach the state's position, and {@code from} be below it. */
    static StreamChunk read(List<Segment> segments, StreamState state, long from, int maxBytes) {
        if (state.trim() == state.position()) {
            return new StreamChunkBuilder(from).finish(state);
        }
        ChunkReader reader = new ChunkReader(from, state.trim(), maxBytes);
        int first = segments.size() - 1;
        while (segments.get(first).from > reader.firstWanted) {
            first--;
        }
        for (int i = first; i < segments.size() && reader.wantsMore(state); i++) {
            reader.read(segments.get(i), state);
        }
        return reader.chunk.finish(reader.end);
    }

    private boolean wantsMore(StreamState state) {
        return bytesRead < maxBytes && end.position() < state.position();
    }

    private void read(Segment segment, StreamState state) {
        try (FrameReader reader = segment.file.readNear(firstWanted).withRecycledArrays()) {
            while (reader.hasNext() && wantsMore(state)) {
                StreamChunk stored = new StreamChunk(reader.next());
                if (stored.to() > firstWanted) {
                    if (bytesRead == 0) {
                        chunk.expect(stored.size()
                                + (int) Math.min(segment.file.size() - reader.position(), maxBytes * 9L / 8));
                    }
                    add(stored);
                }
            }
            reader.recycleArray();
        }
    }

    private void add(StreamChunk stored) {
        byte[] bytes = stored.bytes();
        if (stored.from() <= from) {
            chunk.restart(from, stored.fingerprintBefore(from));
        }
        for (long offset = Math.max(from, stored.trailFrom()); offset < stored.to(); offset++) {
            chunk.addFingerprint(offset, stored.fingerprintBefore(offset + 1));
        }
        chunk.expect(stored.frame().size());
        stored.visit((start, size) -> {
            if (StreamLayout.offset(bytes, start) >= firstWanted) {
                chunk.copy(bytes, start, size);
            }
        });
        end = end.then(stored.end());
        bytesRead += stored.frame().size();
    }
}
