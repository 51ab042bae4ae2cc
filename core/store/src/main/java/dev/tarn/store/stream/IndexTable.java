package dev.tarn.store.stream;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.store.io.NativeMemory;
import dev.tarn.store.memory.Arenas;
import dev.tarn.store.memory.MemoryPins;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One generation of one of a {@link StreamIndex}'s hash tables, off the heap. One thread at a time changes it, and
 * any read it without a lock. A slot is never freed; the table is replaced instead. A reader that still holds the old
 * one either sees the store as it was, or gets an IllegalStateException.
 *
 * <p>As in a Swiss table, each slot has a tag byte, and a search compares a group of eight at once. So most keys that
 * aren't here are settled without a slot. A slot is three words: {@code hash:64}, {@code offset:48 sizeLow:16} and
 * {@code location:47 sizeHigh:10 check:7}. Keys are told apart by the 79 bits of hash, tag and check, so an overwrite
 * never reads the disk. A reader that takes the offset and then the location gets an entry at least that new. The size
 * is a hint while the slot changes.
 */
public final class IndexTable implements AutoCloseable {
    public static final int NONE = -1;
    public static final int LOCATION_BITS = 47;
    public static final int SLOT_BYTES = 3 * Long.BYTES;

    private static final VarHandle WORD = JAVA_LONG.varHandle();
    private static final int GROUP = Long.BYTES;
    private static final int OFFSET_AT = Long.BYTES;
    private static final int PLACE_AT = 2 * Long.BYTES;
    private static final int SIZE_LOW_BITS = 16;
    private static final int CHECK_BITS = 7;
    private static final int LOCATION_SHIFT = Long.SIZE - LOCATION_BITS;
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;

    private static final double MAX_LOAD = 0.89;
    /** Of a large table when it is made, so that a key takes under 32 bytes. A smaller one doubles. */
    private static final double MIN_LOAD = 0.785;

    private static final int LARGE_KEYS = 1 << 15;
    /** Up to this size the collector frees it, since closing an arena involves every thread. */
    private static final int COLLECTED_BYTES = 16 << 10;

    /** It has the hashes whose lowest bits, so many of them, are the suffix. */
    final int depth;

    final int suffix;
    /** None of its entries lies below this offset. */
    long purgedBelow;

    private final int groups;
    private final @Nullable Arena arena;
    /** The tags, then the slots. */
    private final MemorySegment memory;

    /** 0 once it is closed. Taking a pin makes a change visible. */
    private long address;

    /** Other threads may see an older count. */
    private int keys;

    @SuppressWarnings("MustBeClosedChecker")
    public // The arena is closed with the table.
    IndexTable(int depth, int suffix, int capacity) {
        this.depth = depth;
        this.suffix = suffix;
        groups = groupsFor(capacity);
        long bytes = (long) groups * GROUP * (1 + SLOT_BYTES);
        arena = bytes > COLLECTED_BYTES ? Arenas.create() : null;
        try {
            memory = arena == null
                    ? Arena.ofAuto().allocate(bytes, Long.BYTES)
                    : NativeMemory.allocateZeroed(bytes, arena);
        } catch (OutOfMemoryError e) {
            close();
            throw new TarnException(ErrorCode.UNAVAILABLE, "There is no memory for an index of " + bytes + " bytes", e);
        }
        address = memory.address();
    }

    /** Tables fill at one pace. So each grows by a step of its own, or all would be copied in the same second. */
    private int groupsFor(int capacity) {
        double phase = Integer.toUnsignedLong(suffix * 0x9E3779B9) / 0x1p32;
        double load = MIN_LOAD + phase * (MAX_LOAD - MIN_LOAD) / 3;
        double slots = capacity < LARGE_KEYS ? Math.min(2.0 * capacity, LARGE_KEYS / load) : capacity / load;
        return Math.toIntExact((long) slots + GROUP) / GROUP;
    }

    int keys() {
        return keys;
    }

    long bytes() {
        return memory.byteSize();
    }

    public boolean hasRoomFor(int more) {
        return (long) keys + more <= MAX_LOAD * slots();
    }

    /** By more than the chance of the hash would explain. */
    boolean isOversized() {
        return groups > groupsFor(keys + (depth == 0 ? 0 : keys / 128));
    }

