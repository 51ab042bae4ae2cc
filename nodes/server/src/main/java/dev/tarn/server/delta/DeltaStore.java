package dev.tarn.server.delta;

import static java.util.Objects.requireNonNull;

import dev.tarn.proto.Dataset;
import dev.tarn.records.DatasetCodec;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.Layers.Beneath;
import dev.tarn.server.work.Resources.Sizes;
import dev.tarn.store.ids.DiscardedIds;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamChunkBuilder;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamStore;
import java.nio.file.Path;

/**
 * One cut's deltas, derived from a replica's stream store. They are kept in a store of the same kind, whose position
 * says how far they reach, so a restart folds only what follows. One thread at a time folds, and it blocks.
 */
public final class DeltaStore implements AutoCloseable {
    private static final int MAX_INLINE_BYTES = 512;

    private final StreamStore store;
    private volatile Layers layers;
    private final Sizes sizes;
    private final DiscardedIds discarded;
    /** Ahead of the store's position if the last writes changed no delta. */
    private long position;

    private long completeAt;
    private boolean closeBehind;

    private DeltaStore(StreamStore store, Layers layers, Sizes sizes) {
        this.store = store;
        this.layers = layers;
        this.sizes = sizes;
        discarded = layers.discardedIds();
        position = Math.max(layers.cut(), store.state().position());
    }

    /** What a crash has left ahead of the stream is cut off, and what it has left with gaps is started over. */
    public static DeltaStore open(Path directory, StreamStore stream, Beneath beneath, Sizes sizes) {
        if (beneath.patch()) {
            // Here it blocks neither the loop nor a read.
            var _ = requireNonNull(beneath.base()).filter();
        }
        if (beneath.checkpoint() != null) {
            var _ = beneath.coding();
        }
        long limit = stream.state().position();
        StreamStore store = StreamStore.openUpTo(directory, sizes.segment(), limit);
        if (!store.state().complete()) {
            store.delete();
            store = StreamStore.openUpTo(directory, sizes.segment(), limit);
        }
        return new DeltaStore(store, new Layers(stream, store, beneath), sizes);
    }

    public Layers layers() {
        return layers;
    }

    /** Goes on over a rewrite of its base, if that is what this is. Any thread may call. */
    public void moveTo(Beneath beneath) {
        Layers before = layers;
        if (before.beneath().hasSameRowsAs(beneath)) {
            layers = new Layers(before.stream(), store, beneath);
        }
    }

    public StreamStore store() {
        return store;
    }

    /** Folds in some more of what the stream store holds. False if there was no more. */
    public boolean catchUp(Dataset dataset) {
        closeBehind = false;
        long goal = layers.stream().state().position();
        position = layers.stream().nextWith(StoredWrites.FOLDED, position);
        StreamChunk chunk = layers.stream().readChunk(position, sizes.bulkChunk());
        if (chunk != null) {
            fold(chunk, dataset);
        }
        closeBehind = position >= goal;
        return chunk != null;
    }

    /** How far it has folded. Only the thread that folds may ask, or one that has waited for it. */
    public long position() {
        return position;
    }

    /** Whether it lacks only what the stream has taken since its last step began. */
    public boolean isCloseBehind() {
        return closeBehind;
    }

    /** Takes the chunk that the stream has just stored, once it has caught up. If this fails, it may be called again. */
    public void fold(StreamChunk chunk, Dataset dataset) {
        completeAt = Math.max(completeAt, chunk.end().completeAt());
        // Past the cut the version is no longer kept, though this server may not have heard so.
        boolean kept = layers.stream().state().trim() <= layers.cut();
        DeltaDraft draft = null;
        for (StreamEntry entry : chunk.entries(StoredWrites.FOLDED)) {
            if (kept && entry.offset() >= position) {
                // A large delta is not written anew for each of its writes.
                if (draft != null && draft.bytes() >= sizes.liveChunk() && !draft.holds(entry.key())) {
                    write(draft, entry.offset());
                    draft = null;
                }
                draft = draft == null
                        ? new DeltaDraft(layers, DatasetCodec.of(dataset), inlineBytes(sizes), discarded)
                        : draft;
                draft.add(entry);
            }
        }
        if (draft != null) {
            write(draft, chunk.to());
        }
        position = Math.max(position, chunk.to());
        discarded.expire();
    }

    private void write(DeltaDraft draft, long to) {
        completeAt = Math.max(completeAt, draft.completeAt());
        if (!draft.isEmpty()) {
            StreamChunkBuilder chunk = new StreamChunkBuilder(store.state());
            draft.writeTo(chunk);
            store.apply(chunk.finishDerived(to, completeAt));
        }
        position = to;
    }

    public static int inlineBytes(Sizes sizes) {
        return Math.min(MAX_INLINE_BYTES, sizes.liveChunk() / 16);
    }

    @Override
    public void close() {
        discarded.close();
        store.close();
    }
}
