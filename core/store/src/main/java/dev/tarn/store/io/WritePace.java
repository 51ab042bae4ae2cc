package dev.tarn.store.io;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** Sends this process's writes to the disk in small pieces, evenly spaced while reads are waiting for that disk too. */
public final class WritePace {
    /** For a piece of 128 KiB, so about 500 MB/s. */
    private static final long GAP_NANOS = 250_000;

    private static final long READING_FOR_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final AtomicLong NEXT_NANOS = new AtomicLong(System.nanoTime());
    private static volatile long lastReadNanos = System.nanoTime() - READING_FOR_NANOS;

    private WritePace() {}

    /** Waits for its turn, and starts to write the range out of the page cache. */
    public static void write(Path file, long from, long to) {
        long now = System.nanoTime();
        if (now - lastReadNanos < READING_FOR_NANOS) {
            long turn = NEXT_NANOS.updateAndGet(next -> Math.max(next, now - GAP_NANOS) + GAP_NANOS) - GAP_NANOS;
            LockSupport.parkNanos(turn - now);
        }
        Libc.startWriting(file, from, to);
    }

    static void noteRead() {
        lastReadNanos = System.nanoTime();
    }
}
