package dev.tarn.store;

import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One replica at one version, as a {@link LookupBatch} reads it. Make it after noting the stream's position. */
public final class Source {
    final StreamStore stream;
    final StreamIndex index;
    /** Whether that index alone says what the stream has: there are no deltas, and it is no snapshot. */
    final boolean plain;
    /** Null if there are none, as in any dataset that takes only puts and deletes. */
    final @Nullable StreamStore deltas;

    final @Nullable Checkpoint checkpoint;
    final @Nullable Base pushed;
    final long cut;
    // The bases to search, in this order.
    final @Nullable SealedBase first;
    final @Nullable SealedBase second;

    private final IndexHasher hasher;
    private final boolean qualified;
    private final long qualifier;
    private final boolean baseUnsealed;

    /** @param base null for a version without one */
    public Source(StreamStore stream, @Nullable Base base, long cut) {
        this(stream, null, null, base, cut);
    }

    public Source(
            StreamStore stream,
            @Nullable StreamStore deltas,
            @Nullable Checkpoint checkpoint,
            @Nullable Base base,
            long cut) {
        this(stream, deltas, checkpoint, base, cut, OptionalLong.empty());
    }

    /** @param qualifier if present, it finds the entries that are indexed by their key and this */
    Source(
            StreamStore stream,
            @Nullable StreamStore deltas,
            @Nullable Checkpoint checkpoint,
            @Nullable Base base,
            long cut,
            OptionalLong qualifier) {
        this.stream = stream;
        this.deltas = deltas == null || deltas.keys() == 0 ? null : deltas;
        this.checkpoint = checkpoint;
        this.cut = cut;
        this.qualifier = qualifier.orElse(0);
        qualified = qualifier.isPresent();
        pushed = base;
        index = stream.table().index();
        plain = this.deltas == null && !stream.table().isSnapshot();
        hasher = stream.table().hasher;
        SealedBase rows = base == null ? null : base.readable();
        first = checkpoint == null ? rows : checkpoint.rows().readable();
        second = checkpoint == null ? null : rows;
        baseUnsealed = (base != null && rows == null) || (checkpoint != null && first == null);
    }

    /** Whether some of its files are not in memory. A look-up then needs a {@link ColdBatch}, or waits for the disk. */
    public boolean isCold() {
        return stream.residence().isCold()
                || (deltas != null && deltas.residence().isCold())
                || anyBaseIsCold(Base::dataResidence)
                || hasColdIndex();
    }

    /** Whether even locating a key may wait for the disk. */
    public boolean hasColdIndex() {
        return anyBaseIsCold(Base::indexResidence);
    }

    private boolean anyBaseIsCold(Function<Base, Residence> part) {
        return (pushed != null && part.apply(pushed).isCold())
                || (checkpoint != null && part.apply(checkpoint.rows()).isCold());
    }

    long indexHash(byte[] bytes, int start, int length) {
        long hash = hasher.ofKey(bytes, start, length);
        return qualified ? hasher.qualified(hash, qualifier) : hash;
    }

    /** Ask after searching the stream's index, since a trim during the search may have removed the key. */
    boolean isReadable() {
        return stream.covers(cut) && !baseUnsealed && (deltas == null || deltas.covers(0));
    }
}
