package dev.tarn.protocol.get;

import java.util.List;
import java.util.function.Supplier;

/**
 * Keeps a server's spare threads from starving. They run in the pauses between reads, and a full thread has none, so it rests while
 * they have work. A rest must not cause the overload that justifies it, so its share of the time depends on what is shed anyway:
 *
 * <ul>
 *   <li>A thread that has been full for two seconds rests for a twentieth.
 *   <li>If it sheds over half of its reads, or has time to spare beside a queue at the disk, it rests for a tenth.
 *   <li>If that has lasted for a second, and it sheds over three quarters, slow code may be the cause. A waiting compiler then gets a
 *       third. Half would be no proof, since reads that wait in clients keep a cutoff above the true excess.
 * </ul>
 *
 * Each network thread has its own instance. See journal/capacity.md.
 */
public final class Rests {
    public static final long WINDOW_NANOS = 250_000_000;

    private static final double FULL_SHARE = 0.95;
    private static final long TURN_NANOS = 2_000_000;
    // The kernel adds about 50 microseconds to each.
    private static final long SHORT_REST_NANOS = 50_000;
    private static final long REST_NANOS = 150_000;
    private static final long COMPILER_REST_NANOS = 600_000;
    private static final int MOST_TURNS_OWED = 10;
    private static final int WINDOWS_BEFORE_REST = 2;
    private static final int WINDOWS_BEFORE_COMPILER_REST = 4;
    private static final int WINDOWS_BEFORE_SHORT_REST = 8;

    /** The neediest of the spare threads that want a core. */
    public enum Waiting {
        NONE,
        SPARE_WORK,
        COMPILER
    }

    private final Supplier<Waiting> waiting;
    private final List<Rests> ofAllThreads;
    private final int cores;
    private volatile long windowStartNanos;
    private long workedBeforeNanos;
    private int queuedMinusUnqueued;
    private int shedMinusOthers;
    private int deepMinusOthers;
    private volatile int fullWindows;
    private int sheddingWindows;
    private long restNanos;
    private long lastRestNanos;

    public Rests(Supplier<Waiting> waiting, List<Rests> ofAllThreads, int cores, long nowNanos) {
        this.ofAllThreads = ofAllThreads;
        this.cores = cores;
        this.waiting = waiting;
        windowStartNanos = nowNanos;
        lastRestNanos = nowNanos;
    }

    /**
     * How long to rest before the next get.
     *
     * @param workedNanos the time for which the thread has had gets to answer, in all
     * @param cutoff that of the line from which the thread last answered
     * @param queueAtDisk whether reads are waiting for their turn at the disk
     */
    public long dueNanos(long nowNanos, long workedNanos, int cutoff, boolean queueAtDisk) {
        shedMinusOthers += cutoff > Priority.HALVING ? 1 : -1;
        deepMinusOthers += cutoff > 2 * Priority.HALVING ? 1 : -1;
        queuedMinusUnqueued += queueAtDisk ? 1 : -1;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            endWindow(nowNanos, workedNanos);
        }
        if (nowNanos - lastRestNanos < TURN_NANOS) {
            return 0;
        }
        // Reads from the disk keep a thread from its sockets for several turns.
        long turns = Math.min(MOST_TURNS_OWED, (nowNanos - lastRestNanos) / TURN_NANOS);
        lastRestNanos = nowNanos;
        return turns * restNanos;
    }

    private void endWindow(long nowNanos, long workedNanos) {
        boolean diskIsFull = queuedMinusUnqueued > 0;
        boolean busy = (double) (workedNanos - workedBeforeNanos) > FULL_SHARE * (double) (nowNanos - windowStartNanos);
        fullWindows = busy || diskIsFull ? Math.min(fullWindows + 1, WINDOWS_BEFORE_SHORT_REST) : 0;
        sheddingWindows = busy && shedMinusOthers > 0 ? Math.min(sheddingWindows + 1, WINDOWS_BEFORE_COMPILER_REST) : 0;
        boolean affordsThird = sheddingWindows == WINDOWS_BEFORE_COMPILER_REST && deepMinusOthers > 0;
        queuedMinusUnqueued = 0;
        deepMinusOthers = 0;
        shedMinusOthers = 0;
        windowStartNanos = nowNanos;
        workedBeforeNanos = workedNanos;
        boolean affordsTenth = (busy ? sheddingWindows : fullWindows) >= WINDOWS_BEFORE_REST;
        boolean due =
                (affordsTenth || fullWindows == WINDOWS_BEFORE_SHORT_REST) && (diskIsFull || !anotherCorePauses());
        Waiting neediest = due ? waiting.get() : Waiting.NONE;
        if (neediest == Waiting.COMPILER && affordsThird) {
            restNanos = COMPILER_REST_NANOS;
        } else {
            restNanos = neediest == Waiting.NONE ? 0 : affordsTenth ? REST_NANOS : SHORT_REST_NANOS;
        }
    }

    private boolean anotherCorePauses() {
        return ofAllThreads.stream()
                        .filter(other ->
                                other.fullWindows > 0 && windowStartNanos - other.windowStartNanos < 2 * WINDOW_NANOS)
                        .count()
                < cores;
    }
}
