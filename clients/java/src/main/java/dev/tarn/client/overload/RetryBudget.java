package dev.tarn.client.overload;

import java.util.concurrent.atomic.LongAdder;

/**
 * Bounds the calls that hedges, retries and failovers add, to a share of the last few seconds' first calls. A larger reserve
 * would let a crowd of quiet clients multiply the start of every overload. Thread-safe.
 */
public final class RetryBudget {
    private static final double SHARE = 0.12;
    private static final double HEDGE_COST = 2;
    /** What is above this fades. */
    private static final double RESERVE = 15;

    private static final double FADING_MS = 2000;
    /** Only calls to failing replicas may spend these. Time refills them, so that a lone read notices the end of an outage. */
    private static final double LAST_RESORTS = 10;

    private static final double LAST_RESORTS_PER_MS = 0.005;

    private final LongAdder firstCalls = new LongAdder();
    private long counted;
    private double balance = RESERVE;
    private long settledMs;

    RetryBudget(long nowMs) {
        settledMs = nowMs;
    }

    public void earn(int calls) {
        firstCalls.add(calls);
    }

    /** It costs more than other calls, since the first may yet be served too. */
    public boolean mayHedge(long nowMs) {
        return spend(HEDGE_COST, LAST_RESORTS, nowMs);
    }

    /** For a part that was shed. */
    public boolean mayRepeat(long nowMs) {
        return spend(1, LAST_RESORTS, nowMs);
    }

    /** For a call after a failure. One to a replica that should be well goes out whatever this says, or reads would fail needlessly. */
    public boolean mayFailOver(long nowMs) {
        return spend(1, 0, nowMs);
    }

    /** A part that was shed has been answered after all, so its retry was no waste. */
    public synchronized void refund() {
        balance++;
    }

    private synchronized boolean spend(double cost, double kept, long nowMs) {
        settle(nowMs);
        boolean enough = balance >= kept + cost;
        balance -= enough ? cost : 0;
        return enough;
    }

    private void settle(long nowMs) {
        long elapsedMs = Math.max(0, nowMs - settledMs);
        long calls = firstCalls.sum() - counted;
        counted += calls;
        settledMs += elapsedMs;
        balance += SHARE * calls;
        if (balance > RESERVE) {
            balance = RESERVE + (balance - RESERVE) / (1 + elapsedMs / FADING_MS);
        } else if (balance < LAST_RESORTS) {
            balance = Math.min(LAST_RESORTS, balance + elapsedMs * LAST_RESORTS_PER_MS);
        }
    }
}
