package dev.tarn.store.memory;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Lets look-ups read files and indexes by bare address, since a segment's checks cost more than the search itself. A reader
 * takes a {@link #pin}, sees that the memory is open, and may then read it until it {@linkplain #unpin unpins}. A closer marks
 * the memory closed, {@linkplain #awaitReaders waits}, and only then frees it. Readers never wait.
 */
public final class MemoryPins {
    /** For a thread that holds a pin. An offset in it is an address. */
    @SuppressWarnings("restricted")
    public static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final int STRIPES = 64;
    /** Keeps each stripe's two counts on cache lines of their own. */
    private static final int STRIPE_INTS = 32;

    private static final long POLL_NANOS = 100_000;
    private static final AtomicIntegerArray COUNTS = new AtomicIntegerArray((STRIPES + 1) * STRIPE_INTS);

    /** Which of a stripe's two counts new pins go to. The other can only fall, however many readers overlap. */
    private static volatile int side;

    private MemoryPins() {}

    /** The thread must close nothing until it has unpinned. */
    public static int pin() {
        int pin = (1 + ((int) Thread.currentThread().threadId() & (STRIPES - 1))) * STRIPE_INTS + side;
        COUNTS.incrementAndGet(pin);
        return pin;
    }

    public static void unpin(int pin) {
        COUNTS.decrementAndGet(pin);
    }

    /** Returns once all pins that were taken before the call are gone. */
    public static synchronized void awaitReaders() {
        // Both sides, since a reader may have chosen its side long before it counted itself.
        for (int drained = 0; drained < 2; drained++) {
            side = 1 - drained;
            for (int stripe = 1; stripe <= STRIPES; stripe++) {
                while (COUNTS.get(stripe * STRIPE_INTS + drained) != 0) {
                    LockSupport.parkNanos(POLL_NANOS);
                }
            }
        }
    }

    /** For the address of memory that is marked closed by a 0. */
    public static long requireOpen(long address) {
        if (address == 0) {
            throw new IllegalStateException("Already closed");
        }
        return address;
    }
}
