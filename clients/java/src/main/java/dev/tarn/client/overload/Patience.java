package dev.tarn.client.overload;

import com.google.common.primitives.Longs;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Says for how long a {@link Tenant}'s reads may be kept back. A read waits for half of its timeout, so a burst, a stall or starved
 * servers fail nothing. Refusals after a short wait begin only if the answers fell behind in each of the last three half seconds, and
 * each showed waiting to be useless: a read as patient waited in vain, or reads came clearly faster than this tenant's have lately been
 * answered <em>at best</em>. Falling behind shows nothing by itself, since it happens in every stall. See H1710 and H1880 in
 * journal/bugs. Thread-safe.
 */
public final class Patience {
    private static final long SHORT_MS = 8;
    private static final int MOST_WAITING = 100_000;
    private static final long LOOK_MS = 500;
    private static final double GROWTH = 1.2;
    /** So many reads more in a look may be chance. */
    private static final int NOISE = 5;

    private static final double BEST_FADES_MS = 30_000;
    /** A tenant without a past is taken to deserve what it asks for in its first looks, up to so many reads in each. */
    private static final double MODEST = 250;

    private final AtomicInteger waiting = new AtomicInteger();
    private final LongAdder started = new LongAdder();
    private final LongAdder answered = new LongAdder();
    /** For each of the last looks, the longest patience that it has shown to be useless. */
    private final long[] useless = new long[3];

    private volatile long uselessMs;
    private volatile long lookedMs;
    /** In how many looks in a row reads came faster than answers. */
    private int looksBehind;

    private volatile long piledUntilMs = Long.MIN_VALUE;

    // The most patient read that has lately been refused.
    private long refusedPatienceMs;
    private long refusedMs;
    private int youngLooks;
    /** The most reads that were answered in a look. */
    private double best;

    Patience(long nowMs) {
        lookedMs = nowMs;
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

    /**
     * Whether a read that has waited since that time is left over from a pile, which built up while the answers kept falling behind.
     * Neither a burst nor a caller that waits for its answers makes one.
     */
    public boolean isLeftOver(long sinceMs, long nowMs) {
        return sinceMs <= piledUntilMs && nowMs - sinceMs > useless.length * LOOK_MS;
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
        youngLooks = best < 1 ? useless.length : Math.max(0, youngLooks - 1);
        best = Math.max(Math.max(best, done), youngLooks > 0 ? Math.min(asked, MODEST) : 0);
        // Far below the best, it is the remains of an overload that hold the answers up.
        boolean ebbs = asked + 1 < best / 4;
        looksBehind = !ebbs && (done == 0 || asked > GROWTH * done + Math.sqrt(asked)) ? looksBehind + 1 : 0;
        if (waiting.get() <= asked / 2) {
            piledUntilMs = Long.MIN_VALUE;
        } else if (looksBehind > 1) {
            piledUntilMs = nowMs;
        }
        boolean surges = asked > GROWTH * best + NOISE;
        // Once it is known, an overload outlasts a lull.
        if (nowMs - refusedMs > (uselessMs > 0 ? useless.length : 1) * LOOK_MS) {
            refusedPatienceMs = 0;
        }
        System.arraycopy(useless, 0, useless, 1, useless.length - 1);
        useless[0] = surges ? Long.MAX_VALUE : refusedPatienceMs;
        uselessMs = ebbs ? 0 : judge();
    }

    private long judge() {
        return uselessMs > 0 || looksBehind >= useless.length ? Longs.min(useless) : 0;
    }

    /** Notes that a read has reached its limit, and returns its failure. */
    public synchronized TarnException giveUp(String dataset, long patienceMs, long sinceMs, long nowMs) {
        if (patienceMs >= refusedPatienceMs) {
            refusedPatienceMs = patienceMs;
            refusedMs = nowMs;
        }
        // It has waited in vain through earlier looks too.
        for (int look = 0; look < Math.min(useless.length, (nowMs - sinceMs) / LOOK_MS); look++) {
            useless[look] = Math.max(useless[look], patienceMs);
        }
        uselessMs = judge();
        return TarnException.remote(
                ErrorCode.OVERLOADED,
                "Reads of " + dataset + " come faster than its servers, its quota or this client allow");
    }
}