    /** Pulls the key's tags into the cache, and the slots of their group, where it will most likely go. */
    long touchGroup(long hash) {
        int first = home(hash) * GROUP;
        long slots = slots() + (long) first * SLOT_BYTES;
        return (long) memory.get(JAVA_BYTE, first)
                + memory.get(JAVA_BYTE, slots)
                + memory.get(JAVA_BYTE, slots + 3 * SLOT_BYTES)
                + memory.get(JAVA_BYTE, slots + 5 * SLOT_BYTES)
                + memory.get(JAVA_BYTE, slots + GROUP * SLOT_BYTES - 1);
    }

    /** Where a search for the hash starts. This and the other methods with addresses need a {@linkplain MemoryPins pin}. */
    public long tagsAddress(long hash) {
        return MemoryPins.requireOpen(address) + (long) home(hash) * GROUP;
    }

    /** Of the first slot that may hold the key, from the tags alone, or 0. */
    public long candidateAddress(long hash, int check) {
        long start = MemoryPins.requireOpen(address);
        long wanted = tag(check) * ONES;
        for (int group = home(hash); ; group = next(group)) {
            long tags = wordAt(start + (long) group * GROUP);
            long matches = zeroBytes(tags ^ wanted);
            if ((matches | zeroBytes(tags)) != 0) {
                // Arithmetic, since the processor would guess wrong for every other key.
                return (start + slotPosition(slot(group, matches))) & ((matches | -matches) >> (Long.SIZE - 1));
            }
        }
    }

    /** Of the key's slot, or 0. */
    public long findAddress(long hash, int check) {
        long start = MemoryPins.requireOpen(address);
        int slot = find(hash, check);
        return slot == NONE ? 0 : start + slotPosition(slot);
    }

    public static boolean holds(long slotAddress, long hash, int check) {
        return wordAt(slotAddress) == hash && bits(placeWordAt(slotAddress), CHECK_BITS) == checkBits(check);
    }

    public static long offsetWordAt(long slotAddress) {
        return wordAt(slotAddress + OFFSET_AT);
    }

    public static long placeWordAt(long slotAddress) {
        return wordAt(slotAddress + PLACE_AT);
    }

    public static long offsetIn(long offsetWord) {
        return offsetWord >>> SIZE_LOW_BITS;
    }

    public static long locationIn(long placeWord) {
        return placeWord >>> LOCATION_SHIFT;
    }

    public static int sizeIn(long offsetWord, long placeWord) {
        return (int)
                (bits(placeWord, LOCATION_SHIFT) >>> CHECK_BITS << SIZE_LOW_BITS | bits(offsetWord, SIZE_LOW_BITS));
    }

    private static long wordAt(long address) {
        long word = MemoryPins.MEMORY.get(JAVA_LONG_UNALIGNED, address);
        VarHandle.acquireFence();
        return word;
    }

    private long slotPosition(int slot) {
        return slots() + (long) slot * SLOT_BYTES;
    }

    /** The key's slot, or NONE. */
    public int find(long hash, int check) {
        for (int group = home(hash); ; group = next(group)) {
            long tags = tags(group);
            for (long matches = zeroBytes(tags ^ tag(check) * ONES); matches != 0; matches &= matches - 1) {
                int slot = slot(group, matches);
                if (word(slot, 0) == hash && bits(word(slot, PLACE_AT), CHECK_BITS) == checkBits(check)) {
                    return slot;
                }
            }
            if (zeroBytes(tags) != 0) {
                return NONE;
            }
        }
    }

    long hash(int slot) {
        return word(slot, 0);
    }

    /** The bits of the key's check that are kept. */
    int check(int slot) {
        return (int) bits(word(slot, PLACE_AT), CHECK_BITS) << Byte.SIZE
                | Byte.toUnsignedInt(memory.get(JAVA_BYTE, slot));
    }

    public long offset(int slot) {
        return offsetIn(word(slot, OFFSET_AT));
    }

    public long location(int slot) {
        return locationIn(word(slot, PLACE_AT));
    }

    int size(int slot) {
        return sizeIn(word(slot, OFFSET_AT), word(slot, PLACE_AT));
    }

