package dev.tarn.store.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.util.Arrays;

/**
 * Pulls memory into the processor's cache. Java has no prefetch instruction, so it loads a byte from each cache line. How
 * many of those misses overlap depends on how few instructions lie between them, so the addresses are listed first.
 *
 * <p>One per thread, which holds a {@linkplain MemoryPins pin} from when it learns the addresses until it has loaded them.
 */
public final class Prefetcher {
    private long[] addresses = new long[64];
    private int count;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int sum;

    /** Starts a list, with room for so many addresses. */
    public void begin(int room) {
        count = 0;
        makeRoom(room);
    }

    /** There must be room. */
    public void add(long address) {
        addresses[count++] = address;
    }

    /** Both ends of a range, since the lines between cost more to load than that saves. It makes its own room. */
    public void addRange(long first, int length) {
        makeRoom(2);
        if (length > 0) {
            add(first);
            add(first + length - 1);
        }
    }

    private void makeRoom(int more) {
        if (count + more > addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * (count + more));
        }
    }

    /** Waits for the disk if an address is cold. */
    public void load() {
        long[] listed = addresses;
        int loaded = 0;
        for (int i = 0, end = count; i < end; i++) {
            loaded += MemoryPins.MEMORY.get(JAVA_BYTE, listed[i]);
        }
        sum = loaded;
    }
}
