package dev.tarn.server.delta;

import com.google.protobuf.ByteString;
import dev.tarn.store.FeedChunk;
import dev.tarn.store.LogClock;
import dev.tarn.store.StoredWrites;
import dev.tarn.store.StreamState;
import dev.tarn.store.StreamStore;
import java.util.HashMap;
import java.util.Map;

/**
 * For each key, a clock that has seen all records below a cut, and has stopped no later than at the key's next update.
 * A store has clocks only at its chunks' ends and in its updates, so it takes the first of those past the cut.
 */
final class ClockAtCut {
    private final LogClock chunkEnd;
    private final Map<ByteString, LogClock> updatedSooner = new HashMap<>();

    /** The stream must have reached the cut. */
    ClockAtCut(StreamStore stream, long cut) {
        StreamState state = stream.state();
        FeedChunk chunk = state.position() > cut ? stream.readFeed(cut, 1) : null;
        chunkEnd = chunk == null ? state.clock() : chunk.end().clock();
        if (chunk != null) {
            chunk.entries(StoredWrites.FOLDED)
                    .forEach(update -> updatedSooner.computeIfAbsent(
                            ByteString.copyFrom(update.key()), _ -> StoredWrites.clock(StoredWrites.write(update))));
        }
    }

    LogClock of(byte[] key) {
        return updatedSooner.getOrDefault(ByteString.copyFrom(key), chunkEnd);
    }
}
