package dev.tarn.client;

import java.util.concurrent.atomic.AtomicLong;

/** Holds hedges and retries after shedding to a tenth of the calls sent, with a small reserve for bursts. */
final class RetryBudget {
    private static final long CALLS_PER_RETRY = 10;
    private static final long CAPACITY = 100 * CALLS_PER_RETRY;

    private final AtomicLong balance = new AtomicLong(CAPACITY);

    void earn(int calls) {
        if (balance.get() < CAPACITY) {
            balance.addAndGet(calls);
        }
    }

    boolean spend() {
        return balance.getAndUpdate(left -> left >= CALLS_PER_RETRY ? left - CALLS_PER_RETRY : left) >= CALLS_PER_RETRY;
    }
}
