package dev.tarn.client;

/**
 * How many reads of a dataset a client may have under way. When even the quickest recent read had to queue, a queue
 * stands somewhere on the way, and the window is the smaller the longer it is. Every client follows the same curve, so
 * they share the servers evenly without knowing of each other. Not thread-safe.
 */
final class ReadWindow {
    /** The window times the wait: 100 reads when the quickest waited 10 ms, and 10 at 100 ms. */
    private static final double READS_TIMES_WAIT_MS = 1000;

    private static final double SMALLEST = 4;
    /** An interval spans several round trips, so that a pause or one slow read is not taken for a queue. */
    private static final long INTERVAL_MS = 20;

    private static final int READS_PER_INTERVAL = 4;

    private double size = READS_TIMES_WAIT_MS;
    private double largestEarned;
    private int reads;
    private long intervalEndMs = Long.MIN_VALUE;

    boolean hasRoom(int underWay) {
        return underWay < size;
    }

    /** @param distanceMs the part of the read's time that crossing to another region explains */
    void record(long tookMs, long distanceMs, int underWay, long nowMs) {
        double waitMs = Math.max(1, tookMs - distanceMs);
        // A distant region gets the same rate of reads, which takes a larger window.
        largestEarned = Math.max(largestEarned, READS_TIMES_WAIT_MS / waitMs * (1 + distanceMs / waitMs));
        if (++reads >= READS_PER_INTERVAL && nowMs >= intervalEndMs) {
            // Half the way, as a larger window lengthens the wait and the two would swing.
            size = Math.max(SMALLEST, (underWay + largestEarned) / 2);
            largestEarned = 0;
            reads = 0;
            intervalEndMs = nowMs + INTERVAL_MS;
        }
    }
}
