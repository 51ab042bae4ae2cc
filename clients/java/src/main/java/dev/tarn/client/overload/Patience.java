package dev.tarn.client.overload;

import com.google.common.primitives.Longs;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Says for how long a {@link Tenant}'s reads may be kept back. A read waits for half of its timeout, so a burst, a stall or starved
 * servers fail nothing. It is refused after a short wait only if each of the last three half seconds has shown waiting to be useless,
 * because
 *
 * <ul>
 *   <li>reads came clearly faster than this tenant's have lately been answered <em>at best</em>,
 *   <li>a read as patient waited in vain, or
 *   <li>a pile that grew has stood for longer than a stall.
 * </ul>
 *
 * <p>Growth alone shows nothing, since a pile grows in every stall. See journal/bugs/H1710-a-stall-was-taken-for-an-overload.md.
 * Thread-safe.
 */
public final class Patience {
    private static final long SHORT_MS = 8;
    private static final int MOST_WAITING = 100_000;
    private static final long LOOK_MS = 500;
    private static final double CLEARLY_MORE = 1.5;
    /** So many reads more in a look may be chance. */
    private static final int NOISE = 5;

    private static final long LONGEST_STALL_MS = 5_000;
    private static final double BEST_FADES_MS = 30_000;
    /** A tenant without a past is taken to deserve what it first asks for, up to so many reads in a look. */
    private static final double MODEST = 250;

    private final AtomicInteger waiting = new AtomicInteger();
    private final LongAdder started = new LongAdder();
    private final LongAdder answered = new LongAdder();
    /** For each of the last looks, the longest patience that it has shown to be useless. */
    private final long[] useless = new long[3];

    private volatile long uselessMs;
    private volatile long lookedMs;
    private long refusedPatienceMs;
    private long noPileMs;
    private int growingLooks;
    /** The most reads that were answered in a look. */
    private double best;

    Patience(long nowMs) {
        lookedMs = nowMs;
        noPileMs = nowMs;
    }

    /** Counts the reads that start or stop waiting. */
    public void count(int reads) {
        waiting.addAndGet(reads);
    }

    /** How long a read with this patience may wait as things stand. */
    public long limitMs(long patienceMs, long nowMs) {
        lookIfDue(nowMs);
        if (waiting.get() > MOST_WAITING) {
            return 0;
        }
        return patienceMs <= uselessMs ? Math.min(SHORT_MS, patienceMs) : patienceMs;
    }

    void onStarted(long nowMs) {
        lookIfDue(nowMs);
        started.increment();
    }

    public void onAnswered() {
        answered.increment();
    }

    private void lookIfDue(long nowMs) {
        if (nowMs >= lookedMs + LOOK_MS) {
            look(nowMs);
        }
    }

    /** A surge that piled up for all of a long patience would flood the servers whenever a cutoff fell. */
    private synchronized void look(long nowMs) {
        long elapsedMs = nowMs - lookedMs;
        if (elapsedMs < LOOK_MS) {
            return;
        }
        lookedMs = nowMs;
        double asked = (double) started.sumThenReset() * LOOK_MS / elapsedMs;
        double done = (double) answered.sumThenReset() * LOOK_MS / elapsedMs;
        best *= Math.exp(-elapsedMs / BEST_FADES_MS);
        best = Math.max(best < 1 ? Math.min(asked, MODEST) : best, done);
        if (waiting.get() <= asked / 2) {
            noPileMs = nowMs;
            growingLooks = 0;
        } else if (asked > CLEARLY_MORE * done + 1) {
            growingLooks++;
        }
        // Neither a burst nor a caller that waits for its answers makes a pile grow in several looks.
        boolean overloaded = asked > CLEARLY_MORE * best + NOISE
                || (growingLooks >= useless.length && nowMs - noPileMs >= LONGEST_STALL_MS);
        System.arraycopy(useless, 0, useless, 1, useless.length - 1);
        useless[0] = overloaded ? Long.MAX_VALUE : elapsedMs < useless.length * LOOK_MS ? refusedPatienceMs : 0;
        uselessMs = Longs.min(useless);
        refusedPatienceMs = 0;
    }

    /** Notes that a read has reached its limit, and returns its failure. */
    public synchronized TarnException giveUp(String dataset, long patienceMs, long waitedMs) {
        refusedPatienceMs = Math.max(refusedPatienceMs, patienceMs);
        // It has waited in vain through earlier looks too.
        for (int look = 0; look < Math.min(useless.length, waitedMs / LOOK_MS); look++) {
            useless[look] = Math.max(useless[look], patienceMs);
        }
        uselessMs = Longs.min(useless);
        return TarnException.remote(
                ErrorCode.OVERLOADED,
                "Reads of " + dataset + " come faster than its servers, its quota or this client allow");
    }
}
