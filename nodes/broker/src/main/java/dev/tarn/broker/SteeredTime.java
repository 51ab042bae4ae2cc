package dev.tarn.broker;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/**
 * The time that Kafka gets: the monotonic clock plus an offset that is steered. It never goes back, since Kafka's timers
 * would then stand still for as long. One thread steers, and any may read.
 */
final class SteeredTime implements Time {
    /** From {@code sinceMs} on, the offset moves toward the target by one millisecond in every {@code msPerStep}. */
    private record Course(long sinceMs, long offsetMs, long targetMs, int msPerStep) {
        long offsetAt(long nowMs) {
            long reachMs = Math.max(0, nowMs - sinceMs) / msPerStep;
            return Math.clamp(targetMs, offsetMs - reachMs, offsetMs + reachMs);
        }
    }

    /** While it slews, its offset moves by a millisecond in this many. */
    static final int SLEW = 10;

    private static final int HALF_SPEED = 2;
    private static final ScopedValue<Long> STILL_MS = ScopedValue.newInstance();

    private final LongSupplier monotonicMs;
    private volatile Course course;

    SteeredTime(LongSupplier monotonicMs, long offsetMs) {
        this.monotonicMs = monotonicMs;
        course = new Course(monotonicMs.getAsLong(), offsetMs, offsetMs, 1);
    }

    long offsetMs() {
        return course.offsetAt(monotonicMs.getAsLong());
    }

    boolean runsAtHalfSpeed() {
        Course now = course;
        return now.msPerStep == HALF_SPEED && now.offsetAt(monotonicMs.getAsLong()) > now.targetMs;
    }

    /** Runs a tenth faster or slower until it has that offset. */
    void slewTo(long targetMs) {
        steer(offsetMs(), targetMs, SLEW);
    }

    /** Steps forward to that offset, or runs at half speed until it is back at it. */
    void correctTo(long targetMs) {
        steer(Math.max(offsetMs(), targetMs), targetMs, HALF_SPEED);
    }

    private void steer(long offsetMs, long targetMs, int msPerStep) {
        course = new Course(monotonicMs.getAsLong(), offsetMs, targetMs, msPerStep);
    }

    /** The task's thread sees one time throughout. */
    <T> T standingStill(Supplier<T> task) {
        return ScopedValue.where(STILL_MS, milliseconds()).call(task::get);
    }

    @Override
    public long milliseconds() {
        if (STILL_MS.isBound()) {
            return STILL_MS.get();
        }
        long nowMs = monotonicMs.getAsLong();
        return nowMs + course.offsetAt(nowMs);
    }

    @Override
    public long nanoseconds() {
        return Time.SYSTEM.nanoseconds();
    }

    @Override
    public void sleep(long ms) {
        Time.SYSTEM.sleep(ms);
    }
}
