package dev.tarn.log;

import java.time.Duration;

/**
 * Keeps no more of a push in flight than one leader saves in a fixed time. The time is not learned from earlier delays, since
 * a log that has become slower would then look like one that the push has filled. All pushers aim at the same delay, so they
 * need no coordination. See journal/bugs/H240-push-starves-on-a-slower-log.md. Thread-safe.
 */
final class Pacer {
    /** Log nodes keep pushes out of the streams' way. The backlog must only leave their followers in sync. */
    static final Duration BACKLOG = Duration.ofMillis(1_500);

    private static final double MIN_WINDOW_BYTES = 1 << 20;
    private static final double FIRST_WINDOW_BYTES = 8 << 20;
    private static final double GAIN = 0.5;

    private final long backlogNanos;
    private final double minWindowBytes;
    private double windowBytes;
    private long bytesInFlight;
    private long lastSaveNanos = System.nanoTime();

    /** A push's leaders share the smallest window. A log of many has many pushers too, so each of those starts lower still. */
    Pacer(Duration backlog, int leaders) {
        backlogNanos = backlog.toNanos();
        minWindowBytes = MIN_WINDOW_BYTES / leaders;
        windowBytes = Math.max(minWindowBytes, FIRST_WINDOW_BYTES / leaders / leaders);
    }

    synchronized boolean hasRoom() {
        return bytesInFlight < windowBytes;
    }

    synchronized long nanosSinceSave() {
        return System.nanoTime() - lastSaveNanos;
    }

    synchronized void sent(long bytes) {
        bytesInFlight += bytes;
    }

    /** The append has ended, and its delay says nothing. */
    synchronized void failed(long bytes) {
        bytesInFlight -= bytes;
    }

    synchronized void saved(long bytes, long delayNanos) {
        lastSaveNanos = System.nanoTime();
        // A small window bears up to twice the delay, so the largest pusher gives way first, and the shares even out.
        double targetNanos = backlogNanos * (1 + Math.sqrt(minWindowBytes / windowBytes));
        double slack = 1 - delayNanos / targetNanos;
        // A window that isn't being used has proved nothing.
        if (slack < 0 || 2.0 * bytesInFlight >= windowBytes) {
            windowBytes = Math.max(minWindowBytes, windowBytes + GAIN * Math.max(-1, slack) * bytes);
        }
        bytesInFlight -= bytes;
    }
}
