package dev.tarn.server.delta;

import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import dev.tarn.protocol.batch.PackedValues;
import dev.tarn.protocol.control.States;
import dev.tarn.store.Base;
import dev.tarn.store.Checkpoint;
import dev.tarn.store.Source;
import dev.tarn.store.StreamState;
import dev.tarn.store.StreamStore;
import org.jspecify.annotations.Nullable;

/**
 * The stores that one version of a replica reads from. The later of a key's delta and its last put or delete counts,
 * else what the checkpoint has, else its pushed row.
 *
 * @param deltas null if the stream has only plain puts and deletes
 */
public record Layers(StreamStore stream, @Nullable StreamStore deltas, Beneath beneath) {
    /**
     * What a version has below its cut.
     *
     * @param base null for a version without a push
     * @param eventsFromMs an add or an append of an earlier event is in the base already
     * @param copiedBelow the base may have copies of the writes below this offset, as a checkpoint of format 1 has
     * @param pushId the base's, or 0
     * @param deletesFrom where the base's {@link CarriedDeletes} begin in its batch log, or -1 if it has none
     */
    public record Beneath(
            @Nullable Base base,
            @Nullable Checkpoint checkpoint,
            long cut,
            long eventsFromMs,
            long copiedBelow,
            long pushId,
            long deletesFrom) {
        public Beneath(@Nullable Base base, @Nullable Checkpoint checkpoint, long cut, long eventsFromMs) {
            this(base, checkpoint, cut, eventsFromMs, 0, 0, -1);
        }

        /** For a push that lies over no other. */
        public static Beneath of(Push push, int partition, Base base, long cut) {
            long eventsFromMs = push.hasEventsFromMs() ? push.getEventsFromMs() : Long.MIN_VALUE;
            long copiedBelow = push.hasCheckpointOf() ? States.minPosition(push).get(partition) : 0;
            PartitionManifest manifest = push.getManifest().getPartitions(partition);
            long deletesFrom = manifest.getDeletes() > 0 ? manifest.getDeletesFrom() : -1;
            return new Beneath(base, null, cut, eventsFromMs, copiedBelow, push.getId(), deletesFrom);
        }

        /** The same push, under another checkpoint or cut. */
        public Beneath under(@Nullable Checkpoint over, long laterCut, long laterEventsFromMs) {
            return new Beneath(base, over, laterCut, laterEventsFromMs, copiedBelow, pushId, deletesFrom);
        }

        public static Beneath of(@Nullable Base base, long cut) {
            return new Beneath(base, null, cut, Long.MIN_VALUE);
        }

        /** Of the base's rows and the checkpoint's alike. The first call for a base reads its first block. */
        public Coding coding() {
            return base == null ? Coding.PLAIN : base.coding();
        }

        /** The value that is stored in this form. */
        public byte[] decode(byte[] stored) {
            return Coding.mayBeCompressed(stored) ? coding().decode(stored) : PackedValues.unpack(stored);
        }
    }

    public long cut() {
        return beneath.cut();
    }

    /** Make it after noting the stream's position. */
    public Source source() {
        return new Source(stream, deltas, beneath.checkpoint(), beneath.base(), cut());
    }

    /**
     * Layers that stay as these are now, until they are closed. Nothing may be applied during this call. Throws
     * UNAVAILABLE unless the stream has the version whole, which any chunk or trim can end.
     */
    Layers snapshot() {
        StreamState state = stream.state();
        if (!state.complete() || state.trim() > cut()) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "The replica no longer holds the version whole");
        }
        StreamStore frozen = stream.snapshot();
        try {
            return new Layers(frozen, deltas == null ? null : deltas.snapshot(), beneath);
        } catch (RuntimeException e) {
            frozen.close();
            throw e;
        }
    }

    /** For a snapshot. */
    void close() {
        if (deltas != null) {
            deltas.close();
        }
        stream.close();
    }

    /** The offset of the key's delta, or -1. */
    public long deltaOffset(byte[] key) {
        return deltas == null ? -1 : deltas.offsetOf(key);
    }
}
