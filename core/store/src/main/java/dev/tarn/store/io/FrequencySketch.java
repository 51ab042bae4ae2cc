package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;

/**
 * Estimates how often each hash has been seen, up to 15, and errs only upward (a count-min sketch). A hash has three
 * counters of four bits, all in one word. For one thread at a time.
 */
record FrequencySketch(MemorySegment words) {
    private static final int COUNTERS = 3;
    private static final int MOST = 15;

    void add(int hash) {
        long word = words.getAtIndex(JAVA_LONG, wordOf(hash));
        int least = least(word, hash);
        for (int i = 0; i < COUNTERS && least < MOST; i++) {
            // The higher counters hold other hashes' counts too.
            word += (word >>> shift(hash, i) & MOST) == least ? 1L << shift(hash, i) : 0;
        }
        words.setAtIndex(JAVA_LONG, wordOf(hash), word);
    }

    int estimate(int hash) {
        return least(words.getAtIndex(JAVA_LONG, wordOf(hash)), hash);
    }

    void halve() {
        for (long at = 0; at < words.byteSize(); at += Long.BYTES) {
            words.set(JAVA_LONG, at, words.get(JAVA_LONG, at) >>> 1 & 0x7777777777777777L);
        }
    }

    int wordOf(int hash) {
        return (int) ((Integer.toUnsignedLong(hash) * (words.byteSize() / Long.BYTES)) >>> Integer.SIZE);
    }

    private static int least(long word, int hash) {
        int least = MOST;
        for (int i = 0; i < COUNTERS; i++) {
            least = Math.min(least, (int) (word >>> shift(hash, i)) & MOST);
        }
        return least;
    }

    private static int shift(int hash, int counter) {
        return (hash >>> (4 * counter) & 15) * 4;
    }
}
