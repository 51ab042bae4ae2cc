package dev.tarn.server.rows;

import com.google.common.collect.ImmutableRangeSet;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.Discards;
import dev.tarn.protocol.control.Origins;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.server.layer.CarriedDeletes;
import dev.tarn.store.base.Base;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.ids.DiscardedIds;
import dev.tarn.store.lookup.LookupSource;
import dev.tarn.store.stream.StreamState;
import dev.tarn.store.stream.StreamStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stores that one version of a replica reads from. The later of a key's delta and its last put or delete counts,
 * else what the checkpoint has, else its pushed row.
 *
 * @param deltas null if the stream has only plain puts and deletes
 * @param patches newest first. The first that names a key stands in for all the rest of this record, with its own cut and deltas
 */
public record Layers(StreamStore stream, @Nullable StreamStore deltas, Beneath beneath, List<Layers> patches) {
    public Layers(StreamStore stream, @Nullable StreamStore deltas, Beneath beneath) {
        this(stream, deltas, beneath, List.of());
    }

    /**
     * What a version has below its cut.
     *
     * @param base null for a version without a push
     * @param eventsFromMs an add or an append of an earlier event is in the base already
     * @param copiedBelow the base may have copies of the writes below this offset, as a checkpoint of format 1 has
     * @param pushId the base's, or 0
     * @param deletesFrom where the base's {@link CarriedDeletes} begin in its batch log, or -1 if it has none
     * @param patch whether the base is a patch, whose deletes are among its rows
     * @param label writes with another label don't count
     * @param discarded see {@link Discards#forgotten}
     * @param notedBeforeMs none of the base's {@link EventNotes} has a later time; the lowest time if it has none, or is a patch
     * @param origins see {@link Origins}
     */
    public record Beneath(
            @Nullable Base base,
            @Nullable Checkpoint checkpoint,
            long cut,
            long eventsFromMs,
            long copiedBelow,
            long pushId,
            long deletesFrom,
            boolean patch,
            String label,
            ImmutableRangeSet<Long> discarded,
            long notedBeforeMs,
            ImmutableRangeSet<Long> origins) {
        public Beneath(
                @Nullable Base base,
                @Nullable Checkpoint checkpoint,
                long cut,
                long eventsFromMs,
                long copiedBelow,
                long pushId,
                long deletesFrom) {
            this(
                    base,
                    checkpoint,
                    cut,
                    eventsFromMs,
                    copiedBelow,
                    pushId,
                    deletesFrom,
                    false,
                    "",
                    ImmutableRangeSet.of(),
                    Long.MIN_VALUE,
                    ImmutableRangeSet.of());
        }

        public Beneath(@Nullable Base base, @Nullable Checkpoint checkpoint, long cut, long eventsFromMs) {
            this(base, checkpoint, cut, eventsFromMs, 0, 0, -1);
        }

        /** For a push that lies over no other. */
        public static Beneath of(Push push, int partition, Base base, long cut) {
            long eventsFromMs = push.hasEventsFromMs() ? push.getEventsFromMs() : Long.MIN_VALUE;
            long copiedBelow = push.hasCheckpointOf() ? Partitions.at(States.minPosition(push), partition) : 0;
            PartitionManifest manifest = Partitions.at(push.getManifest().getPartitionsList(), partition);
            long deletesFrom = manifest.getDeletes() > 0 ? manifest.getDeletesFrom() : -1;
            return new Beneath(
                    base,
                    null,
                    cut,
                    eventsFromMs,
                    copiedBelow,
                    push.getId(),
                    deletesFrom,
                    push.getPatch(),
                    push.getLabel(),
                    Discards.forgotten(push, partition),
                    push.hasEventsNotedBeforeMs() ? push.getEventsNotedBeforeMs() : Long.MIN_VALUE,
                    Origins.of(push, partition));
        }

        /** The same push, under another checkpoint or cut. */
        public Beneath under(@Nullable Checkpoint over, long laterCut, long laterEventsFromMs) {
            return under(over, laterCut, laterEventsFromMs, origins);
        }

        public Beneath under(
                @Nullable Checkpoint over,
                long laterCut,
                long laterEventsFromMs,
                ImmutableRangeSet<Long> laterOrigins) {
            return new Beneath(
                    base,
                    over,
                    laterCut,
                    laterEventsFromMs,
                    copiedBelow,
                    pushId,
                    deletesFrom,
                    patch,
                    label,
                    discarded,
                    notedBeforeMs,
                    laterOrigins);
        }

        /** Whether the other differs at most in which files hold the push's or the checkpoint's rows, as after a rewrite. */
        public boolean hasSameRowsAs(Beneath other) {
            boolean sameCheckpoint =
                    checkpoint != null && other.checkpoint != null && checkpoint.mark() == other.checkpoint.mark();
            return equals(new Beneath(
                    base,
                    sameCheckpoint ? checkpoint : other.checkpoint,
                    other.cut,
                    other.eventsFromMs,
                    other.copiedBelow,
                    other.pushId,
                    deletesFrom,
                    other.patch,
                    other.label,
                    other.discarded,
                    other.notedBeforeMs,
                    other.origins));
        }

        public static Beneath of(@Nullable Base base, long cut) {
            return new Beneath(base, null, cut, Long.MIN_VALUE);
        }

        /** Whether one of its bases holds that key for a part, a note or a carried delete, and not for a row. */
        public boolean isInternal(byte[] bytes, int start, int length) {
            return Checkpoint.isPartKey(pushId, bytes, start, length)
                    || Checkpoint.isPartKey(~pushId, bytes, start, length)
                    || (checkpoint != null && Checkpoint.isPartKey(checkpoint.mark(), bytes, start, length));
        }

        /** Of the base's rows and the checkpoint's alike. The first call for a base reads its first block. */
        public Coding coding() {
            return base == null ? Coding.PLAIN : base.coding();
        }

        /** The same as {@link #decode(byte[])}, once there is room for the value. */
        public byte[] decode(byte[] stored, RowRoom room) {
            room.beforeCopying(
                    Coding.mayBeCompressed(stored)
                            ? coding().decodedBytes(stored)
                            : PackedValues.unpackedBytes(stored));
            return decode(stored);
        }

        /** The value that is stored in this form. */
        public byte[] decode(byte[] stored) {
            return Coding.mayBeCompressed(stored) ? coding().decode(stored) : PackedValues.unpack(stored);
        }
    }

