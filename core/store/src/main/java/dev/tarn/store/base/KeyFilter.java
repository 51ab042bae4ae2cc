package dev.tarn.store.base;

import dev.tarn.store.file.Mapping;
import dev.tarn.store.memory.Arenas;

/**
 * A Bloom filter of a base's keys, in two bytes a key, which passes under 2% of absent keys. It is made from the index alone:
 * a word stands for eight slots, and has three bits for each key that a search from one of them could find. See journal/patches.md.
 */
public final class KeyFilter {
    private static final int SLOTS_PER_WORD_BITS = 3;
    private static final KeyFilter PASSES_ALL = new KeyFilter(new long[] {-1}, 1);

    private final long[] words;
    private final long slots;

    private KeyFilter(long[] words, long slots) {
        this.words = words;
        this.slots = slots;
    }

    /** It reads the whole index. Where that is damaged or closed, keys pass, and a look-up says what is wrong. */
    static KeyFilter of(Base base) {
        SealedBase sealed = base.readable();
        try {
            KeyFilter filter = sealed == null ? PASSES_ALL : of(sealed.slots());
            Mapping.raisePendingFault();
            return filter;
        } catch (IllegalStateException | InternalError _) {
            Arenas.clearInterrupt();
            return PASSES_ALL;
        }
    }

    private static KeyFilter of(BaseSlots index) {
        long count = index.count();
        long[] words = new long[(int) (count >>> SLOTS_PER_WORD_BITS) + 1];
        long ahead = 0;
        // Backward, and a second time as far as a run of slots wraps around.
        for (long step = 0; step < count || (ahead != 0 && step < 2 * count); step++) {
            long slot = (step < count ? count : 2 * count) - 1 - step;
            ahead = !index.intact(slot) ? -1 : index.place(slot) == 0 ? 0 : ahead | bits(index.guard(slot));
            words[(int) (slot >>> SLOTS_PER_WORD_BITS)] |= ahead;
        }
        return new KeyFilter(words, count);
    }

    /** Takes a {@code KeyHash}. */
    public boolean mayHave(long hash) {
        long bits = bits(hash);
        return (words[(int) (BaseSlots.home(hash, slots) >>> SLOTS_PER_WORD_BITS)] & bits) == bits;
    }

    /** From the lowest bits of a slot's tag, since the highest choose the partition. */
    private static long bits(long hash) {
        return (1L << (hash >>> 32)) | (1L << (hash >>> 38)) | (1L << (hash >>> 44));
    }
}
