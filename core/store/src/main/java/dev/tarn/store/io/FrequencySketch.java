package dev.tarn.store.io;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import java.lang.foreign.MemorySegment;

/**
 * Estimates how often each hash has been seen, up to 15, and errs only upward (a count-min sketch). A hash has three
 * counters of four bits, all in one word. For one thread at a time.
 *
 * @param stride the bytes from one word to the next. Those between are the caller's
 */
record FrequencySketch(MemorySegment memory, int words, int stride) {
    private static final int COUNTERS = 3;
    private static final int MOST = 15;

    void add(int hash) {
        long word = memory.get(JAVA_LONG_UNALIGNED, wordOf(hash));
        int least = least(word, hash);
        for (int i = 0; i < COUNTERS && least < MOST; i++) {
            // The higher counters hold other hashes' counts too.
            word += (word >>> shift(hash, i) & MOST) == least ? 1L << shift(hash, i) : 0;
        }
        memory.set(JAVA_LONG_UNALIGNED, wordOf(hash), word);
    }

    int estimate(int hash) {
        return least(memory.get(JAVA_LONG_UNALIGNED, wordOf(hash)), hash);
    }

    void halve() {
        for (long at = 0; at < (long) words * stride; at += stride) {
            memory.set(JAVA_LONG_UNALIGNED, at, memory.get(JAVA_LONG_UNALIGNED, at) >>> 1 & 0x7777777777777777L);
        }
    }

    /** Its position in bytes. */
    int wordOf(int hash) {
        return stride * (int) ((Integer.toUnsignedLong(hash) * words) >>> Integer.SIZE);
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
