package dev.tarn.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.StampedLock;

/**
 * Pulls parts of mapped files into the processor's cache. Java has no prefetch instruction, so it loads a byte from
 * each cache line. How many of those misses overlap depends on how few instructions lie between them, so the loads go
 * by bare address, without a segment's checks. Nothing that they read is used.
 *
 * <p>One per thread: {@link #begin}, {@link #add} each range, and {@link #finish}.
 */
final class Prefetcher {
    private static final int LINE_BYTES = 64;
    /** Held shared from begin to finish, so that no address in a list is unmapped. */
    private static final StampedLock LISTS = new StampedLock();
    /** The lock lets readers pass a waiting writer, so lists that always overlap would keep it waiting for good. */
    private static final AtomicInteger CLOSERS = new AtomicInteger();

    @SuppressWarnings("restricted")
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private long[] addresses = new long[64];
    private int count;
    private long stamp;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int sum;

    /** Returns once every list that was begun before the call has been loaded. */
    static void awaitLists() {
        CLOSERS.incrementAndGet();
        LISTS.unlockWrite(LISTS.writeLock());
        CLOSERS.decrementAndGet();
    }

    /** False if a mapping is being closed. Then skip the rest, which costs only time. */
    boolean begin() {
        count = 0;
        stamp = CLOSERS.get() == 0 ? LISTS.tryReadLock() : 0;
        return stamp != 0;
    }

    void add(Mapping mapping, long position, int length) {
        addEnds(mapping, position, length);
        addMiddle(mapping, position, length);
    }

    /** The lines of a range that {@link #addEnds} may miss. */
    void addMiddle(Mapping mapping, long position, int length) {
        long first = mapping.addressIfOpen(position, length);
        if (first != 0) {
            int lines = (length - 1) / LINE_BYTES;
            makeRoom(lines);
            for (int line = 0; line < lines; line++) {
                addresses[count + line] = first + (line + 1L) * LINE_BYTES;
            }
            count += lines;
        }
    }

    /** The first and the last line of a range. */
    void addEnds(Mapping mapping, long position, int length) {
        long first = mapping.addressIfOpen(position, length);
        if (first != 0) {
            makeRoom(2);
            addresses[count++] = first;
            addresses[count++] = first + length - 1;
        }
    }

    private void makeRoom(int more) {
        if (count + more > addresses.length) {
            addresses = Arrays.copyOf(addresses, 2 * (count + more));
        }
    }

    /** Waits for the disk if a range is cold. */
    void finish() {
        try {
            int loaded = 0;
            for (int i = 0; i < count; i++) {
                loaded += ALL_MEMORY.get(JAVA_BYTE, addresses[i]);
            }
            sum = loaded;
            Mapping.raisePendingFault();
        } catch (InternalError _) {
            // A file was cut short. The key that is affected fails again when it is read.
        } finally {
            LISTS.unlockRead(stamp);
        }
    }
}