    public long cut() {
        return beneath.cut();
    }

    /** The stream is needed from here on. */
    public long lowestCut() {
        long lowest = cut();
        for (Layers patch : patches) {
            lowest = Math.min(lowest, patch.cut());
        }
        return lowest;
    }

    public Layers under(List<Layers> newestFirst) {
        return new Layers(stream, deltas, beneath, newestFirst);
    }

    /** Every base that it reads. */
    public Stream<Base> bases() {
        Stream<Base> own = Stream.concat(
                Stream.ofNullable(beneath.base()),
                Stream.ofNullable(beneath.checkpoint()).map(Checkpoint::rows));
        return Stream.concat(own, patches.stream().flatMap(Layers::bases));
    }

    /** For the keys that no patch names. Make it after noting the stream's position. */
    public LookupSource source() {
        return new LookupSource(stream, deltas, beneath.checkpoint(), beneath.base(), cut());
    }

    /**
     * Layers that stay as these are now, until they are closed. Nothing may be applied during this call. Throws
     * UNAVAILABLE unless the stream has the version whole, which any chunk or trim can end.
     */
    public Layers snapshot() {
        StreamState state = stream.state();
        if (!state.complete() || state.trim() > lowestCut()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica no longer holds the version whole");
        }
        StreamStore frozen = stream.snapshot();
        List<Layers> frozenPatches = new ArrayList<>();
        try {
            patches.forEach(patch -> frozenPatches.add(patch.snapshotOver(frozen)));
            return snapshotOver(frozen).under(frozenPatches);
        } catch (RuntimeException e) {
            new Layers(frozen, null, beneath, frozenPatches).close();
            throw e;
        }
    }

    private Layers snapshotOver(StreamStore frozen) {
        return new Layers(frozen, deltas == null ? null : deltas.snapshot(), beneath);
    }

    /** For a snapshot. */
    public void close() {
        patches.forEach(Layers::closeDeltas);
        closeDeltas();
        stream.close();
    }

    private void closeDeltas() {
        if (deltas != null) {
            deltas.close();
        }
    }

    public DiscardedIds discardedIds() {
        return new DiscardedIds(stream, beneath.discarded(), beneath.origins());
    }

    public boolean hasDeltas() {
        return deltas != null && deltas.keys() > 0;
    }

    /** The offset of the key's delta, or -1. */
    public long deltaOffset(byte[] key) {
        return deltas == null ? -1 : deltas.offsetOf(key);
    }
}
