package dev.tarn.client.overload;

/**
 * Spaces a dataset's reads out while servers refuse them, as over a quota. A refusal costs a server a message, and one
 * refused part wastes all the others, so it is far cheaper not to send. The rate falls to what was answered, grows
 * while nothing is refused, and is lifted once that has lasted. Not thread-safe.
 */
final class Throttle {
    private static final long INTERVAL_MS = 100;
    private static final long LIFT_AFTER_MS = 5_000;
    private static final double GROWTH = 1.05;
    private static final double CUT = 0.9;
    private static final double FEWEST_PER_MS = 0.01;
    private static final double BURST_MS = 5;
    private static final double LIFTED = Double.POSITIVE_INFINITY;

    private double readsPerMs = LIFTED;
    private double nextStartMs = Double.NEGATIVE_INFINITY;
    private long intervalStartMs;
    private long liftAtMs = Long.MIN_VALUE;
    private int answered;
    private boolean refused;

    Throttle(long nowMs) {
        intervalStartMs = nowMs;
    }

    /** Whether a read may start now. If so, it is taken to. */
    boolean tryStart(long nowMs) {
        adjust(nowMs);
        if (nextStartMs > nowMs) {
            return false;
        }
        nextStartMs = Math.max(nextStartMs, nowMs - BURST_MS) + 1 / readsPerMs;
        return true;
    }

    void onAnswered() {
        answered++;
    }

    void onRefused(long nowMs) {
        refused = true;
        liftAtMs = nowMs + LIFT_AFTER_MS;
    }

    private void adjust(long nowMs) {
        long elapsedMs = nowMs - intervalStartMs;
        if (elapsedMs < INTERVAL_MS) {
            return;
        }
        if (nowMs >= liftAtMs) {
            readsPerMs = LIFTED;
        } else if (refused) {
            readsPerMs = Math.max(FEWEST_PER_MS, Math.min(CUT * readsPerMs, (double) answered / elapsedMs));
        } else {
            readsPerMs *= GROWTH;
        }
        intervalStartMs = nowMs;
        answered = 0;
        refused = false;
    }
}
