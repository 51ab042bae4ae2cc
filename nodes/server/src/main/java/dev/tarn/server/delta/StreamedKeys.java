package dev.tarn.server.delta;

import dev.tarn.store.BaseScan;
import dev.tarn.store.Checkpoint;
import dev.tarn.store.FeedChunk;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamStore;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the keys that a version's stream and checkpoint have, a step at a time, and gives each one's delta, put
 * or delete once. It reads a snapshot.
 */
final class StreamedKeys {
    private final Layers layers;
    private final int stepBytes;
    private final @Nullable BaseScan checkpointScan;
    private long inDeltas;
    private long inStream;

    StreamedKeys(Layers layers, int stepBytes) {
        this.layers = layers;
        this.stepBytes = stepBytes;
        Checkpoint checkpoint = layers.beneath().checkpoint();
        checkpointScan = checkpoint == null ? null : new BaseScan(checkpoint.rows());
        inStream = layers.cut();
    }

    /** False if there were no more. */
    boolean step(Consumer<StreamEntry> action) {
        return stepInDeltas(action) || stepInStream(action) || stepInCheckpoint(action);
    }

    /** Whether the stream has the key from the cut on. */
    boolean isStreamed(byte[] key) {
        return layers.stream().offsetOf(key) >= layers.cut() || layers.deltaOffset(key) >= 0;
    }

    private boolean stepInDeltas(Consumer<StreamEntry> action) {
        StreamStore deltas = layers.deltas();
        FeedChunk chunk = deltas == null ? null : deltas.readFeed(inDeltas, stepBytes);
        if (deltas == null || chunk == null) {
            return false;
        }
        deltas.lastEntries(chunk).stream()
                .filter(entry -> entry.offset() > layers.stream().offsetOf(entry.key()))
                .forEach(action);
        inDeltas = chunk.to();
        return true;
    }

    private boolean stepInStream(Consumer<StreamEntry> action) {
        FeedChunk chunk = layers.stream().readFeed(inStream, stepBytes);
        if (chunk == null) {
            return false;
        }
        layers.stream().lastEntries(chunk).stream()
                .filter(entry -> entry.offset() > layers.deltaOffset(entry.key()))
                .forEach(action);
        inStream = chunk.to();
        return true;
    }

    private boolean stepInCheckpoint(Consumer<StreamEntry> action) {
        Checkpoint checkpoint = layers.beneath().checkpoint();
        return checkpoint != null
                && checkpointScan != null
                && checkpointScan.step(stepBytes, (key, stored) -> {
                    if (!Checkpoint.isPartKey(checkpoint.mark(), key) && !isStreamed(key)) {
                        action.accept(checkpoint.entry(key, stored));
                    }
                });
    }
}
