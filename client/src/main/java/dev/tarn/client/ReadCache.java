package dev.tarn.client;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.HeldValue;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.runtime.Freshness;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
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

    /** The objects around a key's and a value's bytes, Caffeine's included. */
    private static final int ENTRY_OVERHEAD_BYTES = 240;

    /** The size of a client's own cache; 0 is none. */
    private static final String BYTES_PROPERTY = "tarn.client.cacheBytes";

    private static final long DEFAULT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

    /** @param hash the bytes' {@code KeyHash} */
    @SuppressWarnings("ArrayRecordComponent")
    record Key(long datasetId, @Nullable View view, long hash, byte[] bytes) {
        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Key key
                    && datasetId == key.datasetId
                    && Arrays.equals(bytes, key.bytes)
                    && Objects.equals(view, key.view);
        }

        @Override
        public int hashCode() {
            return Long.hashCode(hash ^ datasetId);
        }
    }

    /**
     * One key of some {@link Answers}.
     *
     * @param reached the replica that answered had come at least this far in its stream
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Entry(long version, byte @Nullable [] value, long position, long reached, long freshAsOfMs)
            implements HeldValue {
        @Override
        public byte[] copy() {
            return requireNonNull(value).clone();
        }

        int valueBytes() {
            return value == null ? 0 : value.length;
        }
    }

    /** Times are on its clock, and what it may read is up to its user. */
    final Reader owner;

    final long maxLagMs;
    final Cache<Key, Entry> entries;
    private final Doorkeeper doorkeeper = new Doorkeeper();
    private final LongAdder hits = new LongAdder();
    private final LongAdder misses = new LongAdder();

    /** The cache that servers confirm, or null if it is switched off. */
    static @Nullable ReadCache confirmed(Reader owner) {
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
        entries = Caffeine.newBuilder()
                .maximumWeight(maxBytes)
                .weigher((Key key, Entry entry) -> ENTRY_OVERHEAD_BYTES + key.bytes().length + entry.valueBytes())
                .executor(Runnable::run)
                .build();
    }

    /** The keys that it has answered. */
    public long hits() {
        return hits.sum();
    }

    /** The keys that it has left to servers. */
    public long misses() {
        return misses.sum();
    }

    /** The key's last whole value, of any version. */
    @Nullable
    Entry find(long datasetId, long hash, byte[] key) {
        Entry entry = entries.getIfPresent(new Key(datasetId, null, hash, key));
        return entry == null || entry.value() == null ? null : entry;
    }

    /** Takes a copy of a value that a server has sent, if its key is known to repeat. */
    void offer(long datasetId, long hash, byte[] key, boolean wasHeld, long version, byte[] value, long position) {
        if (wasHeld || doorkeeper.hasSeen(hash)) {
            entries.put(
                    new Key(datasetId, null, hash, key.clone()),
                    new Entry(version, value.clone(), position, position, Freshness.NEVER));
        }
    }

    void count(int hitKeys, int missedKeys) {
        hits.add(hitKeys);
        misses.add(missedKeys);
    }
}
