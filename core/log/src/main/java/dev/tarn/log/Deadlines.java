package dev.tarn.log;

import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Ends the appends that a producer keeps past its own timeout. It lets none expire while it waits for a producer id,
 * which it can't get without Kafka's metadata quorum. For one thread.
 */
final class Deadlines {
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** Lets the producer's own verdict, which names the cause, come first. */
    private static final long GRACE_MS = 2_000;

    /** Those that were sent between two checks, by the time of the later. */
    private record Open(List<CompletableFuture<?>> results, long sentNanos) {}

    private final long limitMs;
    private final List<Open> open = new ArrayList<>();
    private List<CompletableFuture<?>> latest = new ArrayList<>();
    private long checkedNanos = System.nanoTime();
    private boolean cancelled;

    Deadlines(TrafficClass lane) {
        limitMs = lane.deliveryTimeoutMs + GRACE_MS;
    }

    void watch(CompletableFuture<?> result) {
        latest.add(result);
    }

    boolean isIdle() {
        return open.isEmpty() && latest.isEmpty();
    }

    /** Those that have yet to end. */
    Stream<CompletableFuture<?>> open() {
        return Stream.concat(open.stream().flatMap(appends -> appends.results.stream()), latest.stream())
                .filter(result -> !result.isDone());
    }

    void check() {
        long nowNanos = System.nanoTime();
        if (nowNanos - checkedNanos < CHECK_NANOS) {
            return;
        }
        checkedNanos = nowNanos;
        open.add(new Open(latest, nowNanos));
        latest = new ArrayList<>();
        for (Open appends : open) {
            if (TimeUnit.NANOSECONDS.toMillis(nowNanos - appends.sentNanos) > limitMs) {
                TarnException late = Appender.unknown(new TimeoutException("no answer in " + limitMs / 1000 + " s"));
                appends.results.forEach(result -> result.completeExceptionally(late));
            }
            appends.results.removeIf(result -> {
                boolean done = result.isDone();
                cancelled |= result.isCancelled();
                return done;
            });
        }
        open.removeIf(appends -> appends.results.isEmpty());
    }

    /** True once after appends were cancelled, as soon as no other is open. */
    boolean onlyCancelledLeft() {
        boolean left = cancelled && isIdle();
        cancelled &= !left;
        return left;
    }
}
