package org.apache.kafka.common.utils;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * Takes the place of Kafka's class of this name in Tarn's own processes, whose launcher puts this jar first. It tells
 * the wall time of the start plus the monotonic clock.
 *
 * <p>Kafka's clients time their retries by this clock, and have no setting for another. With the wall clock, a step
 * back of ten minutes keeps them from looking for a new leader for ten minutes.
 */
final class SystemTime implements Time {
    private static final SystemTime INSTANCE = new SystemTime();

    /** Rounding this to milliseconds would leave the clock behind for good. */
    private final Instant start = Instant.now();

    private final long startNanos = System.nanoTime();
    private final long startWallNanos = ChronoUnit.NANOS.between(Instant.EPOCH, start);

    private SystemTime() {}

    /** {@link Time#SYSTEM} comes from here. */
    public static SystemTime getSystemTime() {
        return INSTANCE;
    }

    @Override
    public long milliseconds() {
        return TimeUnit.NANOSECONDS.toMillis(startWallNanos + (System.nanoTime() - startNanos));
    }

    @Override
    public long nanoseconds() {
        return System.nanoTime();
    }

    @Override
    public void sleep(long ms) {
        Utils.sleep(ms);
    }
}
