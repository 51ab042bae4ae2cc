package dev.tarn.gateway.connection;

import java.util.concurrent.TimeUnit;

/**
 * Tells for how long a caller's close may have been hidden. A close travels behind all that the caller has sent, so the kernel
 * doesn't show it while a backlog waits to be read. The caller is known to have been there once that backlog has run dry, once
 * more has come than kernels hold, or once a reply has drawn no reset.
 *
 * <p>Any thread may ask {@link #isAssumed}. The rest is for the connection's event loop.
 */
final class HiddenClose {
    private static final long POSSIBLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long ASSUMED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Less fills no receive window, and a sender with a backlog gets more through between two checks. */
    private static final long BACKLOG_BYTES = 16 << 10;

    /** More than two kernels hold of one connection. */
    private static final long DRAIN_BYTES = 48 << 20;

    /** Reading for so many outlasts what a closed socket still had to send. */
    private static final int DRAIN_CHECKS = 50;

    private volatile boolean backlog;
    private volatile long assumedFromNanos;

    private long seenNanos;
    private long slackNanos;
    /** A connection may have waited for any time to be accepted. */
    private long repliedNanos = System.nanoTime() - POSSIBLE_NANOS;

    private long repliedBeforeCheckNanos;
    private long bytes;
    private long drainedBytes;
    private int drainedChecks;
    private int quietChecks;
    private boolean stoppedReading;

    /** Whether the rest must be read before anything more is changed. */
    boolean isPossible() {
        return backlog && System.nanoTime() - seenNanos >= POSSIBLE_NANOS;
    }

    /** Whether the gateway has read nothing for so long that the caller counts as gone, until it is seen again. */
    boolean isAssumed() {
        return backlog && System.nanoTime() - assumedFromNanos >= 0;
    }

    void read(long count) {
        bytes += count;
        drainedBytes += count;
        if (backlog && drainedBytes >= DRAIN_BYTES) {
            drained();
        }
    }

    /** The socket isn't read while input comes from the {@link Spill}, so a new backlog may build up. */
    void replayed(long count) {
        bytes += backlog ? 0 : count;
    }

    void stoppedReading() {
        stoppedReading = true;
        drainedBytes = 0;
        drainedChecks = 0;
    }

    void replied() {
        repliedNanos = System.nanoTime();
        bytes = backlog ? bytes : 0;
    }

    boolean isUnwatchedForLong() {
        return !backlog && System.nanoTime() - repliedNanos >= POSSIBLE_NANOS;
    }

    boolean isBacklogNew() {
        return !backlog && bytes >= BACKLOG_BYTES;
    }

    /** {@link #check} must follow with this period, which is over two round trips, until it returns false. */
    void beginBacklog(long periodMs) {
        slackNanos = TimeUnit.MILLISECONDS.toNanos(4 * periodMs);
        seenNanos = repliedNanos;
        assumedFromNanos = System.nanoTime() + ASSUMED_NANOS + slackNanos;
        repliedBeforeCheckNanos = repliedNanos;
        bytes = 0;
        drainedBytes = 0;
        drainedChecks = 0;
        quietChecks = 0;
        backlog = true;
    }

    /** Returns whether there may still be a backlog. */
    boolean check(boolean reading) {
        if (reading && !isAssumed()) {
            assumedFromNanos = System.nanoTime() + ASSUMED_NANOS + slackNanos;
        }
        // One quiet check is not enough, since the gateway may have stood still since the last.
        quietChecks = stoppedReading || bytes >= BACKLOG_BYTES ? 0 : quietChecks + 1;
        if (!stoppedReading && ++drainedChecks == DRAIN_CHECKS) {
            drained();
        }
        seen(repliedBeforeCheckNanos);
        repliedBeforeCheckNanos = repliedNanos;
        stoppedReading = !reading;
        bytes = 0;
        backlog = quietChecks < 2;
        return backlog;
    }

    private void drained() {
        seen(System.nanoTime());
        drainedBytes = 0;
        drainedChecks = 0;
    }

    private void seen(long nanos) {
        if (nanos - seenNanos > 0) {
            seenNanos = nanos;
            long fromNanos = nanos + ASSUMED_NANOS + slackNanos;
            if (fromNanos - assumedFromNanos > 0) {
                assumedFromNanos = fromNanos;
            }
        }
    }
}
