package dev.tarn.server.layer;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.tarn.proto.ComposedValue;
import dev.tarn.proto.Delta;
import dev.tarn.protocol.batch.PushedDeletes;
import dev.tarn.server.rows.Layers;
import dev.tarn.server.rows.RowReader;
import dev.tarn.store.base.Checkpoint;
import dev.tarn.store.stream.StoredWrites;
import dev.tarn.store.stream.StreamEntry;
import dev.tarn.store.stream.StreamEntry.Kind;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A version's ordered deletes, as entries for the next push's base, so that a late write stays out once the cut has
 * passed its key's delete. Each lies under a key of its own, since nobody knows yet whether the push has the real one, and
 * looks like an unfinished row, which every release passes over.
 *
 * <p>A delete from after the cut may be among them. It only keeps out writes that it replaces anyway, so the push is
 * served by no replica that is short of the snapshot.
 */
public final class CarriedDeletes {
    private static final int STEP_BYTES = 4 << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final long pushId;
    private final RowReader reader;
    private final Supplier<@Nullable StreamEntry> entries;

    public CarriedDeletes(long pushId, RowReader reader, Supplier<@Nullable StreamEntry> entries) {
        this.pushId = pushId;
        this.reader = reader;
        this.entries = entries;
    }

    /** Gives the keys and values for a bounded number of the snapshot's keys. False once it has given all. */
    public boolean step(BiConsumer<byte[], byte[]> output) {
        for (long bytes = 0; bytes < STEP_BYTES; ) {
            StreamEntry entry = entries.get();
            if (entry == null) {
                return false;
            }
            bytes += (long) entry.key().length + entry.value().length + ENTRY_OVERHEAD_BYTES;
            Delta delta = entry.kind() == Kind.DELTA ? reader.delta(entry) : Delta.getDefaultInstance();
            if (delta.hasDeletedOrder()) {
                output.accept(keyFor(pushId, entry.key()), PushedDeletes.value(entry.key(), delta.getDeletedOrder()));
            }
        }
        return true;
    }

    public static byte[] keyFor(long pushId, byte[] key) {
        return Checkpoint.partKey(pushId, key, 0);
    }

    public static boolean isKey(Layers.Beneath beneath, byte[] key) {
        return beneath.deletesFrom() >= 0 && Checkpoint.isPartKey(beneath.pushId(), key);
    }

    public static byte[] deletedKey(byte[] stored) {
        return parse(stored).getDeletedKey().toByteArray();
    }

    private static ComposedValue parse(byte[] stored) {
        return StoredWrites.parse(ComposedValue.parser(), unsafeWrap(stored).substring(1));
    }

    /** As a checkpoint would have the delete, or null if it keeps no write out. */
    public static @Nullable StreamEntry entry(byte[] stored) {
        ComposedValue delete = parse(stored);
        if (delete.getDeletedOrder() == PushedDeletes.NO_ORDER) {
            return null;
        }
        Delta delta = Delta.newBuilder()
                .setOffset(-1)
                .setHidesBase(true)
                .setOrder(delete.getDeletedOrder())
                .build();
        return new StreamEntry(delete.getDeletedKey().toByteArray(), -1, Kind.DELTA, delta.toByteArray());
    }
}
