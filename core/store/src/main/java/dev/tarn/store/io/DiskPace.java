package dev.tarn.store.io;

import dev.tarn.protocol.runtime.ThreadRank;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Fits this process's other use of the disk between its gets. Writes go in small pieces, evenly spaced. Spare threads
 * also sit out each moment in which more reads are at the disk than usual. See journal/dense-tail.md.
 */
public final class DiskPace {
    /** For a piece of 256 KiB, so about 500 MB/s. */
    private static final long SHORTEST_GAP_NANOS = 500_000;

    private static final long LONGEST_INTERVAL_NANOS = 3_000_000;

    /** A spare thread's burst runs only so much faster than writes have lately, so a lasting one gathers speed. */
    private static final double BURST_FACTOR = 1.5;

    private static final int AVERAGED_WRITES = 512;

    private static final long READING_FOR_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PAUSE_NANOS = 200_000;
    private static final int MOST_PAUSES = 8;

    /** Several seconds' worth, so that the misses after a swap count as unusual. */
    private static final int AVERAGED_GETS = 1 << 16;

    private static final AtomicLong NEXT_NANOS = new AtomicLong(System.nanoTime());
    private static final AtomicInteger READS = new AtomicInteger();
    private static volatile long lastReadNanos = System.nanoTime() - READING_FOR_NANOS;

    /** How many reads are at the disk once a get has added its own. A lost update does no harm. */
    private static volatile double usualReads;

    private static volatile double usualIntervalNanos = LONGEST_INTERVAL_NANOS;
    private static volatile long lastWriteNanos = System.nanoTime();

    private DiskPace() {}

    /** Waits for its turn, and starts to write the range out of the page cache. */
    public static void write(Path file, long from, long to) {
        awaitLull();
        long now = System.nanoTime();
        if (isReading()) {
            double usual = usualIntervalNanos;
            long gap = Math.max(SHORTEST_GAP_NANOS, isSpare() ? (long) (usual / BURST_FACTOR) : 0);
            long turn = NEXT_NANOS.updateAndGet(next -> Math.max(next, now - gap) + gap) - gap;
            usualIntervalNanos =
                    usual + (Math.clamp(turn - lastWriteNanos, 0, LONGEST_INTERVAL_NANOS) - usual) / AVERAGED_WRITES;
            lastWriteNanos = turn;
            LockSupport.parkNanos(turn - now);
        }
        Libc.startWriting(file, from, to);
    }

    static void awaitLull() {
        for (int pauses = isSpare() ? MOST_PAUSES : 0; pauses > 0 && READS.get() > usualReads; pauses--) {
            LockSupport.parkNanos(PAUSE_NANOS);
        }
    }

    /** Whether a get has needed the disk lately. */
    static boolean isReading() {
        return System.nanoTime() - lastReadNanos < READING_FOR_NANOS;
    }

    private static boolean isSpare() {
        return ThreadRank.ofThisThread() == ThreadRank.SPARE;
    }

    static void readsBegin(int count) {
        lastReadNanos = System.nanoTime();
        double usual = usualReads;
        usualReads = usual + (READS.addAndGet(count) - usual) / AVERAGED_GETS;
    }

    static void readEnds() {
        READS.decrementAndGet();
    }
}
