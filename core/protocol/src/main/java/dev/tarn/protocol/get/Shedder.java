package dev.tarn.protocol.get;

import static com.google.common.math.DoubleMath.log2;
import static com.google.common.primitives.Doubles.constrainToRange;

/**
 * Keeps one queue of gets short, by a {@link Priority} cutoff. Replies carry the cutoff, and clients then keep back what is
 * below it, since a refusal costs a server nearly as much as a small read. See journal/overload.md for the constants.
 *
 * <p>The cutoff follows the load that passes it: the share of time that was spent working, corrected for how fast the queue
 * grows. It aims at full load, or at less while the queue is too long. Not thread-safe.
 */
public final class Shedder {
    /** The queue that it aims at under overload. A server whose queue is longer tells its clients. */
    public static final long TARGET_NANOS = 10_000_000;

    private static final long NANOS_PER_MS = 1_000_000;
    private static final long INTERVAL_NANOS = 20 * NANOS_PER_MS;
    /** The time in which the cutoff makes up for an error. */
    private static final double RESPONSE_NANOS = 400 * NANOS_PER_MS;
    // The same after so many halvings, which only a backlog calls for.
    private static final double QUICK_RESPONSE_NANOS = 150 * NANOS_PER_MS;

    private static final int NEARLY_CLOSED = 6;
    /** The time in which a queue beyond the target is to be worked off. */
    private static final double DRAIN_NANOS = 400 * NANOS_PER_MS;

    private static final double COST_GROWTH = 1.01;

    // An overload begins once the queue has been too long for so many intervals, and by as much as 100 ms for 100 ms.
    private static final int ONSET_INTERVALS = 3;
    private static final double ONSET_NANOS_SQUARED = 1e16;
    /** Or as soon as it grows as under twice the load that can be answered. */
    private static final double STEEP = 0.5;
    /** A queue that grows while fewer gets are taken than before is the server's own hiccup, unless it lasts so long. */
    private static final long HICCUP_NANOS = 250 * NANOS_PER_MS;

    private static final double CLEARLY_FEWER = 0.8;
    /** Longer than clients remember a cutoff, so that their return doesn't count as a new burst. */
    private static final long CALM_NANOS = 2_000 * NANOS_PER_MS;

    private static final long NEVER = Long.MAX_VALUE;

    private double halvings;
    private int cutoff;
    private int draws;
    private long overloadSinceNanos = NEVER;
    private long calmNanos;
    private int longIntervals;
    private long longNanos;
    private long longGets;
    private double calmGetsPerNano;
    private double excess;
    private double lastWaitNanos;
    private double nanosPerGet;

    // Of the present interval.
    private long startNanos = NEVER;
    private long startWorkedNanos;
    private long waitsNanos;
    private int arrived;
    private int passed;
    private int admitted;
    private int expired;

    public int cutoff() {
        return cutoff;
    }

    /**
     * Whether to answer a get that has reached the head of the queue.
     *
     * @param workedNanos all the time that the queue's worker has spent on gets so far
     */
    public boolean admit(int priority, int timeoutMs, long waitedNanos, long workedNanos, long nowNanos) {
        return admit(priority, 0, timeoutMs, waitedNanos, workedNanos, nowNanos);
    }

    /** The same for a get whose own cutoff is lower by the relief. */
    public boolean admit(int priority, int relief, int timeoutMs, long waitedNanos, long workedNanos, long nowNanos) {
        if (startNanos == NEVER) {
            startInterval(workedNanos, nowNanos);
        } else if (nowNanos - startNanos >= INTERVAL_NANOS) {
            adjust(nowNanos - startNanos, workedNanos - startWorkedNanos, nowNanos);
            startInterval(workedNanos, nowNanos);
        }
        long timeoutNanos = timeoutMs * NANOS_PER_MS;
        boolean passes = (priority == Priority.NONE ? drawPriority() : priority) + relief >= cutoff;
        // A short queue refuses nothing, and a read with time to spare sits out a burst.
        boolean wanted = passes || waitedNanos < TARGET_NANOS / 2 || nowNanos - overloadSinceNanos < timeoutNanos / 4;
        boolean admit = wanted && waitedNanos < timeoutNanos * 3 / 4;
        arrived++;
        waitsNanos += waitedNanos;
        passed += passes ? 1 : 0;
        admitted += admit ? 1 : 0;
        expired += wanted && !admit ? 1 : 0;
        return admit;
    }

