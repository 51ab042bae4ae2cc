package dev.tarn.client;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Recent answers of one client, for the reads that name it in their {@link ReadOptions}. It acts as one more replica,
 * under the rules for all: it answers only for the version that is read, never goes back on a session, and its age
 * counts as lag. Any thread may use it.
 */
public final class ReadCache {
    /** Leaves half of the 10 s within which a saved write must be readable. */
    private static final Duration LONGEST_LAG = Duration.ofSeconds(5);

    /** The objects around a key's and a value's bytes, Caffeine's included. */
    private static final int ENTRY_OVERHEAD_BYTES = 240;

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
    record Entry(long version, byte @Nullable [] value, long position, long reached, long freshAsOfMs) {
        int valueBytes() {
            return value == null ? 0 : value.length;
        }
    }

    /** Times are on its clock, and what it may read is up to its user. */
    final Reader owner;

    final long maxLagMs;
    final Cache<Key, Entry> entries;
    private final LongAdder hits = new LongAdder();
    private final LongAdder misses = new LongAdder();

    ReadCache(Reader owner, long maxBytes, Duration maxLag) {
        if (maxBytes < 1) {
            throw new TarnException(ErrorCode.INVALID, "A cache's size in bytes must be positive, not " + maxBytes);
        }
        if (maxLag.compareTo(Duration.ofMillis(1)) < 0 || maxLag.compareTo(LONGEST_LAG) > 0) {
            throw new TarnException(ErrorCode.INVALID, "A cache's lag must be from 1 ms to 5 s, not " + maxLag);
        }
        this.owner = owner;
        maxLagMs = maxLag.toMillis();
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

    void count(int hitKeys, int missedKeys) {
        hits.add(hitKeys);
        misses.add(missedKeys);
    }
}
