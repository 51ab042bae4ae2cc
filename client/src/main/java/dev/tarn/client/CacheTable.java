package dev.tarn.client;

import dev.tarn.protocol.get.View;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cache's entries, bounded in bytes: a hash table of small buckets, with CLOCK eviction. It finds a batch of keys stage
 * by stage, so that their cache misses overlap. A general cache takes them one by one, which costs more than a server
 * saves. Finding takes no lock: an entry's own fields say whose it is, and a lost race is only a miss.
 */
final class CacheTable {
    private static final int BUCKET = 8;
    private static final int MAX_SLOTS = 1 << 26;
    private static final int MAX_CREDIT = 3;

    /** A slot's tag is never 0 while it has an entry. */
    private record Slots(int[] tags, @Nullable CacheEntry[] entries) {
        Slots(int size) {
            this(new int[size], new CacheEntry[size]);
        }

        int bucketOf(int tag) {
            return (tag >>> 1) * BUCKET & (tags.length - 1);
        }
    }

    private final long maxBytes;
    private volatile Slots slots = new Slots(8 * BUCKET);
    private long bytes;
    private int count;
    private int hand;

    CacheTable(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Each key's entry, or null. */
    @Nullable
    CacheEntry[] find(long datasetId, @Nullable View view, byte[][] keys, long[] hashes) {
        Slots table = slots;
        long scope = scopeOf(datasetId, view);
        @Nullable CacheEntry[] found = new CacheEntry[keys.length];
        for (int key = 0; key < keys.length; key++) {
            int tag = tagOf(scope, hashes[key]);
            int first = table.bucketOf(tag);
            int match = first;
            for (int slot = first + 1; slot < first + BUCKET; slot++) {
                match = table.tags[slot] == tag ? slot : match;
            }
            found[key] = table.tags[match] == tag ? table.entries[match] : null;
        }
        for (CacheEntry entry : found) {
            if (entry != null && entry.credit < MAX_CREDIT) {
                entry.credit++;
            }
        }
        for (int key = 0; key < keys.length; key++) {
            CacheEntry entry = found[key];
            if (entry != null && !entry.isOf(datasetId, view, keys[key])) {
                found[key] = null;
            }
        }
        return found;
    }

    /** One that is larger than the cache is left out. */
    synchronized void put(CacheEntry entry) {
        if (entry.bytes() > maxBytes) {
            return;
        }
        if (count >= slots.tags.length / 4 && slots.tags.length < MAX_SLOTS) {
            grow();
        }
        insert(slots, entry);
        while (bytes > maxBytes) {
            advanceHand();
        }
    }

    synchronized long bytes() {
        return bytes;
    }

    /** It takes the slot with its tag, else a free one, else that of its bucket's least used entry. */
    private void insert(Slots table, CacheEntry entry) {
        int tag = tagOf(scopeOf(entry.datasetId, entry.view), entry.hash);
        int first = table.bucketOf(tag);
        int chosen = first;
        for (int slot = first; slot < first + BUCKET && table.tags[chosen] != tag; slot++) {
            if (table.tags[slot] == tag || creditAt(table, slot) < creditAt(table, chosen)) {
                chosen = slot;
            }
        }
        if (table.tags[chosen] == tag) {
            entry.credit = creditAt(table, chosen);
        }
        remove(table, chosen);
        table.entries[chosen] = entry;
        table.tags[chosen] = tag;
        bytes += entry.bytes();
        count++;
    }

    private void advanceHand() {
        Slots table = slots;
        hand = (hand + 1) & (table.tags.length - 1);
        CacheEntry entry = table.entries[hand];
        if (entry != null && entry.credit-- <= 0) {
            remove(table, hand);
        }
    }

    private void remove(Slots table, int slot) {
        CacheEntry entry = table.entries[slot];
        if (entry != null) {
            bytes -= entry.bytes();
            count--;
            table.tags[slot] = 0;
            table.entries[slot] = null;
        }
    }

    private void grow() {
        Slots larger = new Slots(2 * slots.tags.length);
        bytes = 0;
        count = 0;
        for (CacheEntry entry : slots.entries) {
            if (entry != null) {
                insert(larger, entry);
            }
        }
        slots = larger;
    }

    private static int creditAt(Slots table, int slot) {
        CacheEntry entry = table.entries[slot];
        return entry == null ? -1 : entry.credit;
    }

    private static long scopeOf(long datasetId, @Nullable View view) {
        return datasetId + Objects.hashCode(view);
    }

    private static int tagOf(long scope, long hash) {
        return (int) (((hash ^ scope) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) | 1;
    }
}
