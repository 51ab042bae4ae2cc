package dev.tarn.client.overload;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/**
 * Says for how long a {@link Tenant}'s reads may be kept back. A read waits for half of its timeout, so a burst, a stall or starved
 * servers fail nothing. Refusals after a short wait last only while reads come clearly faster than this tenant's have lately been
 * answered <em>at best</em>, so they end with the overload. They begin once the answers have fallen behind for three half seconds, and
 * either each of those had such a surge, or a read has waited through them in vain. Falling behind shows nothing by itself, since it
 * happens in every stall. See journal/capacity.md. Thread-safe.
 */
public final class Patience {
    private static final long SHORT_MS = 8;
    private static final int MOST_WAITING = 100_000;
    private static final long LOOK_MS = 500;
    private static final int LOOKS = 3;
    private static final double GROWTH = 1.2;
    /** So many reads more in a look may be chance. */
    private static final int NOISE = 5;

    private static final double BEST_FADES_MS = 30_000;
    /** A tenant without a past is taken to deserve what it asks for in its first looks, up to so many reads in each. */
    private static final double MODEST = 250;
    /** What each answer or look grants to a pile. With two, its pace doubles while the servers have room. */
    private static final int TURNS = 2;

    private final AtomicInteger waiting = new AtomicInteger();
    private final AtomicInteger turns = new AtomicInteger();
    private final AtomicBoolean mayScout = new AtomicBoolean();
    private final LongAdder started = new LongAdder();
    private final LongAdder answered = new LongAdder();

    /** Reads with no more patience than this are refused after a short wait. */
    private volatile long uselessMs;

    private volatile long lookedMs;
    /** In how many looks in a row reads came faster than answers. */
    private int looksBehind;

    private volatile long piledUntilMs = Long.MIN_VALUE;
    /** For how long the reads of that pile compete with new ones. */
    private volatile long pileAgeMs;

    /** In how many looks in a row reads came no faster than the best. One only suspends quick refusals, since it may be a lull. */
    private volatile int looksWithin;

    private int looksSurging;
    private double lastDone;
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
        return patienceMs <= uselessMs && looksWithin == 0 ? Math.min(SHORT_MS, patienceMs) : patienceMs;
    }

    /**
     * Whether a read that has waited since that time is left over from a pile, which built up while the answers kept falling behind,
     * or was caught in its wake. Neither a burst nor a caller that waits for its answers makes one.
     */
    public boolean isLeftOver(long sinceMs, long nowMs) {
        return sinceMs - LOOKS * LOOK_MS <= piledUntilMs && nowMs - sinceMs > pileAgeMs;
    }

    /** Whether such a read may go now. Answers set that pace, so a pile can't flood servers whose queues have just emptied. */
    public boolean takeTurn() {
        return turns.getAndUpdate(left -> Math.max(0, left - 1)) > 0;
    }

    /** Whether such a read may go whatever was last heard. One may after each look without a new read, since nothing else brings news. */
    public boolean takeScoutsTurn() {
        return mayScout.getAndSet(false);
    }

    void onStarted(long nowMs) {
        lookIfDue(nowMs);
        started.increment();
    }

    public void onAnswered() {
        answered.increment();
        if (turns.get() < TURNS) {
            turns.set(TURNS);
        }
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
        turns.set(TURNS);
        mayScout.set(asked == 0);
        best *= Math.exp(-elapsedMs / BEST_FADES_MS);
        youngLooks = uselessMs > 0 ? 0 : best < 1 ? LOOKS : Math.max(0, youngLooks - 1);
        // In a known overload, one good look may be a swing of the cutoffs.
        best = Math.max(best, uselessMs > 0 ? Math.min(done, lastDone) : done);
        best = Math.max(best, youngLooks > 0 ? Math.min(asked, MODEST) : 0);
        lastDone = done;
        // Far below the best, it is the remains of an overload that hold the answers up.
        boolean ebbs = asked + 1 < best / 4;
        looksBehind = !ebbs && (done == 0 || asked > GROWTH * done + Math.sqrt(asked)) ? looksBehind + 1 : 0;
        if (looksBehind > 1 && asked > done && waiting.get() > asked / 2) {
            piledUntilMs = nowMs;
        }
        // At an overload's height, new reads would gain nothing if the old gave way sooner.
        pileAgeMs = (asked > 4 * done ? LOOKS : LOOKS - 1) * LOOK_MS;
        looksSurging = asked > GROWTH * best + NOISE ? looksSurging + 1 : 0;
        boolean exceeds = asked > Math.max(1, GROWTH * Math.max(best, done));
        looksWithin = exceeds && (looksWithin == 0 || looksBehind > 0) ? 0 : looksWithin + 1;
        if (looksBehind >= LOOKS && looksSurging >= LOOKS) {
            uselessMs = Long.MAX_VALUE;
        } else if (looksWithin >= LOOKS) {
            uselessMs = 0;
        }
    }

    /** Notes that a read has reached its limit, and returns its failure. */
    public synchronized TarnException giveUp(String dataset, long sinceMs, long nowMs) {
        if (looksBehind >= LOOKS && nowMs - sinceMs >= LOOKS * LOOK_MS) {
            uselessMs = Math.max(uselessMs, nowMs - sinceMs);
            // The servers have changed, so their past no longer counts.
            best = lastDone;
            looksWithin = 0;
        }
        return TarnException.remote(
                ErrorCode.OVERLOADED,
                "Reads of " + dataset + " come faster than its servers, its quota or this client allow");
    }
}
