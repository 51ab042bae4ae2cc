package dev.tarn.client.cache;

import dev.tarn.client.read.Answers;
import dev.tarn.client.read.Batch;
import dev.tarn.protocol.get.View;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that are in so many of a client's batch-gets that each alone brings its servers more than their share of the
 * load, and reuses their answers for a second. No server could spread that load, since only a key's replicas have it. The
 * rules of a {@link ReadCache} hold for those answers.
 *
 * <p>Threads share it without locks. An entry's own fields say whose it is, so a lost race only costs a call.
 */
public final class PopularKeys {
    /** With fewer, a key can't bring its servers much over twice the mean. */
    private static final int FEWEST_SLICES = 8;

    private static final int SLOTS = 2048;
    private static final int POPULAR = 6;
    private static final int HOTTEST = 16;
    private static final long REUSE_MS = 1000;
    private static final long LONGEST_LAG_MS = 3000;
    private static final int MOST_HELD = 16;

    private record Held(CacheEntry entry, long untilMs) {}

    private final long[] hashes = new long[SLOTS];
    /** The count of keys read, when each was last among them. */
    private final int[] lastSeen = new int[SLOTS];

    private final byte[] heat = new byte[SLOTS];
    private int keysRead;
    private volatile List<Held> held = List.of();

    /** Counts a read's keys. Null, as usual, if none is popular. */
    public @Nullable Use count(Batch batch, @Nullable View view, int slices) {
        int keys = batch.keys.length;
        // A read with as many keys as slices reaches most servers anyway, and one of a single prefix has no call to
        // spare.
        if (slices < FEWEST_SLICES
                || keys < 2
                || keys >= slices
                || batch.prefix != 0
                || batch.dataset.getSpec().getTtlMs() > 0) {
            return null;
        }
        int now = keysRead += keys;
        BitSet popular = null;
        for (int key = 0; key < keys; key++) {
            if (warm(batch.hashes[key], now, slices) >= POPULAR) {
                popular = popular == null ? new BitSet(keys) : popular;
                popular.set(key);
            }
        }
        // If most are, the caller repeats a read, and wants to see what has changed.
        return popular == null || popular.cardinality() > Math.min(MOST_HELD, keys / 2)
                ? null
                : new Use(batch, view, popular);
    }

    private int warm(long hash, int now, int slices) {
        int slot = (int) hash & (SLOTS - 1);
        if (hashes[slot] != hash && heat[slot] > 0) {
            heat[slot]--;
            return 0;
        }
        // A slice's share is one key in so many.
        boolean soon = hashes[slot] == hash && now - lastSeen[slot] <= 2 * slices;
        heat[slot] = (byte) (soon ? Math.min(HOTTEST, heat[slot] + 1) : Math.max(0, heat[slot] - 2));
        hashes[slot] = hash;
        lastSeen[slot] = now;
        return heat[slot];
    }

    /** One batch-get's popular keys. */
    public final class Use {
        private final Batch batch;
        private final @Nullable View view;
        private final BitSet popular;

        private Use(Batch batch, @Nullable View view, BitSet popular) {
            this.batch = batch;
            this.view = view;
            this.popular = popular;
        }

        /** Whether the key needs no server. */
        public boolean fill(Answers answers, int key, long nowMs) {
            return popular.get(key)
                    && held.stream()
                            .anyMatch(one -> nowMs < one.untilMs
                                    && isOf(one, key)
                                    && one.entry.answerAlone(answers, batch, key, nowMs - LONGEST_LAG_MS));
        }

        public void onAnswered(Answers answers, int key, long askedMs, long freshAsOfMs) {
            if (popular.get(key)) {
                CacheEntry entry = new CacheEntry(batch.dataset.getId(), view, batch.keys[key], answers, key);
                Held newest = new Held(entry.confirmed(batch, key, freshAsOfMs), askedMs + REUSE_MS);
                held = Stream.concat(
                                Stream.of(newest),
                                held.stream().filter(one -> askedMs < one.untilMs && !isOf(one, key)))
                        .limit(MOST_HELD)
                        .toList();
            }
        }

        private boolean isOf(Held one, int key) {
            return one.entry.isOf(batch.dataset.getId(), view, batch.keys[key]);
        }
    }
}
