package dev.tarn.store.lookup;

import com.google.common.collect.ObjectArrays;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.base.SealedBase;
import dev.tarn.store.stream.IndexHasher;
import dev.tarn.store.stream.StreamIndex;
import dev.tarn.store.stream.StreamStore;
import dev.tarn.store.stream.StreamTable;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One replica at one version, as a {@link LookupBatch} reads it. Any thread may use it. Make it, or check that it
 * {@linkplain #isCurrent is current}, after noting the stream's position.
 */
public final class LookupSource {
    final StreamStore stream;
    final StreamTable table;
    final StreamIndex index;
    /** Whether that index alone says what the stream has: there are no deltas, and it is no snapshot. */
    final boolean plain;
    /** Null if there are none, as in any dataset that takes only puts and deletes. */
    final @Nullable StreamStore deltas;

    final @Nullable Checkpoint checkpoint;
    final long cut;
    /** In the order of the search. The checkpoint's rows come first. */
    final Base[] bases;
    /** Of the same bases, and then a null. */
    final @Nullable SealedBase[] sealed;
    /** The last of them, which has most of the keys. */
    final @Nullable SealedBase bottom;

    private final @Nullable StreamStore possibleDeltas;
    private final IndexHasher hasher;
    private final boolean qualified;
    private final long qualifier;
    private final boolean baseUnsealed;

    /** @param base null for a version without one */
    public LookupSource(StreamStore stream, @Nullable Base base, long cut) {
        this(stream, null, null, base, cut);
    }

    public LookupSource(
            StreamStore stream,
            @Nullable StreamStore deltas,
            @Nullable Checkpoint checkpoint,
            @Nullable Base base,
            long cut) {
        this(stream, deltas, checkpoint, base, cut, OptionalLong.empty());
    }

    /** @param qualifier if present, it finds the entries that are indexed by their key and this */
    LookupSource(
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
        possibleDeltas = deltas;
        table = stream.table();
        index = table.index();
        plain = this.deltas == null && !table.isSnapshot();
        hasher = table.hasher;
        Base[] pushed = base == null ? new Base[0] : new Base[] {base};
        bases = checkpoint == null ? pushed : ObjectArrays.concat(checkpoint.rows(), pushed);
        sealed = new SealedBase[bases.length + 1];
        boolean unsealed = false;
        for (int layer = 0; layer < bases.length; layer++) {
            sealed[layer] = bases[layer].readable();
            unsealed |= sealed[layer] == null;
        }
        baseUnsealed = unsealed;
        bottom = sealed[Math.max(0, bases.length - 1)];
    }

    /** Whether one that was made now would be the same. */
    public boolean isCurrent() {
        return !baseUnsealed && (possibleDeltas == null || (possibleDeltas.keys() == 0) == (deltas == null));
    }

    /** Whether some of its files are not in memory. A look-up then needs a {@link ColdBatch}, or waits for the disk. */
    public boolean isCold() {
        boolean cold = stream.residence().isCold()
                || (deltas != null && deltas.residence().isCold());
        for (Base base : bases) {
            cold |= base.dataResidence().isCold();
        }
        return cold || hasColdIndex();
    }

    /** Whether even locating a key may wait for the disk. */
    public boolean hasColdIndex() {
        boolean cold = false;
        for (Base base : bases) {
            cold |= base.indexResidence().isCold();
        }
        return cold;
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
