package dev.tarn.log;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Ends the appends that a producer keeps past its own timeout. It lets none expire while it waits for a producer id,
 * which it can't get without Kafka's metadata quorum. For one thread.
 */
final class Deadlines {
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Lets the producer's own verdict, which names the cause, come first. */
    private static final long GRACE_MS = 2_000;

    private record Open(CompletableFuture<?> result, long sentNanos) {}

    private final long limitMs;
    private final List<Open> open = new ArrayList<>();
    private long checkedNanos = System.nanoTime();
    private boolean cancelled;

    Deadlines(Lane lane) {
        limitMs = lane.deliveryTimeoutMs + GRACE_MS;
    }

    void watch(CompletableFuture<?> result) {
        open.add(new Open(result, System.nanoTime()));
    }

    boolean isIdle() {
        return open.isEmpty();
    }

    void check() {
        long nowNanos = System.nanoTime();
        if (nowNanos - checkedNanos < CHECK_NANOS) {
            return;
        }
        checkedNanos = nowNanos;
        for (Open append : open) {
            if (TimeUnit.NANOSECONDS.toMillis(nowNanos - append.sentNanos) > limitMs) {
                append.result.completeExceptionally(
                        Appender.unknown(new TimeoutException("no answer in " + limitMs / 1000 + " s")));
            }
        }
        open.removeIf(append -> {
            boolean done = append.result.isDone();
            cancelled |= append.result.isCancelled();
            return done;
        });
    }

    /** True once after appends were cancelled, as soon as no other is open. */
    boolean onlyCancelledLeft() {
        boolean left = cancelled && open.isEmpty();
        cancelled &= !left;
        return left;
    }
}
