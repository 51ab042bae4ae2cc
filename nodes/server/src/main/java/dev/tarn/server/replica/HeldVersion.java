package dev.tarn.server.replica;

import dev.tarn.protocol.batch.Coding;
import dev.tarn.server.delta.Layers;

/**
 * A version whose bases a replica holds whole, and whose deltas keep up with its stream.
 *
 * @param minPosition the stream position that the replica must have reached to answer for it
 */
public record HeldVersion(long number, Layers layers, long minPosition) {
    /** Stream writes from this offset on win over the base. */
    public long cut() {
        return layers.cut();
    }

    public Coding coding() {
        return layers.beneath().coding();
    }
}
