package dev.tarn.client.overload;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Says for how long a dataset's reads may be kept back. A read waits for half of its timeout, so a burst or a stall fails
 * nothing. Once a read has waited that long the overload is known to last, and reads are refused after a short wait, until that
 * has been needless for a second. Thread-safe.
 */
public final class Patience {

    private static final long SHORT_MS = 8;
    private static final long MEMORY_MS = 1_000;
    private static final int MOST_WAITING = 100_000;

    private final AtomicInteger waiting = new AtomicInteger();
    /** The longest patience that the present overload has outlasted. A hasty read proves nothing to a patient one. */
    private volatile long outlastedMs;

    private volatile long overloadEndMs = Long.MIN_VALUE;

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
        return nowMs < overloadEndMs && patienceMs <= outlastedMs ? Math.min(SHORT_MS, patienceMs) : patienceMs;
    }

    /** Notes that a read has reached its limit, and returns its failure. */
    public synchronized TarnException giveUp(String dataset, long patienceMs, long nowMs) {
        outlastedMs = nowMs < overloadEndMs ? Math.max(outlastedMs, patienceMs) : patienceMs;
        overloadEndMs = nowMs + MEMORY_MS;
        return TarnException.remote(
                ErrorCode.OVERLOADED,
                "Reads of " + dataset + " come faster than its servers, its quota or this client allow");
    }
}
