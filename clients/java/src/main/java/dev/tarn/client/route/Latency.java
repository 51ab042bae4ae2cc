package dev.tarn.client.route;

/** How long a region's servers usually take to answer this client, and so when an answer is overdue. */
public final class Latency {
    private static final double QUANTILE = 0.9;
    private static final double STEP = 0.1;
    private static final double FLOOR_MS = 0.25;
    /** Two ticks of the clock, so that at least one whole millisecond has passed. */
    private static final long MIN_PATIENCE_MS = 2;
    /** A collection or another thread's time slice holds a healthy server up for less. */
    private static final long HICCUP_MS = 10;

    private static final long BACKLOG_MS = 25;
    private static final long DEAD_AFTER_MS = 250;
    /** If all of our region falls silent at once, a sudden overload is the likelier cause. */
    private static final long ALL_DEAD_AFTER_MS = 1000;
    /** An overload can begin with such a queue. The controller notices a dead server in about as long. */
    private static final long DEAD_BESIDE_QUEUES_AFTER_MS = 3000;

    private static final long OVERLAP_REMEMBERED_MS = 100;
    private static final long UNMEASURED = Long.MAX_VALUE;

    /** A running estimate of the quantile. Threads may lose each other's updates, which does no harm. */
    private volatile double usualMs;

    private volatile long distanceMs = UNMEASURED;
    private volatile long latestMs;
    private volatile long unqueuedMs;
    private volatile long heardMs = Long.MIN_VALUE;
    private volatile long overlapUntilMs = Long.MIN_VALUE;
    private volatile long queuesUntilMs = Long.MIN_VALUE;
    /** Whether another region abroad is clearly nearer. */
    volatile boolean far;

    volatile boolean reached;

    final RegionSilence silence = new RegionSilence();

    Latency(boolean local) {
        unqueuedMs = local ? 2 : 80;
        usualMs = (double) unqueuedMs;
    }

    /** A call counts as queued if its server said so. */
    public void record(long latencyMs, boolean queued) {
        if (!queued && latencyMs != unqueuedMs) {
            unqueuedMs = latencyMs;
        }
        if (latencyMs != latestMs) {
            latestMs = latencyMs;
        }
        if (latencyMs < distanceMs) {
            distanceMs = latencyMs;
        }
        double before = usualMs;
        double after = Math.max(FLOOR_MS, before * (1 + STEP * (latencyMs > before ? QUANTILE : QUANTILE - 1)));
        if (after != before) {
            usualMs = after;
        }
    }

    void setDistance(long roundTripMs) {
        distanceMs = roundTripMs;
    }

    /** The bare round trip, as far as it is known. */
    public long distanceMs() {
        return Math.min(distanceMs, patienceMs());
    }

    /** One of the region's servers has said that gets queue there. */
    void onQueue(long nowMs) {
        queuesUntilMs = nowMs + 2 * DEAD_BESIDE_QUEUES_AFTER_MS;
    }

    /** A call has been sent to a server that still owes an answer. */
    void onOverlap(long nowMs) {
        if (overlapUntilMs != nowMs + OVERLAP_REMEMBERED_MS) {
            overlapUntilMs = nowMs + OVERLAP_REMEMBERED_MS;
        }
    }

    boolean callsOverlap(long nowMs) {
        return nowMs < overlapUntilMs;
    }

    /** Whether any of the region's servers has taken a connection. */
    public boolean isReached() {
        return reached;
    }

    public boolean hasQueues(long nowMs) {
        return nowMs < queuesUntilMs;
    }

    /** Whether the latest answer took about as long. When a queue builds up, that shows it before the quantile does. */
    public boolean isLikeLatest(long ageMs) {
        return ageMs < 2 * latestMs;
    }

    public long patienceMs() {
        return MIN_PATIENCE_MS + (long) (2 * usualMs);
    }

    /** An answer that takes longer counts against its server. */
    public long hiccupMs() {
        return HICCUP_MS + patienceMs();
    }

    /** A call that takes longer is behind a long queue. Unlike the other limits, this one doesn't grow with that queue. */
    public long backlogMs() {
        return BACKLOG_MS + 2 * unqueuedMs;
    }

    boolean isCalmSince(long sinceMs, long nowMs) {
        return heardMs > sinceMs && !hasQueues(nowMs);
    }

    void heard(long nowMs) {
        if (heardMs != nowMs) {
            heardMs = nowMs;
            silence.end();
        }
    }

    /** A server that owes an answer and says nothing for so long counts as down. */
    public long deadAfterMs(long silentSinceMs, long nowMs) {
        if (hasQueues(nowMs)) {
            return patienceMs() + latestMs + DEAD_BESIDE_QUEUES_AFTER_MS;
        }
        return patienceMs() + (reached && heardMs <= silentSinceMs ? ALL_DEAD_AFTER_MS : DEAD_AFTER_MS);
    }
}
