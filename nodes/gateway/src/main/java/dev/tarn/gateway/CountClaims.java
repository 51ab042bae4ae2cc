package dev.tarn.gateway;

import dev.tarn.protocol.KeyHash;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Keeps two of a gateway's connections from both counting one change, such as a key's deletion. A command whose count isn't zero
 * claims its keys after its read. If another has claimed one since that read began, it reads again. Thread-safe.
 */
final class CountClaims {
    private static final int KEYS_KEPT = 50_000;

    /** The number of each key's latest claim, oldest first. */
    private final SequencedMap<Long, Long> claims = new LinkedHashMap<>();

    private volatile long latest;

    /** Take it before the read. */
    long latest() {
        return latest;
    }

    /** Returns false, and claims nothing, if one of the keys has a later claim than the given one. */
    synchronized boolean tryClaim(List<RedisKey> keys, long before) {
        if (keys.stream().anyMatch(key -> claims.getOrDefault(hash(key), 0L) > before)) {
            return false;
        }
        claim(keys);
        return true;
    }

    /** Call it again once the writes are sent, since a read that began in between lacks them. */
    synchronized void claim(List<RedisKey> keys) {
        long number = latest + 1;
        latest = number;
        keys.forEach(key -> claims.putLast(hash(key), number));
        while (claims.size() > KEYS_KEPT) {
            claims.pollFirstEntry();
        }
    }

    private static long hash(RedisKey key) {
        return KeyHash.of(key.key()) + key.dataset().hashCode();
    }
}
