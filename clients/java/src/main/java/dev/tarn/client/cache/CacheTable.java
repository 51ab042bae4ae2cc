package dev.tarn.client.cache;

import dev.tarn.protocol.get.View;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cache's entries, bounded in bytes: a hash table of small buckets, with CLOCK eviction. It finds a batch of keys stage
 * by stage, so that their cache misses overlap. A general cache takes them one by one, which costs more than a server
 * saves. Finding takes no lock: an entry's own fields say whose it is, and a lost race is only a miss.
 */
public final class CacheTable {
    private static final int BUCKET = 8;
    private static final int MAX_SLOTS = 1 << 26;
    /** A tag's low bits: how many more passes of the hand its entry survives. So the hand touches no entry. */
    private static final int CREDIT = 3;

    private static final int IN_USE = CREDIT + 1;

    /** A slot's tag is 0 while it is free. Only the tags, which are hints, are ever written without the lock. */
    private record Slots(int[] tags, @Nullable CacheEntry[] entries, int[] bytes) {
        Slots(int size) {
            this(new int[size], new CacheEntry[size], new int[size]);
        }

        int bucketOf(int tag) {
            return tag & -BUCKET & (tags.length - 1);
        }
    }

    private final long maxBytes;
    private volatile Slots slots = new Slots(64 * BUCKET);
    private long bytes;
    private int count;
    private int hand;

    public CacheTable(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Each key's entry, or null. */
    @Nullable
    CacheEntry[] find(long datasetId, @Nullable View view, byte[][] keys, long[] hashes) {
        Slots table = slots;
        int[] tags = table.tags;
        long scope = scopeOf(datasetId, view);
        @Nullable CacheEntry[] found = new CacheEntry[keys.length];
        int[] matches = new int[keys.length];
        for (int key = 0; key < keys.length; key++) {
            int tag = tagOf(scope, hashes[key]);
            int first = table.bucketOf(tag);
            // Without a branch, which would often be guessed wrong and so hold up the next key's load.
            int bits = 0;
            for (int i = 0; i < BUCKET; i++) {
                bits |= ((((tags[first + i] ^ tag) >>> 2) - 1) >>> 31) << i;
            }
            matches[key] = bits == 0 ? -1 : first + Integer.numberOfTrailingZeros(bits);
        }
        for (int key = 0; key < keys.length; key++) {
            int slot = matches[key];
            if (slot >= 0) {
                found[key] = table.entries[slot];
                int tag = tags[slot];
                if ((tag & CREDIT) != CREDIT) {
                    tags[slot] = tag + 1;
                }
            }
        }
        // These two loops only have the entries, and then their keys, fetched from memory all at once.
        for (int key = 0; key < keys.length; key++) {
            CacheEntry entry = found[key];
            matches[key] = entry == null ? 0 : entry.keyLength;
        }
        for (int key = 0; key < keys.length; key++) {
            CacheEntry entry = found[key];
            matches[key] = entry == null ? 0 : entry.keyAndValue.length;
        }
        for (int key = 0; key < keys.length; key++) {
            CacheEntry entry = found[key];
            if (entry != null && (matches[key] < keys[key].length || !entry.isOf(datasetId, view, keys[key]))) {
                found[key] = null;
            }
        }
        return found;
    }

    public synchronized void clear() {
        slots = new Slots(slots.tags.length);
        bytes = 0;
        count = 0;
    }

    synchronized long bytes() {
        return bytes;
    }

    /** One that is larger than the cache is left out. */
    synchronized void put(CacheEntry entry, long hash) {
        if (entry.bytes() > maxBytes) {
            return;
        }
        if (count >= slots.tags.length / 2 && slots.tags.length < MAX_SLOTS) {
            grow();
        }
        insert(slots, tagOf(scopeOf(entry.datasetId, entry.view), hash), entry, entry.bytes());
        while (bytes > maxBytes) {
            advanceHand();
        }
    }

    /** It takes the slot with its tag, else a free one, else that of its bucket's least used entry. */
    private void insert(Slots table, int tag, CacheEntry entry, int entryBytes) {
        int first = table.bucketOf(tag);
        int chosen = first;
        for (int slot = first; slot < first + BUCKET; slot++) {
            if ((table.tags[slot] | CREDIT) == (tag | CREDIT)) {
                chosen = slot;
                tag = table.tags[slot];
                break;
            }
            if ((table.tags[slot] & (IN_USE | CREDIT)) < (table.tags[chosen] & (IN_USE | CREDIT))) {
                chosen = slot;
            }
        }
        remove(table, chosen);
        table.entries[chosen] = entry;
        table.bytes[chosen] = entryBytes;
        table.tags[chosen] = tag;
        bytes += entryBytes;
        count++;
    }

    private void advanceHand() {
        Slots table = slots;
        hand = (hand + 1) & (table.tags.length - 1);
        int tag = table.tags[hand];
        if ((tag & CREDIT) == 0) {
            remove(table, hand);
        } else {
            table.tags[hand] = tag - 1;
        }
    }

    private void remove(Slots table, int slot) {
        if (table.bytes[slot] != 0) {
            bytes -= table.bytes[slot];
            count--;
            table.bytes[slot] = 0;
            table.entries[slot] = null;
        }
        table.tags[slot] = 0;
    }

    private void grow() {
        Slots smaller = slots;
        Slots larger = new Slots(2 * smaller.tags.length);
        bytes = 0;
        count = 0;
        for (int slot = 0; slot < smaller.tags.length; slot++) {
            CacheEntry entry = smaller.entries[slot];
            if (entry != null) {
                insert(larger, smaller.tags[slot], entry, smaller.bytes[slot]);
            }
        }
        slots = larger;
    }

    private static long scopeOf(long datasetId, @Nullable View view) {
        return datasetId + Objects.hashCode(view);
    }

    private static int tagOf(long scope, long hash) {
        return ((int) (((hash ^ scope) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & ~CREDIT) | IN_USE;
    }
}
