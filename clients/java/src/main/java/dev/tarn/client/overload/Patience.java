package dev.tarn.client.overload;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Says for how long a {@link Tenant}'s reads may be kept back. A read waits for half of its timeout, so a burst or a stall fails
 * nothing. Once a read has waited that long, or reads have come faster than they were answered for 1.5 s, the overload is known to last, and reads are refused after a short wait, until that
 * has been needless for a second. Thread-safe.
 */
public final class Patience {

    private static final long SHORT_MS = 8;
    private static final long MEMORY_MS = 1_000;
    private static final int MOST_WAITING = 100_000;
    private static final long LOOK_MS = 500;
    private static final int LOOKS_TO_LAST = 3;
    private static final double CLEARLY_MORE = 1.2;

    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger startedMeanwhile = new AtomicInteger();
    private final AtomicInteger answeredMeanwhile = new AtomicInteger();
    /** The longest patience that the present overload has outlasted. A hasty read proves nothing to a patient one. */
    private volatile long outlastedMs;

    private volatile long overloadEndMs = Long.MIN_VALUE;

    private volatile long nextLookMs = Long.MIN_VALUE;

    private int growingLooks;

    Patience() {}

    /** Counts the reads that start or stop waiting. */
    public void count(int reads) {
        waiting.addAndGet(reads);
    }

    /** How long a read with this patience may wait as things stand. */
    public long limitMs(long patienceMs, long nowMs) {
        if (waiting.get() > MOST_WAITING) {
            return 0;
        }
        if (nowMs >= nextLookMs) {
            look(patienceMs, nowMs);
        }
        return nowMs < overloadEndMs && patienceMs <= outlastedMs ? Math.min(SHORT_MS, patienceMs) : patienceMs;
    }

    void onStarted() {
        if (waiting.get() > 0) {
            startedMeanwhile.incrementAndGet();
        }
    }

    public void onAnswered() {
        if (waiting.get() > 0) {
            answeredMeanwhile.incrementAndGet();
        }
    }

    /** A pile that grew for all of a long patience would flood the servers whenever a cutoff fell. Neither a burst nor a caller that waits for its answers makes one. */
    private synchronized void look(long patienceMs, long nowMs) {
        if (nowMs < nextLookMs) {
            return;
        }
        boolean grows = startedMeanwhile.getAndSet(0) > CLEARLY_MORE * answeredMeanwhile.getAndSet(0) + 1;
        growingLooks = grows && nowMs < nextLookMs + LOOK_MS ? growingLooks + 1 : 0;
        nextLookMs = nowMs + LOOK_MS;
        if (growingLooks >= LOOKS_TO_LAST) {
            lasts(patienceMs, nowMs);
        }
    }

    private void lasts(long patienceMs, long nowMs) {
        outlastedMs = nowMs < overloadEndMs ? Math.max(outlastedMs, patienceMs) : patienceMs;
        overloadEndMs = nowMs + MEMORY_MS;
    }

    /** Notes that a read has reached its limit, and returns its failure. */
    public synchronized TarnException giveUp(String dataset, long patienceMs, long nowMs) {
        lasts(patienceMs, nowMs);
        return TarnException.remote(
                ErrorCode.OVERLOADED,
                "Reads of " + dataset + " come faster than its servers, its quota or this client allow");
    }
}
