package dev.tarn.gateway.connection;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Tells for how long a caller's close may have been hidden. A close travels behind all that the caller has sent, so the kernel
 * doesn't show it while a backlog waits to be read. The caller is known to have been there once that backlog has run dry, once
 * more has come than kernels hold, or once a reply has drawn no reset.
 *
 * <p>{@link #doubtMs} is what keeps an abandoned write from landing on a newer one. The times here only say when to read on, so that
 * the doubt stays short. Thread-safe.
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

    private boolean backlog;
    private boolean looksAgain;
    private long assumedFromNanos;
    private long periodNanos;

    /** When the caller was last known to be there. */
    private long thereNanos;
    /** The earliest reply since then, which could still draw a reset. */
    private long probedNanos;

    /** When the gateway last learned such a thing. */
    private long seenNanos;
    /** A connection may have waited for any time to be accepted. */
    private long repliedNanos = System.nanoTime() - POSSIBLE_NANOS;

    private boolean hasReplied;
    private long repliedBeforeCheckNanos;
    private long readBytes;
    private long bytes;
    private long drainingFromNanos;
    private long drainedBytes;
    private int drainedChecks;
    private int quietChecks;
    private boolean stoppedReading;

    /** @param periodMs as for {@link #beginBacklog} */
    HiddenClose(long connectedNanos, long periodMs) {
        thereNanos = connectedNanos;
        probedNanos = connectedNanos;
        periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMs);
    }

    /** @param unjudgedBytes what the kernel has taken since {@link #isBacklogNew} was last heeded, which may be the start of one */
    synchronized long doubtMs(LongSupplier unjudgedBytes) {
        if (!backlog && unjudgedBytes.getAsLong() < BACKLOG_BYTES) {
            return 0;
        }
        long nowNanos = System.nanoTime();
        heedReplies(nowNanos);
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - thereNanos) + 1;
    }

    private void heedReplies(long nowNanos) {
        if (hasReplied && nowNanos - probedNanos >= periodNanos) {
            wasThere(nowNanos - repliedNanos >= periodNanos ? repliedNanos : probedNanos);
            probedNanos = repliedNanos;
        }
    }

    private void wasThere(long nanos) {
        if (nanos - thereNanos > 0) {
            thereNanos = nanos;
        }
    }

    /** Whether the rest must be read before anything more is changed. */
    synchronized boolean isPossible() {
        return backlog && (looksAgain || System.nanoTime() - seenNanos >= POSSIBLE_NANOS);
    }

    /** Makes {@link #isPossible} true until the backlog has been drained. */
    synchronized void lookAgain() {
        looksAgain = backlog;
    }

    /** Whether the gateway has read nothing for so long that the caller counts as gone, until it is seen again. */
    synchronized boolean isAssumed() {
        return backlog && System.nanoTime() - assumedFromNanos >= 0;
    }

    synchronized void read(long count) {
        readBytes += count;
        bytes += count;
        drainedBytes += count;
        if (backlog && drainedBytes >= DRAIN_BYTES) {
            drained();
        }
    }

    synchronized long readBytes() {
        return readBytes;
    }

    /** The socket isn't read while input comes from the {@link Spill}, so a new backlog may build up. */
    synchronized void replayed(long count) {
        bytes += backlog ? 0 : count;
    }

    synchronized void stoppedReading() {
        stoppedReading = true;
        drainAnew();
    }

    synchronized void replied() {
        long nowNanos = System.nanoTime();
        heedReplies(nowNanos);
        if (probedNanos - thereNanos <= 0) {
            probedNanos = nowNanos;
        }
        repliedNanos = nowNanos;
        hasReplied = true;
        bytes = backlog ? bytes : 0;
    }

    synchronized boolean isUnwatchedForLong() {
        return !backlog && System.nanoTime() - repliedNanos >= POSSIBLE_NANOS;
    }

    synchronized boolean isBacklogNew() {
        return !backlog && bytes >= BACKLOG_BYTES;
    }

    /** {@link #check} must follow with this period, which is over two round trips, until it returns false. */
    synchronized void beginBacklog(long periodMs) {
        periodNanos = TimeUnit.MILLISECONDS.toNanos(periodMs);
        seenNanos = repliedNanos;
        assumedFromNanos = assumedFrom(System.nanoTime());
        repliedBeforeCheckNanos = repliedNanos;
        bytes = 0;
        drainAnew();
        quietChecks = 0;
        backlog = true;
    }

    /** Returns whether there may still be a backlog. */
    synchronized boolean check(boolean reading) {
        if (reading && !isAssumed()) {
            assumedFromNanos = assumedFrom(System.nanoTime());
        }
        // One quiet check is not enough, since the gateway may have stood still since the last.
        quietChecks = stoppedReading || bytes >= BACKLOG_BYTES ? 0 : quietChecks + 1;
        if (stoppedReading) {
            drainAnew();
        } else if (++drainedChecks == DRAIN_CHECKS) {
            drained();
        }
        seen(repliedBeforeCheckNanos);
        repliedBeforeCheckNanos = repliedNanos;
        stoppedReading = !reading;
        bytes = 0;
        backlog = quietChecks < 2;
        looksAgain &= backlog;
        return backlog;
    }

    private void drained() {
        wasThere(drainingFromNanos);
        seen(System.nanoTime());
        looksAgain = false;
        drainAnew();
    }

    private void drainAnew() {
        drainingFromNanos = System.nanoTime();
        drainedBytes = 0;
        drainedChecks = 0;
    }

    private void seen(long nanos) {
        if (nanos - seenNanos > 0) {
            seenNanos = nanos;
            if (assumedFrom(nanos) - assumedFromNanos > 0) {
                assumedFromNanos = assumedFrom(nanos);
            }
        }
    }

    private long assumedFrom(long nanos) {
        return nanos + ASSUMED_NANOS + 4 * periodNanos;
    }
}
