package dev.tarn.embedded;

import dev.tarn.client.ValueViews;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Decides whether a reader that has fallen behind should leave its reads to the servers. They get them only while they
 * give fresher answers. In an outage of the log, or when they are out of reach or overloaded, they get one read a second.
 *
 * <p>What befalls a whole fleet at once would bring the servers all its reads. So a new version that is still loading is no
 * reason, and a stream that the servers ration is one only when Fresh is about to break. Any thread may call.
 */
final class StaleCopy {
    /** Half of what Fresh allows. */
    private static final long STALE_MS = 5_000;

    private static final long RATIONED_STALE_MS = 9_000;
    private static final long PROBE_MS = 1_000;

    enum Advice {
        READ_HERE,
        /** Read here, and try the servers with a copy of the read. */
        PROBE_SERVERS,
        ASK_SERVERS
    }

    private final AtomicLong nextProbeMs = new AtomicLong(Long.MIN_VALUE);

    /** Spares most reads a look at each partition. Threads may lose each other's updates, which does no harm. */
    private volatile long freshUntilMs = Long.MIN_VALUE;

    /** Trusted at first, as after a pause, when the servers are likely to be well ahead. */
    private volatile boolean serversFresher = true;

    /** @param rationedMs when a server last held back the stream */
    Advice advice(LongSupplier freshAsOfMs, LongSupplier rationedMs, long nowMs) {
        if (nowMs <= freshUntilMs) {
            return Advice.READ_HERE;
        }
        long asOfMs = freshAsOfMs.getAsLong();
        long untilMs = Math.min(Math.max(asOfMs, rationedMs.getAsLong()) + STALE_MS, asOfMs + RATIONED_STALE_MS);
        if (nowMs <= untilMs) {
            freshUntilMs = untilMs;
            serversFresher = true;
            return Advice.READ_HERE;
        }
        if (serversFresher) {
            return Advice.ASK_SERVERS;
        }
        long dueMs = nextProbeMs.get();
        return nowMs >= dueMs && nextProbeMs.compareAndSet(dueMs, nowMs + PROBE_MS)
                ? Advice.PROBE_SERVERS
                : Advice.READ_HERE;
    }

    CompletableFuture<ValueViews> learnFrom(CompletableFuture<ValueViews> atServers) {
        return atServers.whenComplete(
                (result, failure) -> serversFresher = failure == null && result.lagMs() <= STALE_MS);
    }
}