    void insert(long hash, int check, int size, long offset, long location) {
        insert(hash, tag(check), offsetWord(offset, size), placeWord(location, size, checkBits(check)));
    }

    void update(int slot, int size, long offset, long location) {
        setWord(slot, PLACE_AT, placeWord(location, size, bits(word(slot, PLACE_AT), CHECK_BITS)));
        setWord(slot, OFFSET_AT, offsetWord(offset, size));
    }

    /** The first slot in use after this one, or NONE. Start with NONE. */
    int usedAfter(int slot) {
        for (int next = slot + 1; next < slots(); next++) {
            if (memory.get(JAVA_BYTE, next) != 0) {
                return next;
            }
        }
        return NONE;
    }

    int count(IntPredicate wanted) {
        int count = 0;
        for (int slot = usedAfter(NONE); slot != NONE; slot = usedAfter(slot)) {
            count += wanted.test(slot) ? 1 : 0;
        }
        return count;
    }

    /** A new table with the slots that are kept. */
    IndexTable copy(int newDepth, int newSuffix, int capacity, IntPredicate kept) {
        IndexTable copy = new IndexTable(newDepth, newSuffix, capacity);
        copy.purgedBelow = purgedBelow;
        for (int slot = usedAfter(NONE); slot != NONE; slot = usedAfter(slot)) {
            if (kept.test(slot)) {
                long tag = Byte.toUnsignedLong(memory.get(JAVA_BYTE, slot));
                copy.insert(word(slot, 0), tag, word(slot, OFFSET_AT), word(slot, PLACE_AT));
            }
        }
        return copy;
    }

    @Override
    public void close() {
        address = 0;
        try {
            MemoryPins.awaitReaders();
        } finally {
            // The collector frees a small table.
            Reference.reachabilityFence(memory);
        }
        if (arena != null) {
            arena.close();
        }
    }

    private void insert(long hash, long tag, long offsetWord, long placeWord) {
        int group = home(hash);
        while (zeroBytes(tags(group)) == 0) {
            group = next(group);
        }
        long tags = tags(group);
        int slot = slot(group, zeroBytes(tags));
        setWord(slot, PLACE_AT, placeWord);
        setWord(slot, OFFSET_AT, offsetWord);
        setWord(slot, 0, hash);
        WORD.setRelease(memory, (long) group * GROUP, tags | (tag << (slot % GROUP * Byte.SIZE)));
        keys++;
    }

    private static long offsetWord(long offset, int size) {
        return offset << SIZE_LOW_BITS | bits(size, SIZE_LOW_BITS);
    }

    private static long placeWord(long location, int size, long checkBits) {
        return location << LOCATION_SHIFT | (long) (size >>> SIZE_LOW_BITS) << CHECK_BITS | checkBits;
    }

    /** Never 0, which marks a free slot. */
    private static long tag(int check) {
        return Math.max(1, bits(check, Byte.SIZE));
    }

    private static long checkBits(int check) {
        return bits(check >>> Byte.SIZE, CHECK_BITS);
    }

    private static long bits(long word, int count) {
        return word & ((1L << count) - 1);
    }

    /** The high bit of each byte that is 0. Bits above the lowest may be set wrongly. */
    private static long zeroBytes(long word) {
        return (word - ONES) & ~word & HIGH_BITS;
    }

    private static int slot(int group, long matches) {
        return group * GROUP + (Long.numberOfTrailingZeros(matches) >>> 3);
    }

    private int slots() {
        return groups * GROUP;
    }

    /** Rises with the hash, so that a copy reads and writes memory in order. */
    private int home(long hash) {
        return (int) Math.unsignedMultiplyHigh(hash, groups);
    }

    private int next(int group) {
        // Arithmetic, since a branch this rare would throw the compiled look-up away when first taken.
        return (group + 1) & ((group + 1 - groups) >> (Integer.SIZE - 1));
    }

    private long tags(int group) {
        return (long) WORD.getAcquire(memory, (long) group * GROUP);
    }

    private long word(int slot, int at) {
        return (long) WORD.getAcquire(memory, slotPosition(slot) + at);
    }

    private void setWord(int slot, int at, long value) {
        WORD.setRelease(memory, slotPosition(slot) + at, value);
    }
}
