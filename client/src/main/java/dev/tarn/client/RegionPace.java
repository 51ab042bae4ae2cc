package dev.tarn.client;

/** How long a region's servers usually take to answer this client, and so when an answer is overdue. */
final class RegionPace {
    private static final double QUANTILE = 0.9;
    private static final double STEP = 0.1;
    private static final double FLOOR_MS = 0.25;
    /** Two ticks of the clock, so that at least one whole millisecond has passed. */
    private static final long MIN_PATIENCE_MS = 2;

    /** A running estimate of the quantile. Threads may lose each other's updates, which does no harm. */
    private volatile double usualMs;

    RegionPace(boolean local) {
        usualMs = local ? 2 : 80;
    }

    void record(long latencyMs) {
        double before = usualMs;
        double after = Math.max(FLOOR_MS, before * (1 + STEP * (latencyMs > before ? QUANTILE : QUANTILE - 1)));
        if (after != before) {
            usualMs = after;
        }
    }

    long patienceMs() {
        return MIN_PATIENCE_MS + (long) (2 * usualMs);
    }
}
