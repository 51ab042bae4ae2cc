package dev.tarn.client;

import dev.tarn.client.cache.CacheTable;
import dev.tarn.client.cache.Doorkeeper;
import dev.tarn.client.read.Reader;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Recent answers of one client. Servers confirm those that are still right, in place of sending them, so every client has
 * one. One from {@link TarnClient#newCache} also answers by itself for a while, as one more replica under the rules for
 * all: only for the version that is read, never going back on a session, and with its age counted as lag. Any thread may
 * use it.
 */
public final class ReadCache {
    /** Leaves half of the 10 s within which a saved write must be readable. */
    private static final Duration LONGEST_LAG = Duration.ofSeconds(5);

    /** The size of a client's own cache; 0 is none. */
    private static final String BYTES_PROPERTY = "tarn.client.cacheBytes";

    private static final long DEFAULT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** Times are on its clock, and what it may read is up to its user. */
    @Internal
    public final Reader owner;

    @Internal
    public final long maxLagMs;

    @Internal
    public final CacheTable entries;

    @Internal
    public final Doorkeeper doorkeeper = new Doorkeeper();

    private final LongAdder hits = new LongAdder();
    private final LongAdder misses = new LongAdder();

    /** The cache that servers confirm, or null if it is switched off. */
    @Internal
    public static @Nullable ReadCache confirmed(Reader owner) {
        long maxBytes = Long.getLong(BYTES_PROPERTY, DEFAULT_BYTES);
        return maxBytes <= 0 ? null : new ReadCache(owner, maxBytes, 0);
    }

    static ReadCache answering(Reader owner, long maxBytes, Duration maxLag) {
        if (maxBytes < 1) {
            throw new TarnException(ErrorCode.INVALID, "A cache's size in bytes must be positive, not " + maxBytes);
        }
        if (maxLag.compareTo(Duration.ofMillis(1)) < 0 || maxLag.compareTo(LONGEST_LAG) > 0) {
            throw new TarnException(ErrorCode.INVALID, "A cache's lag must be from 1 ms to 5 s, not " + maxLag);
        }
        return new ReadCache(owner, maxBytes, maxLag.toMillis());
    }

    private ReadCache(Reader owner, long maxBytes, long maxLagMs) {
        this.owner = owner;
        this.maxLagMs = maxLagMs;
        entries = new CacheTable(maxBytes);
    }

    /** The keys that it has answered. */
    public long hits() {
        return hits.sum();
    }

    /** The keys that it has left to servers. */
    public long misses() {
        return misses.sum();
    }

    @Internal
    public boolean answersAlone() {
        return maxLagMs > 0;
    }

    @Internal
    public void count(int hitKeys, int missedKeys) {
        hits.add(hitKeys);
        misses.add(missedKeys);
    }
}
