package dev.tarn.client.route;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * This client's unanswered calls to one server. A busy client stays with a server that keeps up with it, since gets that meet
 * in a connection share the server's reads, writes and wake-ups. See journal/replica-choice.md. Any thread may report.
 */
public final class CallsInFlight {
    private static final int MOST_SHARING = 5;
    private static final long KEEPS_UP_MS = 1;
    /** Once in so long no server is favoured, so that those which were left get another turn. */
    private static final long RESHUFFLE_MS = 256;

    private final AtomicInteger count = new AtomicInteger();
    private final Latency region;
    /** No unanswered call is older, unless answers have overtaken it. */
    private volatile long sinceMs;

    CallsInFlight(Latency region) {
        this.region = region;
    }

    public void onSent(long nowMs) {
        if (count.incrementAndGet() == 1) {
            sinceMs = nowMs;
        } else {
            region.onOverlap(nowMs);
        }
    }

    public void onEnded(long sentMs) {
        count.decrementAndGet();
        sinceMs = sentMs;
    }

    boolean any() {
        return count.get() > 0;
    }

    /** Of servers that are otherwise equal, the one with the lowest gets the next call. Never negative. */
    public int burden(long nowMs) {
        int calls = count.get();
        boolean favoured = calls < MOST_SHARING
                && nowMs - sinceMs <= KEEPS_UP_MS
                && nowMs % RESHUFFLE_MS != 0
                && region.callsOverlap(nowMs);
        return favoured ? 0 : 1 + calls;
    }
}
