package dev.tarn.store;

import org.jspecify.annotations.Nullable;

/** One replica at one version, as a {@link LookupBatch} reads it. Make it after noting the stream's position. */
public final class Source {
    final StreamStore stream;
    final StreamIndex index;
    final @Nullable SealedBase base;
    final long cut;

    private final boolean baseUnsealed;

    /** @param base null for a version without one */
    public Source(StreamStore stream, @Nullable Base base, long cut) {
        this.stream = stream;
        this.index = stream.table().index();
        this.base = base == null ? null : base.readable();
        this.baseUnsealed = base != null && this.base == null;
        this.cut = cut;
    }

    /** Ask after searching the stream's index, since a trim during the search may have removed the key. */
    boolean isReadable() {
        return stream.covers(cut) && !baseUnsealed;
    }
}
