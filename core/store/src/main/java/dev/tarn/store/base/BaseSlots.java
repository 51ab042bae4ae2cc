package dev.tarn.store.base;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tarn.store.memory.MemoryPins;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A base's hash table, probed linearly. A slot is two words: the entry's place (39 bits of position, 25 of size; 0 if
 * empty), then the high half of the key's hash beside a check of the slot and its number. Empty slots are checked too,
 * so damage can't pass for a missing key.
 */
public final class BaseSlots {
    public static final int SLOT_BYTES = 16;
    /** What {@link #find} returns on reaching an empty slot. */
    public static final long NONE = -1;
    /** What {@link #find} returns on reaching a damaged slot. */
    static final long DAMAGED = -2;

    private static final int SIZE_BITS = 25;
    static final long MAX_DATA_BYTES = 1L << (Long.SIZE - SIZE_BITS);
    static final long MAX_KEYS = 1L << 30;

    private static final ValueLayout.OfLong WORD = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final MemorySegment memory;
    private final long address;
    private final long count;

    BaseSlots(MemorySegment memory) {
        checkArgument(memory.isNative() && memory.byteSize() >= SLOT_BYTES);
        this.memory = memory;
        this.address = memory.address();
        this.count = memory.byteSize() / SLOT_BYTES;
    }

    /** Half of the slots stay empty, so that most probes end in their first cache line. */
    static long bytesFor(long keys) {
        return (keys * 2 + 1) * SLOT_BYTES;
    }

    public static long position(long place) {
        return place >>> SIZE_BITS;
    }

    public static int size(long place) {
        return (int) place & ((1 << SIZE_BITS) - 1);
    }

    public long count() {
        return count;
    }

    public long home(long hash) {
        return home(hash, count);
    }

    static long home(long hash, long count) {
        return ((hash & 0xFFFFFFFFL) * count) >>> 32;
    }

    public long next(long slot) {
        // Arithmetic, since a branch this rare would throw the compiled look-up away when first taken.
        return (slot + 1) & ((slot + 1 - count) >> (Long.SIZE - 1));
    }

    public long address(long slot) {
        return address + slot * SLOT_BYTES;
    }

    /** Of a slot that {@link #find} has returned, and on the same terms. */
    public long foundPlace(long slot) {
        return MemoryPins.MEMORY.get(WORD, address(slot));
    }

    long place(long slot) {
        return memory.get(WORD, slot * SLOT_BYTES);
    }

    /**
     * The first slot from {@code start} on that may hold the key, else NONE or DAMAGED. It reads by bare address, so the
     * caller either owns the memory, or has seen it open under its {@linkplain MemoryPins pin}.
     */
    public long find(long hash, long start) {
        for (long slot = start; ; slot = next(slot)) {
            long place = foundPlace(slot);
            long guard = MemoryPins.MEMORY.get(WORD, address(slot) + Long.BYTES);
            if (guard != guard(slot, place, guard)) {
                return DAMAGED;
            }
            if (place == 0) {
                return NONE;
            }
            if ((guard ^ hash) >>> 32 == 0) {
                return slot;
            }
        }
    }

    /** Whether {@link #find} would return anything but NONE. It needs no pin. */
    boolean mayHold(long hash) {
        for (long slot = home(hash); ; slot = next(slot)) {
            if (!intact(slot)) {
                return true;
            }
            if (place(slot) == 0) {
                return false;
            }
            if ((guard(slot) ^ hash) >>> 32 == 0) {
                return true;
            }
        }
    }

    boolean intact(long slot) {
        long guard = guard(slot);
        return guard == guard(slot, place(slot), guard);
    }

    void clear() {
        for (long slot = 0; slot < count; slot++) {
            set(slot, 0, 0);
        }
    }

    /** Returns how many slots it had to pass. */
    long insert(long hash, long position, int size) {
        long slot = home(hash);
        long passed = 0;
        for (; place(slot) != 0; passed++) {
            slot = next(slot);
        }
        set(slot, position << SIZE_BITS | size, hash);
        return passed;
    }

    private void set(long slot, long place, long hash) {
        memory.set(WORD, slot * SLOT_BYTES, place);
        memory.set(WORD, slot * SLOT_BYTES + Long.BYTES, guard(slot, place, hash));
    }

    long guard(long slot) {
        return memory.get(WORD, slot * SLOT_BYTES + Long.BYTES);
    }

    /** The check's lowest bit is set, so a zeroed slot is never valid. */
    private static long guard(long slot, long place, long hash) {
        long tag = hash & 0xFFFFFFFF00000000L;
        long mixed = place * 0x9E3779B97F4A7C15L + (tag | slot) * 0xD6E8FEB86659FD93L;
        return tag | (((mixed ^ (mixed >>> 32)) * 0xBF58476D1CE4E5B9L) >>> 32) | 1;
    }
}
