package dev.tarn.store;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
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
    /** Held shared while a list is loaded, so that none of its addresses is unmapped. */
    static final StampedLock LISTS = new StampedLock();
    /** Tells that a mapping was closed while a list was being made. */
    private static final AtomicLong CLOSINGS = new AtomicLong();
    /** The lock lets readers pass a waiting writer, so lists that always overlap would keep it waiting for good. */
    private static final AtomicInteger CLOSERS = new AtomicInteger();

    @SuppressWarnings("restricted")
    private static final MemorySegment ALL_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private long[] addresses = new long[64];
    private int count;
    private long closingsAtBegin;

    /** Keeps the compiler from dropping the loads. */
    @SuppressWarnings("UnusedVariable")
    private int sum;

    /** For a mapping that has been marked closed. Returns once no list can load its addresses any more. */
    static void awaitLists() {
        CLOSINGS.incrementAndGet();
        CLOSERS.incrementAndGet();
        LISTS.unlockWrite(LISTS.writeLock());
        CLOSERS.decrementAndGet();
    }

    void begin() {
        count = 0;
        closingsAtBegin = CLOSINGS.get();
    }

    void add(Mapping mapping, long position, int length) {
        addEnds(mapping, position, length);
        addMiddle(mapping, position, length);
    }

    /** The lines of a range that {@link #addEnds} may miss. */
    private void addMiddle(Mapping mapping, long position, int length) {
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

    /** Waits for the disk if a range is cold. False if it gave up, as when a mapping is being closed; that costs only time. */
    boolean finish() {
        long stamp = CLOSERS.get() == 0 ? LISTS.tryReadLock() : 0;
        if (stamp == 0) {
            return false;
        }
        try {
            if (CLOSINGS.get() != closingsAtBegin) {
                return false;
            }
            load();
            Mapping.raisePendingFault();
            return true;
        } catch (InternalError _) {
            return false; // A file was cut short. The key that is affected fails again when it is read.
        } finally {
            LISTS.unlockRead(stamp);
        }
    }

    private void load() {
        int loaded = 0;
        for (int i = 0; i < count; i++) {
            loaded += ALL_MEMORY.get(JAVA_BYTE, addresses[i]);
        }
        sum = loaded;
    }
}
