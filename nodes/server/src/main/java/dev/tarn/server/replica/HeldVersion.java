package dev.tarn.server.replica;

import dev.tarn.protocol.batch.Coding;
import dev.tarn.server.delta.Layers;
import dev.tarn.store.Source;
import org.jspecify.annotations.Nullable;

/** A version whose bases a replica holds whole, and whose deltas keep up with its stream. */
public final class HeldVersion {
    private final long number;
    private final Layers layers;
    private final long minPosition;
    private volatile @Nullable Source source;

    public HeldVersion(long number, Layers layers, long minPosition) {
        this.number = number;
        this.layers = layers;
        this.minPosition = minPosition;
    }

    public long number() {
        return number;
    }

    public Layers layers() {
        return layers;
    }

    /** The stream position that the replica must have reached to answer for it. */
    public long minPosition() {
        return minPosition;
    }

    /** Where its keys are looked up. All reads share it. Ask after noting the stream's position. */
    public Source source() {
        Source known = source;
        if (known == null || !known.isCurrent()) {
            known = layers.source();
            source = known;
        }
        return known;
    }

    /** Stream writes from this offset on win over the base. */
    public long cut() {
        return layers.cut();
    }

    public Coding coding() {
        return layers.beneath().coding();
    }
}
