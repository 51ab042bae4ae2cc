package dev.tarn.log;

import java.util.concurrent.TimeUnit;

/**
 * Makes a push yield. Its appends share links and disks with the stream's, so any queue that it builds
 * there shows in its own delay. As in LEDBAT, the bytes in flight grow while that delay is near the lowest seen, and
 * shrink once it is not. Many pushers need no coordination, since all see the same queues. Thread-safe.
 */
final class Pacer {
    private static final double MIN_WINDOW_BYTES = 1 << 20;
    private static final double FIRST_WINDOW_BYTES = 16 << 20;
    private static final long TOLERATED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
    /** With nothing queued in the log, an append may still have a far leader, and wait for the request before it. */
    private static final int UNQUEUED_SPREAD = 4;

    /** On a narrow link even the first append waits in a queue. A follower that is 5 s behind falls out of sync. */
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final double GAIN = 0.5;

    private double windowBytes = FIRST_WINDOW_BYTES;
    private long bytesInFlight;
    private long lowestDelayNanos = Long.MAX_VALUE;

    synchronized boolean hasRoom() {
        return bytesInFlight < windowBytes;
    }

    synchronized void sent(long bytes) {
        bytesInFlight += bytes;
    }

    /** The append has ended, and its delay says nothing. */
    synchronized void failed(long bytes) {
        bytesInFlight -= bytes;
    }

    synchronized void saved(long bytes, long delayNanos) {
        lowestDelayNanos = Math.min(lowestDelayNanos, delayNanos);
        double slack =
                1 - (double) delayNanos / Math.min(LONGEST_NANOS, UNQUEUED_SPREAD * lowestDelayNanos + TOLERATED_NANOS);
        // A window that isn't being used has proved nothing.
        if (slack < 0 || 2.0 * bytesInFlight >= windowBytes) {
            windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes + GAIN * Math.max(-1, slack) * bytes);
        }
        bytesInFlight -= bytes;
    }
}
