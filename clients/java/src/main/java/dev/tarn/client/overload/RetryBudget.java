package dev.tarn.client.overload;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds hedges and retries after shedding to a tenth of the calls sent, with a reserve for bursts. Hedges may spend only the
 * top of it: a stall would use up all that they can get, just before the burst that follows it is shed. Thread-safe.
 */
public final class RetryBudget {
    private static final long CALLS_PER_RETRY = 10;
    private static final long RESERVE = 500 * CALLS_PER_RETRY;
    private static final long KEPT_FROM_HEDGES = 400 * CALLS_PER_RETRY;

    private final AtomicLong balance = new AtomicLong(RESERVE);

    public void earn(int calls) {
        if (balance.get() < RESERVE) {
            balance.addAndGet(calls);
        }
    }

    public boolean mayHedge() {
        return spend(KEPT_FROM_HEDGES);
    }

    public boolean mayRetry() {
        return spend(0);
    }

    private boolean spend(long kept) {
        long needed = kept + CALLS_PER_RETRY;
        return balance.getAndUpdate(left -> left >= needed ? left - CALLS_PER_RETRY : left) >= needed;
    }
}
