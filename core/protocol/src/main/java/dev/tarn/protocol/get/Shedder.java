package dev.tarn.protocol.get;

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
    private static final double RESPONSE_NANOS = 150 * NANOS_PER_MS;
    /** The time in which a queue beyond the target is to be worked off. */
    private static final double DRAIN_NANOS = 200 * NANOS_PER_MS;

    // An overload begins once the queue has been too long for so many intervals, and by as much as 100 ms for 100 ms.
    private static final int ONSET_INTERVALS = 3;
    private static final double ONSET_NANOS_SQUARED = 1e16;
    /** Longer than clients remember a cutoff, so that their return doesn't count as a new burst. */
    private static final long CALM_NANOS = 2_000 * NANOS_PER_MS;

    private static final long NEVER = Long.MAX_VALUE;

    private double halvings;
    private int cutoff;
    private long overloadSinceNanos = NEVER;
    private long calmNanos;
    private int longIntervals;
    private double excess;
    private double lastWaitNanos;

    // Of the present interval.
    private long startNanos = NEVER;
    private long startWorkedNanos;
    private long waitsNanos;
    private int arrived;
    private int passed;
    private int admitted;

    public int cutoff() {
        return cutoff;
    }

    /**
     * Whether to answer a get that has reached the head of the queue.
     *
     * @param workedNanos all the time that the queue's worker has spent on gets so far
     */
    public boolean admit(int priority, int timeoutMs, long waitedNanos, long workedNanos, long nowNanos) {
        if (startNanos == NEVER) {
            startInterval(workedNanos, nowNanos);
        } else if (nowNanos - startNanos >= INTERVAL_NANOS) {
            adjust(nowNanos - startNanos, workedNanos - startWorkedNanos, nowNanos);
            startInterval(workedNanos, nowNanos);
        }
        long timeoutNanos = timeoutMs * NANOS_PER_MS;
        // A client that sends no priority limits itself.
        boolean passes = priority >= cutoff || priority == Priority.NONE;
        // A read with time to spare sits out a burst.
        boolean wanted = passes || nowNanos - overloadSinceNanos < timeoutNanos / 4;
        boolean admit = wanted && waitedNanos < timeoutNanos * 3 / 4;
        arrived++;
        waitsNanos += waitedNanos;
        passed += passes ? 1 : 0;
        admitted += admit ? 1 : 0;
        return admit;
    }

    private void startInterval(long workedNanos, long nowNanos) {
        startNanos = nowNanos;
        startWorkedNanos = workedNanos;
        waitsNanos = 0;
        arrived = 0;
        passed = 0;
        admitted = 0;
    }

    private void adjust(long nanos, long workedNanos, long nowNanos) {
        double waitNanos = (double) waitsNanos / arrived;
        double growth = (waitNanos - lastWaitNanos) / nanos;
        lastWaitNanos = waitNanos;
        if (!isOverloaded(waitNanos, nanos, nowNanos)) {
            return;
        }
        double busy =
                waitNanos > TARGET_NANOS && 2 * waitNanos > nanos - workedNanos ? 1 : (double) workedNanos / nanos;
        double load = busy * (passed + 1) / (admitted + 1) / constrainToRange(1 - growth, 0.125, 2);
        double wanted = Math.max(0.5, 1 - (waitNanos - TARGET_NANOS) / DRAIN_NANOS);
        double error = Math.log(constrainToRange(load / wanted, 0.125, 8)) / Math.log(2);
        // A long interval without work was idle, and one with work may have been a pause.
        double weight = error < 0 ? nanos / RESPONSE_NANOS : Math.min(0.5, nanos / RESPONSE_NANOS);
        halvings = constrainToRange(halvings + weight * error, 0, (double) Priority.CLOSED / Priority.HALVING);
        cutoff = Priority.cutoff(halvings);
    }

    private boolean isOverloaded(double waitNanos, long nanos, long nowNanos) {
        boolean tooLong = waitNanos > TARGET_NANOS;
        longIntervals = tooLong ? longIntervals + 1 : 0;
        excess = tooLong ? excess + (waitNanos - TARGET_NANOS) * Math.min(nanos, 2 * INTERVAL_NANOS) : 0;
        calmNanos = tooLong || cutoff > 0 ? 0 : calmNanos + nanos;
        if (calmNanos > CALM_NANOS) {
            overloadSinceNanos = NEVER;
        } else if (longIntervals >= ONSET_INTERVALS && excess > ONSET_NANOS_SQUARED) {
            overloadSinceNanos = Math.min(overloadSinceNanos, nowNanos);
        }
        return overloadSinceNanos != NEVER;
    }
}
