package dev.tarn.server.read;

import com.google.common.cache.CacheBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Quota;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.runtime.Loop;
import java.util.Map;

/**
 * Each dataset's read quota on this server. A read's size is known only afterwards, so it is charged then, and reads
 * are refused, ever more of them, once the dataset is over a second's worth in debt. Thread-safe.
 */
public final class Quotas {
    private static final double BURST_MS = 1000;
    private static final double DEBT_MS_PER_HALVING = 60;
    static final int MAX_DATASETS = 10_000;

    private final Map<Long, Debt> debts = CacheBuilder.newBuilder()
            .maximumSize(MAX_DATASETS)
            .<Long, Debt>build()
            .asMap();

    /** The lowest priority that is admitted. */
    public int cutoff(Dataset dataset, Loop clock) {
        return isLimited(dataset.getQuota()) ? debtOf(dataset).cutoff(clock.nowMs()) : 0;
    }

    public void charge(Dataset dataset, int keys, int bytes) {
        Quota quota = dataset.getQuota();
        if (isLimited(quota)) {
            debtOf(dataset)
                    .add(Math.max(costMs(keys, quota.getKeysPerSecond()), costMs(bytes, quota.getBytesPerSecond())));
        }
    }

    private Debt debtOf(Dataset dataset) {
        Quota quota = dataset.getQuota();
        Debt debt = debts.get(dataset.getId());
        // A debt is a time at one quota's rate, and means nothing under another.
        if (debt == null || !debt.quota.equals(quota)) {
            debt = new Debt(quota);
            debts.put(dataset.getId(), debt);
        }
        return debt;
    }

    private static boolean isLimited(Quota quota) {
        return quota.getKeysPerSecond() > 0 || quota.getBytesPerSecond() > 0;
    }

    private static double costMs(int amount, long perSecond) {
        return perSecond == 0 ? 0 : amount * 1000.0 / perSecond;
    }

    private static final class Debt {
        final Quota quota;
        private double paidOffAtMs = Double.NEGATIVE_INFINITY;

        Debt(Quota quota) {
            this.quota = quota;
        }

        synchronized int cutoff(long nowMs) {
            paidOffAtMs = Math.max(paidOffAtMs, (double) nowMs);
            double excessMs = paidOffAtMs - nowMs - BURST_MS;
            return excessMs < 0 ? 0 : Math.max(1, Priority.cutoff(excessMs / DEBT_MS_PER_HALVING));
        }

        synchronized void add(double costMs) {
            paidOffAtMs += costMs;
        }
    }
}
