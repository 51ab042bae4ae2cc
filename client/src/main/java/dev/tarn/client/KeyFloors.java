package dev.tarn.client;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which keys a session's positions come from, as far as it knows. A server has one position for a whole partition, but a
 * cache's entries are each as old as their fetch: by partition alone, one streamed value would rule out nearly all.
 */
final class KeyFloors {
    private static final int MAX_KEYS = 4096;

    /** By partition, for what may concern any key. */
    private final Map<Integer, Long> ofAnyKey = new HashMap<>();

    /** By the key's hash. Keys that share one share their partition too, so a collision only raises a floor. */
    private final Map<Long, Long> ofKey = new HashMap<>();

    /** Starts from all that the session has seen so far. */
    KeyFloors(long[] positions) {
        for (int partition = 0; partition < positions.length; partition++) {
            raise(partition, positions[partition]);
        }
    }

    /** An answer that reflects this position takes the key back on nothing that the session has seen or written. */
    long of(int partition, long keyHash) {
        return Math.max(ofAnyKey.getOrDefault(partition, 0L), ofKey.getOrDefault(keyHash, 0L));
    }

    void raise(int partition, long position) {
        if (position > 0) {
            ofAnyKey.merge(partition, position, Math::max);
        }
    }

    void observe(int[] partitions, long[] positions, long @Nullable [] keyHashes) {
        for (int i = 0; i < partitions.length; i++) {
            if (keyHashes == null) {
                raise(partitions[i], positions[i]);
            } else if (positions[i] > 0) {
                ofKey.merge(keyHashes[i], positions[i], Math::max);
            }
        }
    }

    /** It must then be replaced by a new one, which forgets the keys. */
    boolean isFull() {
        return ofKey.size() > MAX_KEYS;
    }
}
