package dev.tarn.client;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys of a dataset whose single reads should share answers. A key is hot from when a read of it is slow,
 * for as long as its reads overlap. Its replicas then get about one read of it from each client for each round trip,
 * however many are made. Thread-safe: a lost race only sends a read that could have been shared.
 */
final class HotKeys {
    private static final int SLOTS = 64;

    private final AtomicReferenceArray<@Nullable SharedRead> latest = new AtomicReferenceArray<>(SLOTS);

    /** The latest shared read of the key, or null if the key isn't hot. */
    @Nullable
    SharedRead find(byte[] key, long nowMs) {
        SharedRead known = latest.get(slotOf(key));
        return known != null && known.isHot(nowMs) && Arrays.equals(known.key, key) ? known : null;
    }

    boolean hasRoomFor(byte[] key, long nowMs) {
        SharedRead known = latest.get(slotOf(key));
        return known == null || !known.isHot(nowMs);
    }

    void put(SharedRead read) {
        latest.set(slotOf(read.key), read);
    }

    private static int slotOf(byte[] key) {
        return Math.floorMod(Arrays.hashCode(key), SLOTS);
    }
}
