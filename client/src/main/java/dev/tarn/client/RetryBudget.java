package dev.tarn.client;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Holds hedges to a tenth of the calls sent, and retries after shedding to another tenth. Each has a reserve for bursts.
 * They are apart because a stall spends every hedge, just before the burst that follows it is shed.
 */
final class RetryBudget {
    private static final long CALLS_PER_RETRY = 10;

    final Account hedges = new Account(100);
    final Account afterShedding = new Account(400);

    void earn(int calls) {
        hedges.earn(calls);
        afterShedding.earn(calls);
    }

    static final class Account {
        private final long capacity;
        private final AtomicLong balance;

        private Account(long reserve) {
            capacity = reserve * CALLS_PER_RETRY;
            balance = new AtomicLong(capacity);
        }

        private void earn(int calls) {
            if (balance.get() < capacity) {
                balance.addAndGet(calls);
            }
        }

        boolean spend() {
            return balance.getAndUpdate(left -> left >= CALLS_PER_RETRY ? left - CALLS_PER_RETRY : left)
                    >= CALLS_PER_RETRY;
        }
    }
}
