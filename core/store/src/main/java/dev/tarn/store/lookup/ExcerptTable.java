package dev.tarn.store.lookup;

import static java.lang.Math.unsignedMultiplyHigh;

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

    private static final int FIRST_SLOTS = 1 << 10;
    private static final int GROWTH = 4;

    private final long maxWords =
            Math.min(MAX_SLOTS * SLOT_WORDS, Runtime.getRuntime().maxMemory() / HEAP_SHARE / Long.BYTES);

    private volatile long[] words = new long[FIRST_SLOTS * SLOT_WORDS];
    /** Threads may lose each other's counts, and what they put while the table grows. Neither does harm. */
    private long tags;

    /** Pulls a tag's slots into the processor's cache. It has no branch, so that many such loads overlap. */
    int touch(long tag) {
        long[] table = words;
        int pair = pairOf(table, tag);
        return (int) (table[pair] + table[pair + 2 * SLOT_WORDS - 1]);
    }

    /** Copies a tag's words to {@code target[at]} and the next, or zeros if it has none. */
    void get(long tag, long[] target, int at) {
        long[] table = words;
        int pair = pairOf(table, tag);
        int slot = holds(table, pair, tag) ? pair : pair + SLOT_WORDS;
        long first = table[slot + 1];
        long second = table[slot + 2];
        boolean found = table[slot] == seal(tag, first, second);
        target[at] = found ? first : 0;
        target[at + 1] = found ? second : 0;
    }

    void put(long tag, long first, long second) {
        if (put(words, tag, first, second)) {
            tags++;
        }
        if (isCrowded()) {
            grow();
        }
    }

    private boolean isCrowded() {
        return words.length < maxWords && tags * GROWTH * SLOT_WORDS > words.length;
    }

    private synchronized void grow() {
        if (isCrowded()) {
            long[] old = words;
            long[] grown = new long[(int) Math.min(maxWords, (long) old.length * GROWTH)];
            for (int slot = 0; slot < old.length; slot += SLOT_WORDS) {
                long first = old[slot + 1];
                long second = old[slot + 2];
                // Sealing twice gives the tag back.
                put(grown, seal(old[slot], first, second), first, second);
            }
            words = grown;
        }
    }

    /** Returns whether the tag is new. */
    private static boolean put(long[] table, long tag, long first, long second) {
        int slot = pairOf(table, tag);
        boolean isNew = !holds(table, slot, tag);
        if (isNew) {
            System.arraycopy(table, slot, table, slot + SLOT_WORDS, SLOT_WORDS);
        }
        table[slot] = seal(tag, first, second);
        table[slot + 1] = first;
        table[slot + 2] = second;
        return isNew;
    }

    private static boolean holds(long[] table, int slot, long tag) {
        return table[slot] == seal(tag, table[slot + 1], table[slot + 2]);
    }

    /** The words may be small numbers, whose changes would cancel out if neither were scattered. */
    private static long seal(long tag, long first, long second) {
        return tag ^ (first * SCATTER) ^ second;
    }

    private static int pairOf(long[] table, long tag) {
        return (int) unsignedMultiplyHigh(tag * SCATTER, table.length / (2 * SLOT_WORDS)) * 2 * SLOT_WORDS;
    }
}
