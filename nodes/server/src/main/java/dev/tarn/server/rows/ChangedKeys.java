package dev.tarn.server.rows;

import com.google.common.collect.Table;
import com.google.common.primitives.Longs;
import dev.tarn.proto.ChangeCursor;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.KeyPrint;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.RowChanges;
import dev.tarn.protocol.control.States;
import dev.tarn.server.replica.HeldVersion;
import dev.tarn.server.replica.Replica;
import dev.tarn.store.base.Base;
import dev.tarn.store.erasure.StreamErasures;
import dev.tarn.store.lookup.Lookup;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamChunk;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import dev.tarn.store.stream.StreamState;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the keys of one partition that a consumer may have wrong, from a cursor that works on any replica. It may propose too many, and
 * the look-up decides what each reads as. Every key is proposed after its last change, from one of three sources:
 *
 * <ol>
 *   <li>the stream, which goes first so that no trim overtakes a long snapshot. Compaction drops only writes that a later one replaces
 *   <li>the {@link Expiries}
 *   <li>the layers that {@link RowChanges} names. Bases never change, so a snapshot needs to pin nothing
 * </ol>
 *
 * It makes one step, and blocks. Look the keys up before {@link #requireUnchanged}.
 */
public final class ChangedKeys {
    private static final Set<Kind> CHANGES = EnumSet.complementOf(EnumSet.of(Kind.ID));

    private final Replica replica;
    private final HeldVersion version;
    private final Layers layers;
    private final Dataset dataset;

    /** Only what lies below it is proposed, so any later look-up shows that. */
    private final StreamState state;

    /** Throws UNAVAILABLE unless the replica serves the version. */
    public ChangedKeys(Replica replica, long number, Dataset dataset) {
        this.replica = replica;
        this.dataset = dataset;
        state = replica.stream().state();
        HeldVersion held = replica.version(number);
        if (held == null || !replica.serves(number) || !state.complete() || state.position() < held.minPosition()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't serve version " + number + " now");
        }
        version = held;
        layers = held.layers();
    }

    public Layers layers() {
        return layers;
    }

    /** For a consumer that gets all rows as they are now in some other way. */
    public ChangeCursor fromNow() {
        ChangeCursor.Builder cursor = ChangeCursor.newBuilder()
                .setPosition(state.position())
                .setFloor(state.position())
                .setErasuresFrom(state.position());
        return (expires() ? cursor.setExpiry(Expiries.start(layers, state, dataset)) : cursor).build();
    }

    /** Proposes keys until there is no room or none is left, and returns the next cursor. Empty if it can't tell what has changed. */
    public Optional<ChangeCursor> step(ChangeCursor from, List<Long> wanted, Proposals out) {
        ChangeCursor.Builder cursor = (from.hasPosition() ? from : fromNow()).toBuilder();
        if (cursor.getLayersDone() < wanted.size() && wanted.get(cursor.getLayersDone()) == RowChanges.CHECKPOINT) {
            bindCheckpoint(cursor);
        }
        if (!stepInStream(cursor, out)
                || (expires() && !new Expiries(layers, state, dataset, out).step(cursor.getExpiryBuilder()))) {
            return Optional.empty();
        }
        while (cursor.getLayersDone() < wanted.size() && out.hasRoom()) {
            if (!stepInLayer(cursor, wanted.get(cursor.getLayersDone()), out)) {
                return Optional.empty();
            }
        }
        // Room is left only if each source has run dry.
        cursor.setCaughtUp(out.hasRoom()).setFloor(Math.max(cursor.getFloor(), state.position()));
        if (cursor.getErasuresFrom() <= cursor.getPosition()) {
            cursor.clearErasuresFrom();
        }
        return Optional.of(cursor.build());
    }

    /** Throws UNAVAILABLE if the layers may have fallen behind the stream since this was made. */
    public void requireUnchanged() {
        Lookup.requireNoGapsSince(replica.stream(), state);
        HeldVersion now = replica.version(version.number());
        if (now == null || !now.layers().equals(layers) || !replica.serves(version.number())) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The version's layers changed while they were read");
        }
    }

    private boolean expires() {
        return dataset.getSpec().getTtlMs() > 0;
    }

    /** A checkpoint and the stream from its cut on go together, and replicas and versions differ in their checkpoints. */
    private void bindCheckpoint(ChangeCursor.Builder cursor) {
        long files = Proposals.files(base(RowChanges.CHECKPOINT, layers.beneath()));
        if (!cursor.hasLayer() || cursor.getLayer().getFiles() != files) {
            cursor.setPosition(Math.min(cursor.getPosition(), layers.lowestCut()))
                    .clearLayer()
                    .getLayerBuilder()
                    .setFiles(files);
        }
    }

    private boolean stepInStream(ChangeCursor.Builder cursor, Proposals out) {
        while (cursor.getPosition() < state.position() && out.hasRoom()) {
            StreamChunk chunk = out.read(layers.stream(), cursor.getPosition());
            if (cursor.getPosition() < layers.stream().state().trim()) {
                return false;
            }
            if (chunk.end().completeAt() > state.position()) {
                throw new TarnException(ErrorCode.UNAVAILABLE, "The stream was compacted while it was read");
            }
            noteGap(cursor, chunk.end().completeAt());
            long end = Math.min(chunk.to(), state.position());
            long last = cursor.getPosition();
            List<StreamEntry> entries = chunk.entries(CHANGES);
            Table<Long, Long, Long> repeats = StreamErasures.repeats(entries);
            for (StreamEntry entry : entries) {
                if (entry.offset() >= end || (entry.offset() > last && out.isFull())) {
                    end = Math.min(end, entry.offset());
                    break;
                }
                last = entry.offset();
                if (!propose(entry, repeats, cursor, out)) {
                    return false;
                }
            }
            cursor.setPosition(end);
            if (end >= cursor.getGap().getUntil()) {
                cursor.clearGap();
            }
        }
        return true;
    }

    private static void noteGap(ChangeCursor.Builder cursor, long completeAt) {
        long from = Math.max(cursor.getPosition(), cursor.getErasuresFrom());
        if (completeAt > from) {
            ChangeCursor.Gap earlier = cursor.getGap();
            cursor.setGap(ChangeCursor.Gap.newBuilder()
                    .setFrom(cursor.hasGap() ? Math.min(earlier.getFrom(), from) : from)
                    .setUntil(Math.max(earlier.getUntil(), completeAt)));
        }
    }

    private boolean propose(
            StreamEntry entry, Table<Long, Long, Long> repeats, ChangeCursor.Builder cursor, Proposals out) {
        if (entry.kind() != Kind.ERASURE) {
            // Else a later put or delete proposes it, before the consumer is said to have caught up.
            long last = layers.stream().offsetOf(entry.key());
            if (last <= entry.offset() || last >= state.position()) {
                out.addKey(entry.key());
            }
            return true;
        }
        if (entry.offset() < cursor.getErasuresFrom()
                || !StreamErasures.erases(entry)
                || StoredWrites.number(entry) == 0) {
            return true;
        }
        KeyPrint.Builder print = KeyPrint.newBuilder()
                .setScreen(Longs.fromByteArray(entry.key()))
                .setDigest(StoredWrites.number(entry));
        boolean mayRepeatDropped = entry.offset() < cursor.getGap().getUntil();
        Long earlier = repeats.get(entry.offset(), print.getDigest());
        if (earlier != null && (!mayRepeatDropped || earlier < cursor.getGap().getFrom())) {
            out.addRepeatedErasure(print.build());
            return true;
        }
        return out.addErasure(print.build(), mayRepeatDropped ? cursor.getGap().getFrom() : entry.offset());
    }

    /** False if the layer's keys can't be had. */
    private boolean stepInLayer(ChangeCursor.Builder cursor, long name, Proposals out) {
        Layers.Beneath layer =
                name == RowChanges.CHECKPOINT || name == RowChanges.BASE ? layers.beneath() : replica.patch(name);
        if (layer == null) {
            // Only a patch that is served is sure to come. One that was rolled back may never fit.
            if (States.version(dataset, version.number())
                    .filter(served -> RowChanges.serves(dataset, served, name))
                    .isEmpty()) {
                return false;
            }
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica doesn't hold a patch whose keys have changed");
        }
        Base base = base(name, layer);
        boolean ended = base == null
                || out.walk(base, cursor.getLayerBuilder(), (key, _) -> {
                    if (!layer.isInternal(key, 0, key.length)) {
                        out.addKey(key);
                    }
                });
        if (ended) {
            cursor.clearLayer().setLayersDone(cursor.getLayersDone() + 1);
        }
        return true;
    }

    private static @Nullable Base base(long name, Layers.Beneath layer) {
        if (name != RowChanges.CHECKPOINT) {
            return layer.base();
        }
        return layer.checkpoint() == null ? null : layer.checkpoint().rows();
    }
}
