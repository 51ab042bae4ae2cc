package dev.tarn.server.read;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.ListedKeys;
import dev.tarn.server.read.PartitionReads.Held;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.DamagedBaseException;
import dev.tarn.store.base.PrefixDirectory;
import dev.tarn.store.stream.StreamedPrefixes;
import org.jspecify.annotations.Nullable;

/**
 * Unites the keys that a version's base, checkpoint, patches and stream have under one prefix. It only proposes them, and the
 * look-up decides what each reads as. It is for one thread, and is reused.
 */
final class Candidates {
    /** A larger bucket, as beside a prefix with very many keys, would hold up a network thread. */
    private static final long QUICK_BYTES = 1 << 20;

    final ListedKeys keys = new ListedKeys();

    private final byte[] buffer = new byte[PrefixDirectory.BUFFER_BYTES];

    /**
     * Adds to the {@link #keys}, which have begun. Throws {@link Postponed}, or TOO_LARGE past the limit.
     *
     * @return false if the replica can't tell them all, as while it makes its directories
     */
    boolean gather(Held held, ReadTier tier) {
        long maxBytes = tier == ReadTier.LARGE ? Long.MAX_VALUE : QUICK_BYTES;
        Layers layers = held.version().layers();
        StreamedPrefixes streamed = held.replica().prefixes();
        if (streamed == null || !streamed.isCaughtUp() || !addLayer(held, layers.beneath(), tier, maxBytes)) {
            return false;
        }
        for (Layers patch : layers.patches()) {
            if (!addLayer(held, patch.beneath(), tier, maxBytes)) {
                return false;
            }
        }
        if (!streamed.addTo(keys, layers.lowestCut(), maxBytes)) {
            throw new Postponed(ReadTier.LARGE);
        }
        // A trim may just have taken keys away, and with none left no look-up would notice.
        return layers.stream().covers(layers.lowestCut());
    }

    private boolean addLayer(Held held, Layers.Beneath layer, ReadTier tier, long maxBytes) {
        return addBase(held, layer.base(), layer, tier, maxBytes)
                && (layer.checkpoint() == null
                        || addBase(held, layer.checkpoint().rows(), layer, tier, maxBytes));
    }

    private boolean addBase(Held held, @Nullable Base base, Layers.Beneath layer, ReadTier tier, long maxBytes) {
        PrefixDirectory directory = base == null ? null : base.prefixes();
        if (base == null || directory == null) {
            return base == null;
        }
        if (base.indexResidence().isCold() && tier.mustNotWait()) {
            throw new Postponed(ReadTier.WAITING);
        }
        if (keys.count() > 0) {
            keys.expectRepeats();
        }
        try {
            if (!directory.addTo(keys, layer::isInternal, buffer, maxBytes)) {
                throw new Postponed(ReadTier.LARGE);
            }
            return true;
        } catch (DamagedBaseException _) {
            held.replica().reportDamage(base, "a list found a damaged directory");
            return false;
        } catch (TarnException e) {
            if (e.code() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            return false;
        }
    }
}
