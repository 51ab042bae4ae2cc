package dev.tarn.broker.kafka;

import java.util.concurrent.TimeUnit;

/** Spaces out a job that walks all of a node's copies, so that it takes about the same share of a core for thousands. For one thread. */
public final class WalkPace {
    private static final long NANOS_PER_COPY = 400_000;
    private static final long LONGEST_NANOS = TimeUnit.SECONDS.toNanos(2);

    private long walkedNanos = System.nanoTime() - LONGEST_NANOS;

    /** If so, the walk counts as made. */
    public boolean isDue(int copies) {
        long nowNanos = System.nanoTime();
        boolean due = nowNanos - walkedNanos >= Math.min(LONGEST_NANOS, copies * NANOS_PER_COPY);
        walkedNanos = due ? nowNanos : walkedNanos;
        return due;
    }
}
