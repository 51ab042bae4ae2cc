package dev.tarn.client.overload;

/**
 * How many reads of a dataset a client may have under way. When even the quickest recent read had to wait, a queue
 * stands somewhere on the way, and the window is the smaller the longer it is. Every client follows the same curve, so
 * they share the servers evenly without knowing of each other. Not thread-safe.
 *
 * <p>A starved machine or a poor network is slow too, and holding back would only fail reads there. So a modest rate
 * is allowed whatever the curve says. A crowd of modest clients can still be too much, so that allowance halves while
 * even the quickest read waits half a second.
 */
public final class ReadWindow {
    /** The window times the wait: 100 reads when the quickest waited 10 ms, and 10 at 100 ms. */
    private static final double READS_TIMES_WAIT_MS = 1000;

    private static final double SMALLEST = 4;
    /** An interval spans several round trips, so that a pause or one slow read is not taken for a queue. */
    private static final long INTERVAL_MS = 20;

    private static final int READS_PER_INTERVAL = 4;

    private static final double MODEST_READS_PER_MS = 0.25;
    private static final double LARGEST_MODEST = 128;
    private static final double FADING_PER_SECOND = 0.7;
    public static final long JAM_WAIT_MS = 500;
    private static final double MODEST_GROWTH_PER_SECOND = 1.5;

    private static final long NEVER = Long.MAX_VALUE;

    private double size = READS_TIMES_WAIT_MS;
    private double modestLimit = LARGEST_MODEST;
    /** Of recent reads; it fades. */
    private double slowestMs;

    private long unjammedMs;
    private long halvedMs = Long.MIN_VALUE;

    private long intervalStartMs;
    private int reads;
    private long shortestWaitMs = NEVER;
    private double largestEarned;

    ReadWindow(long nowMs) {
        intervalStartMs = nowMs;
        unjammedMs = nowMs;
    }

    boolean hasRoom(int underWay) {
        return underWay < size;
    }

    /** @param distanceMs the part of the read's time that crossing to another region explains */
    void record(long tookMs, long distanceMs, int underWay, long nowMs) {
        record(tookMs, Math.max(1, tookMs - distanceMs), distanceMs, underWay, nowMs);
    }

    /** Nobody knows how long the read would have waited, so it counts as jammed however short its timeout was. */
    void recordTimeout(long tookMs, int underWay, long nowMs) {
        record(tookMs, Math.max(tookMs, JAM_WAIT_MS), 0, underWay, nowMs);
    }

    private void record(long tookMs, long waitMs, long distanceMs, int underWay, long nowMs) {
        // A distant region gets the same rate of reads, which takes a larger window.
        largestEarned = Math.max(largestEarned, READS_TIMES_WAIT_MS / waitMs * (1 + (double) distanceMs / waitMs));
        shortestWaitMs = Math.min(shortestWaitMs, waitMs);
        slowestMs = Math.max(slowestMs, (double) tookMs);
        if (++reads >= READS_PER_INTERVAL && nowMs - intervalStartMs >= INTERVAL_MS) {
            resize(underWay, nowMs);
            intervalStartMs = nowMs;
            reads = 0;
            shortestWaitMs = NEVER;
            largestEarned = 0;
        }
    }

    private void resize(int underWay, long nowMs) {
        double seconds = (nowMs - intervalStartMs) / 1000.0;
        if (shortestWaitMs < JAM_WAIT_MS) {
            modestLimit = Math.min(LARGEST_MODEST, modestLimit * Math.pow(MODEST_GROWTH_PER_SECOND, seconds));
            unjammedMs = nowMs;
        } else if (nowMs - unjammedMs >= JAM_WAIT_MS && nowMs - shortestWaitMs >= halvedMs) {
            // Only reads that were sent since the last halving can show that it was not enough.
            modestLimit = Math.max(SMALLEST, Math.min(modestLimit, underWay) / 2);
            halvedMs = nowMs;
        }
        double modest = Math.min(modestLimit, MODEST_READS_PER_MS * slowestMs);
        slowestMs *= Math.pow(FADING_PER_SECOND, seconds);
        // Half the way, as a larger window lengthens the wait and the two would swing.
        size = Math.max(Math.max(SMALLEST, modest), (underWay + largestEarned) / 2);
    }
}
