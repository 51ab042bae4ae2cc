package dev.tarn.server.rows;

import dev.tarn.store.base.BaseScan;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the keys that a version's stream and checkpoint have, a step at a time, and gives each one's delta, put
 * or delete once. It reads a snapshot.
 */
public final class StreamedKeys {
    private final Layers layers;
    private final int stepBytes;
    private final @Nullable BaseScan checkpointScan;
    private final RowReader reader;
    private final PatchRows patchRows;
    private long inDeltas;
    private long inStream;

    public StreamedKeys(Layers layers, RowReader reader, int stepBytes) {
        this.reader = reader;
        patchRows = new PatchRows(layers, reader);
        this.layers = layers;
        this.stepBytes = stepBytes;
        Checkpoint checkpoint = layers.beneath().checkpoint();
        checkpointScan = checkpoint == null ? null : new BaseScan(checkpoint.rows());
        inStream = layers.cut();
    }

    /** False if there were no more. */
    public boolean step(Consumer<StreamEntry> action) {
        Consumer<StreamEntry> unpatched = entry -> {
            if (!reader.owner(entry.key()).beneath().patch()) {
                action.accept(entry);
            }
        };
        return stepInDeltas(unpatched)
                || stepInStream(unpatched)
                || stepInCheckpoint(unpatched)
                || patchRows.step(
                        stepBytes,
                        (key, _) -> Optional.ofNullable(reader.find(key)).ifPresent(action));
    }

    /** Whether the stream has the key from the cut on. */
    boolean isStreamed(byte[] key) {
        Layers owner = reader.owner(key);
        return owner.stream().offsetOf(key) >= owner.cut() || owner.deltaOffset(key) >= 0;
    }

    private boolean stepInDeltas(Consumer<StreamEntry> action) {
        StreamStore deltas = layers.deltas();
        StreamChunk chunk = deltas == null ? null : deltas.readChunk(inDeltas, stepBytes);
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
        StreamChunk chunk = layers.stream().readChunk(inStream, stepBytes);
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