    /** For a get that has none. Steps of the golden ratio spread evenly. */
    private int drawPriority() {
        draws++;
        return Priority.draw(draws * 0x9E3779B9);
    }

    private void startInterval(long workedNanos, long nowNanos) {
        startNanos = nowNanos;
        startWorkedNanos = workedNanos;
        waitsNanos = 0;
        arrived = 0;
        passed = 0;
        admitted = 0;
        expired = 0;
    }

    private void adjust(long nanos, long workedNanos, long nowNanos) {
        double waitNanos = (double) waitsNanos / arrived;
        double growth = (waitNanos - lastWaitNanos) / nanos;
        boolean backlog = lastWaitNanos > 6 * TARGET_NANOS;
        lastWaitNanos = waitNanos;
        if (admitted > 0) {
            // While gets queue, the time between turns is not idle: other threads or processes have the core.
            boolean neverIdle = waitNanos > TARGET_NANOS && 2 * waitNanos > nanos - workedNanos;
            double spent = (double) (neverIdle ? nanos : workedNanos) / admitted;
            // Time that went to dropping a backlog says little about what a get costs.
            nanosPerGet = expired > admitted ? Math.min(spent, COST_GROWTH * nanosPerGet + 1000) : spent;
        }
        boolean begins = overloadSinceNanos == NEVER;
        if (!isOverloaded(waitNanos, growth, nanos, nowNanos)) {
            return;
        }
        double load = passed * nanosPerGet / nanos;
        double wanted = Math.max(0.3, 1 - (waitNanos - TARGET_NANOS) / DRAIN_NANOS);
        if (begins) {
            halvings = log2(constrainToRange(load / Math.max(0.1, 1 - growth), 1, 16));
        } else {
            // Growth counts in proportion here, so that a hiccup's rise and fall cancel.
            double error = log2(constrainToRange(load / wanted, 0.1, 16)) + growth / Math.log(2);
            // Clients pause behind a backlog, which says nothing of what they want.
            error = backlog ? Math.max(0, error) : error;
            double pace = nanos / (halvings > NEARLY_CLOSED ? QUICK_RESPONSE_NANOS : RESPONSE_NANOS);
            // A long interval without work was idle, and one with work may have been a pause.
            double weight = error < 0 ? pace : Math.min(0.5, pace);
            halvings = constrainToRange(halvings + weight * error, 0, (double) Priority.CLOSED / Priority.HALVING);
        }
        // The part that works off the queue goes with the queue, which damps the swings that late news would cause.
        cutoff = Priority.cutoff(halvings - log2(wanted));
    }

    private boolean isOverloaded(double waitNanos, double growth, long nanos, long nowNanos) {
        boolean tooLong = waitNanos > TARGET_NANOS;
        longIntervals = tooLong ? longIntervals + 1 : 0;
        excess = tooLong ? excess + (waitNanos - TARGET_NANOS) * Math.min(nanos, 2 * INTERVAL_NANOS) : 0;
        calmNanos = tooLong || cutoff > 0 ? 0 : calmNanos + nanos;
        longNanos = tooLong ? longNanos + nanos : 0;
        longGets = tooLong ? longGets + arrived : 0;
        if (!tooLong) {
            calmGetsPerNano += ((double) arrived / nanos - calmGetsPerNano) * Math.min(1, nanos / RESPONSE_NANOS);
        }
        boolean hiccup = longNanos < HICCUP_NANOS && longGets < CLEARLY_FEWER * calmGetsPerNano * longNanos;
        if (calmNanos > CALM_NANOS) {
            overloadSinceNanos = NEVER;
        } else if (!hiccup
                && longIntervals >= ONSET_INTERVALS
                && (excess > ONSET_NANOS_SQUARED || (growth > STEEP && waitNanos > 3 * TARGET_NANOS))) {
            overloadSinceNanos = Math.min(overloadSinceNanos, nowNanos);
        }
        return overloadSinceNanos != NEVER;
    }
}
