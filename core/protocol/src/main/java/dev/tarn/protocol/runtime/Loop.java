package dev.tarn.protocol.runtime;

import java.util.concurrent.Executor;

/**
 * One thread and its monotonic clock. Protocol logic keeps its state on a loop and takes time from nowhere else, so
 * that a simulation can run it. A task must not block.
 */
public interface Loop extends Executor {
    /** Milliseconds from an arbitrary origin, those of a suspension included. Any thread may ask. */
    long nowMs();

    /** The same clock, as finely as it is known. For metrics. */
    default long nowNanos() {
        return nowMs() * 1_000_000;
    }

    Timer schedule(long delayMs, Runnable task);

    /** Whether the caller is running on this loop. False is always safe. */
    default boolean isCurrent() {
        return false;
    }

    /** Runs the task now, and then again each period after it ends, even if it throws. */
    default void repeat(long periodMs, Runnable task) {
        execute(() -> {
            try {
                task.run();
            } finally {
                schedule(periodMs, () -> repeat(periodMs, task));
            }
        });
    }

    interface Timer {
        void cancel();
    }
}
