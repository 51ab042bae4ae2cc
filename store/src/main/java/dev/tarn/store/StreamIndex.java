package dev.tarn.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.tarn.protocol.batch.EntryLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * One generation of the hash table that finds each key's last stream entry. One thread at a time changes it, and any
 * read it without a lock. A slot is never freed; the table is replaced instead, and a reader that still holds the old
 * one sees the store as it was when it took it.
 *
 * <p>A slot is four words: the key's hash (0 if empty), a second hash beside the entry's size, the entry's offset, and
 * its location. Writers tell keys apart by the 101 bits of both hashes, so an overwrite never reads the disk. Readers
 * compare the key itself. The location is written last and alone decides what is read: a reader may see a newer size
 * or offset with it, never an older.
 */
final class StreamIndex {
    static final int NONE = -1;

    private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);
    private static final Hasher64 SECOND_HASH = Hashing.komihash5_0();
    private static final int IDENTITY = 1;
    private static final int OFFSET = 2;
    private static final int LOCATION = 3;
    private static final int SLOT_WORDS = 4;
    private static final long SIZE_MASK = (1 << 26) - 1;
    private static final int MIN_SLOTS = 8;
    private static final int MAX_SLOTS = 1 << 28;
    static final int MAX_KEYS = MAX_SLOTS / 4 * 3;

    private final long[] words;
    /** Eight bits a slot, of which each key sets one. Most keys that aren't here are settled without a probe. */
    private final long[] filter;

    private int keys;

    StreamIndex(int capacity) {
        int slots = MIN_SLOTS;
        while (slots / 4 * 3 < capacity) {
            slots *= 2;
        }
        words = new long[slots * SLOT_WORDS];
        filter = new long[slots / Byte.SIZE];
    }

    /** The second hash of an encoded entry's key. */
    static long identity(byte[] bytes, int entry) {
        int key = entry + StreamLayout.ENTRY.headerBytes();
        return SECOND_HASH.hashBytesToLong(bytes, key, EntryLayout.keyLength(bytes, entry)) & ~SIZE_MASK;
    }

    int keys() {
        return keys;
    }

    boolean hasRoomFor(int more) {
        return keys + more <= words.length / SLOT_WORDS / 4 * 3;
    }

    /** A slot is named by the index of its first word. */
    int home(long hash) {
        return ((int) hash >>> 1) * SLOT_WORDS & (words.length - 1);
    }

    int next(int slot) {
        return (slot + SLOT_WORDS) & (words.length - 1);
    }

    /** 1 if the key may be here, else 0. */
    int filterBit(long hash) {
        return (int) ((long) WORD.getAcquire(filter, filterWord(hash)) >>> (hash >>> 32)) & 1;
    }

    /** Pulls the key's first slot into the cache. */
    long touch(long hash) {
        int slot = home(hash);
        return words[slot] + words[slot + LOCATION];
    }

    /** The first slot from {@code start} on that may hold the key, or NONE. */
    int find(long hash, int start) {
        for (int slot = start; ; slot = next(slot)) {
            long found = word(slot);
            if (found == (hash | 1)) {
                return slot;
            }
            if (found == 0) {
                return NONE;
            }
        }
    }

    /** The key's slot, or NONE. */
    int slotOf(long hash, long identity) {
        int slot = find(hash, home(hash));
        while (slot != NONE && (word(slot + IDENTITY) & ~SIZE_MASK) != identity) {
            slot = find(hash, next(slot));
        }
        return slot;
    }

    /** The slot of an encoded entry's key, or NONE. */
    int slotOf(byte[] bytes, int entry) {
        return slotOf(StreamLayout.hash(bytes, entry), identity(bytes, entry));
    }

    int size(int slot) {
        return (int) (word(slot + IDENTITY) & SIZE_MASK);
    }

    long offset(int slot) {
        return word(slot + OFFSET);
    }

    long location(int slot) {
        return word(slot + LOCATION);
    }

    void insert(long hash, long identity, int size, long offset, long location) {
        int slot = home(hash);
        while (words[slot] != 0) {
            slot = next(slot);
        }
        update(slot, identity, size, offset, location);
        WORD.setRelease(words, slot, hash | 1);
        WORD.setRelease(filter, filterWord(hash), filter[filterWord(hash)] | 1L << (hash >>> 32));
        keys++;
    }

    void update(int slot, long identity, int size, long offset, long location) {
        WORD.setRelease(words, slot + IDENTITY, identity | size);
        WORD.setRelease(words, slot + OFFSET, offset);
        move(slot, location);
    }

    void move(int slot, long location) {
        WORD.setRelease(words, slot + LOCATION, location);
    }

    /** The first slot in use from {@code start} on, in table order, or NONE. */
    int usedFrom(int start) {
        for (int slot = start; slot < words.length; slot += SLOT_WORDS) {
            if (words[slot] != 0) {
                return slot;
            }
        }
        return NONE;
    }

    int usedAfter(int slot) {
        return usedFrom(slot + SLOT_WORDS);
    }

    /** A new table with the entries from an offset on. */
    StreamIndex copy(int capacity, long minOffset) {
        StreamIndex copy = new StreamIndex(capacity);
        for (int slot = usedFrom(0); slot != NONE; slot = usedAfter(slot)) {
            if (offset(slot) >= minOffset) {
                copy.insert(words[slot], words[slot + IDENTITY] & ~SIZE_MASK, size(slot), offset(slot), location(slot));
            }
        }
        return copy;
    }

    private int filterWord(long hash) {
        return (int) hash >>> 1 & (filter.length - 1);
    }

    private long word(int index) {
        return (long) WORD.getAcquire(words, index);
    }
}
