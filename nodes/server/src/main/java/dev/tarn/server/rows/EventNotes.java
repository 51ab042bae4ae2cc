package dev.tarn.server.rows;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.tarn.store.base.Checkpoint;
import java.util.Arrays;
import java.util.Optional;

/**
 * A patched key has the events before its patch's time. A base that takes the place of several layers therefore notes the time of each key
 * for which its own doesn't hold, under a key that no read finds. Such bases are merged patches, and restored backups of patched versions.
 */
public final class EventNotes {
    private EventNotes() {}

    public static byte[] key(long pushId, byte[] owner) {
        return Checkpoint.partKey(~pushId, owner, 0);
    }

    public static boolean isKey(long pushId, byte[] key) {
        return Checkpoint.isPartKey(~pushId, key);
    }

    /** A restored note names its owner, which has no row if its patch deleted it. A merged patch's note is only the time. */
    public static byte[] value(long eventsFromMs, byte[] owner) {
        return Bytes.concat(Longs.toByteArray(eventsFromMs), owner);
    }

    public static long eventsFromMs(byte[] value) {
        return Longs.fromByteArray(value);
    }

    /** Empty if the note doesn't name it. */
    public static Optional<byte[]> owner(byte[] value) {
        return value.length > Long.BYTES
                ? Optional.of(Arrays.copyOfRange(value, Long.BYTES, value.length))
                : Optional.empty();
    }

    static boolean mayBeIn(Layers.Beneath layer) {
        return layer.patch() || layer.notedBeforeMs() != Long.MIN_VALUE;
    }
}
