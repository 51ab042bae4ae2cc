package dev.tarn.protocol;

import dev.tarn.proto.Dataset;
import java.util.HashMap;
import java.util.Map;

/** How far the bytes written to each dataset are ahead of its quota. A new quota forgives them. Thread-safe. */
public final class WriteDebts {
    private record Debt(long quota, double untilMs) {}

    private final Map<Long, Debt> debts = new HashMap<>();

    /** How long the quota takes to pay them off. */
    public synchronized double aheadMs(Dataset dataset, long nowMs) {
        Debt debt = debts.get(dataset.getId());
        return debt == null || debt.quota != quota(dataset) ? 0 : Math.max(0, debt.untilMs - nowMs);
    }

    /** For a dataset that has a quota. */
    public synchronized void add(Dataset dataset, long bytes, long nowMs) {
        long quota = quota(dataset);
        debts.put(dataset.getId(), new Debt(quota, nowMs + aheadMs(dataset, nowMs) + 1000.0 * bytes / quota));
    }

    /** In bytes a second, or 0 for none. */
    public static long quota(Dataset dataset) {
        return dataset.getQuota().getWriteBytesPerSecond();
    }
}
