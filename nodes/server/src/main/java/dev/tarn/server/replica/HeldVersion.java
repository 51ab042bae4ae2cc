package dev.tarn.server.replica;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.batch.Coding;
import dev.tarn.server.rows.Layers;
import dev.tarn.store.base.KeyFilter;
import dev.tarn.store.lookup.LookupSource;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A version whose bases a replica holds whole, and whose deltas keep up with its stream. */
public final class HeldVersion {
    private static final AtomicLong LAST_ID = new AtomicLong();

    private final long id = LAST_ID.incrementAndGet();
    private final long number;
    private final Layers layers;
    private final long minPosition;
    private final String label;

    /** Newest first, each as a version of the keys that it names. */
    private final HeldVersion[] patches;

    private final KeyFilter[] filters;

    private volatile @Nullable LookupSource source;

    public HeldVersion(long number, Layers layers, long minPosition) {
        this.number = number;
        this.layers = layers;
        this.minPosition = minPosition;
        label = layers.beneath().label();
        patches = layers.patches().stream()
                .map(patch -> new HeldVersion(number, patch, minPosition))
                .toArray(HeldVersion[]::new);
        filters = layers.patches().stream()
                .map(patch -> requireNonNull(patch.beneath().base()).filter())
                .toArray(KeyFilter[]::new);
    }

    /** No other has had it in this process. */
    public long id() {
        return id;
    }

    public long number() {
        return number;
    }

    public String label() {
        return label;
    }

    public Layers layers() {
        return layers;
    }

    /** The stream position that the replica must have reached to answer for it. */
    public long minPosition() {
        return minPosition;
    }

    /** The lowest position that an answer may name. A checkpoint shows writes without their offsets, which other replicas of the version may lack. */
    public long answersFrom() {
        return layers.beneath().checkpoint() == null ? 0 : minPosition;
    }

    /** Where the keys that no patch names are looked up. All reads share it. Ask after noting the stream's position. */
    public LookupSource source() {
        LookupSource known = source;
        if (known == null || !known.isCurrent()) {
            known = layers.source();
            source = known;
        }
        return known;
    }

    public boolean hasPatches() {
        return patches.length > 0;
    }

    private boolean anyLayerHasDeltas() {
        boolean any = layers.hasDeltas();
        for (HeldVersion patch : patches) {
            any |= patch.layers.hasDeltas();
        }
        return any;
    }

    /**
     * The newest patch that names the key, if any. It goes by the indexes alone, and so waits for no disk. By a clash of
     * hashes it can give a patch that lacks the key. A look-up there may find nothing, but finds nothing wrong unless {@link #needsExactOwner}.
     */
    public @Nullable HeldVersion likelyPatch(long hash) {
        for (int i = 0; i < filters.length; i++) {
            if (filters[i].mayHave(hash)
                    && requireNonNull(patches[i].layers.beneath().base()).mayHave(hash)) {
                return patches[i];
            }
        }
        return null;
    }

    /** Whether another layer may have later writes of the key than a look-up in this patch would find. */
    public boolean needsExactOwner(HeldVersion likely, Supplier<byte[]> keyBytes) {
        boolean checkpointed = layers.beneath().checkpoint() != null;
        if (!checkpointed && !anyLayerHasDeltas()) {
            return false;
        }
        byte[] key = keyBytes.get();
        return likely.layers.deltaOffset(key) < 0
                && (layers.deltaOffset(key) >= likely.cut()
                        || layers.patches().stream().anyMatch(patch -> patch.deltaOffset(key) >= likely.cut())
                        || (checkpointed && layers.stream().offsetOf(key) >= likely.cut()));
    }

    /** It needs the stream from this offset on. */
    public long cut() {
        return layers.lowestCut();
    }

    public Coding coding() {
        return layers.beneath().coding();
    }
}
