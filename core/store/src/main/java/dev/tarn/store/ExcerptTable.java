package dev.tarn.store;

import static java.lang.Math.unsignedMultiplyHigh;

import com.google.common.base.Suppliers;
import java.util.function.Supplier;

/**
 * What a server's reads have learned: two words for each tag, until two other tags have come to its pair of slots.
 * Threads share it without locks. A slot's first word mixes its tag with the other two, so a torn slot matches no tag.
 */
final class ExcerptTable {
    private static final int SLOT_WORDS = 3;
    private static final int MAX_SLOTS = 1 << 21;
    private static final int HEAP_SHARE = 16;
    /** The high bits of a key's hash choose its partition, so the keys of one server don't spread over them. */
    private static final long SCATTER = 0x9E3779B97F4A7C15L;

    private final int slots =
            (int) Math.min(MAX_SLOTS, Runtime.getRuntime().maxMemory() / HEAP_SHARE / (SLOT_WORDS * Long.BYTES));
    /** A server that is never asked for a part of a large value spends nothing on it. */
    private final Supplier<long[]> words = Suppliers.memoize(() -> new long[slots * SLOT_WORDS]);

    /** Pulls a tag's slots into the processor's cache. It has no branch, so that many such loads overlap. */
    int touch(long tag) {
        long[] table = words.get();
        int pair = pairOf(tag);
        return (int) (table[pair] + table[pair + 2 * SLOT_WORDS - 1]);
    }

    /** Copies a tag's words to {@code target[at]} and the next, or zeros if it has none. */
    void get(long tag, long[] target, int at) {
        long[] table = words.get();
        int pair = pairOf(tag);
        int slot = holds(table, pair, tag) ? pair : pair + SLOT_WORDS;
        long first = table[slot + 1];
        long second = table[slot + 2];
        boolean found = table[slot] == seal(tag, first, second);
        target[at] = found ? first : 0;
        target[at + 1] = found ? second : 0;
    }

    void put(long tag, long first, long second) {
        long[] table = words.get();
        int slot = pairOf(tag);
        if (!holds(table, slot, tag)) {
            System.arraycopy(table, slot, table, slot + SLOT_WORDS, SLOT_WORDS);
        }
        table[slot] = seal(tag, first, second);
        table[slot + 1] = first;
        table[slot + 2] = second;
    }

    private static boolean holds(long[] table, int slot, long tag) {
        return table[slot] == seal(tag, table[slot + 1], table[slot + 2]);
    }

    /** The words may be small numbers, whose changes would cancel out if neither were scattered. */
    private static long seal(long tag, long first, long second) {
        return tag ^ (first * SCATTER) ^ second;
    }

    private int pairOf(long tag) {
        return (int) unsignedMultiplyHigh(tag * SCATTER, slots / 2) * 2 * SLOT_WORDS;
    }
}
