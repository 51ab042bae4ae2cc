package dev.tarn.server.read;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.RecentPrefixes;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps popular prefixes from holding up a network thread's other reads. All reads of a prefix go to the same few
 * servers, however large the cluster is, so its replicas can't shift that load elsewhere.
 *
 * <p>Once reads have queued for half a second with popular prefixes asking for most of the keys, each of those gets the
 * same rate. The rate falls while reads still queue, grows while they don't, and is lifted when all have stayed within it.
 * Prefixes that have the thread to themselves are left alone. Each thread has its own instance.
 */
final class HotPrefix {
    /** For a read that isn't of one prefix. */
    static final long NONE = 0;

    private static final long WINDOW_MS = 100;
    private static final int WINDOWS_TOLERATED = 5;
    private static final long QUEUED_NANOS = 2_000_000;
    private static final double QUEUED_SHARE = 0.5;
    private static final double QUEUED_SHARE_ONCE_LIMITED = 0.05;
    private static final long MEMORY_MS = 5_000;
    private static final double FIRST_CUT = 0.5;
    private static final double CUT = 0.8;
    private static final double GROWTH = 1.02;
    private static final double BURST_MS = 5;
    private static final double DEBT_MS_PER_HALVING = 10;

    /** So few can't be why reads queue. A starved machine is the likelier cause. */
    private static final double FEWEST_KEYS_PER_MS = 20;

    private static final double LIFTED = Double.POSITIVE_INFINITY;

    private final LongSupplier queueNanos;

    private final RecentPrefixes recent = new RecentPrefixes();
    private final List<Popular> popular = new ArrayList<>();

    private long windowStartMs;
    private long queuedKeys;
    private long otherKeys;
    private int crowdedWindows;
    private long othersUntilMs = Long.MIN_VALUE;

    private double keysPerMs = LIFTED;
    private long liftAtMs;

    private static final class Popular {
        final long prefix;
        /** In the present window. */
        long keys;

        double paidUntilMs = Double.NEGATIVE_INFINITY;
        /** It stays popular after its limit was last felt, since clients keep its reads back. */
        long keptUntilMs = Long.MIN_VALUE;

        Popular(long prefix) {
            this.prefix = prefix;
        }

        int cutoff(long nowMs) {
            return Priority.cutoff((paidUntilMs - nowMs) / DEBT_MS_PER_HALVING);
        }
    }

    /** @param queueNanos how long the reads that the thread now serves have waited for it */
    HotPrefix(LongSupplier queueNanos) {
        this.queueNanos = queueNanos;
    }

    /** @param prefix a hash of the dataset and the prefix, or {@link #NONE} */
    boolean admit(long prefix, int keys, int priority, long nowMs) {
        if (prefix == NONE) {
            otherKeys += keys;
            return true;
        }
        if (Math.abs(nowMs - windowStartMs) >= WINDOW_MS) {
            endWindow(nowMs);
        }
        recent.note(prefix);
        Popular known = find(prefix);
        if (known == null) {
            otherKeys += keys;
            if (recent.isPopular(prefix)) {
                popular.add(new Popular(prefix));
                // Its own first reads were counted there.
                otherKeys = 0;
            }
            return true;
        }
        int cutoff = known.cutoff(nowMs);
        if (cutoff > 0) {
            liftAtMs = nowMs + MEMORY_MS;
            known.keptUntilMs = liftAtMs;
        }
        if (priority < cutoff) {
            return false;
        }
        known.paidUntilMs = Math.max(known.paidUntilMs, nowMs - BURST_MS) + keys / keysPerMs;
        known.keys += keys;
        queuedKeys += queueNanos.getAsLong() > QUEUED_NANOS ? keys : 0;
        return true;
    }

    /** The lowest priority that is admitted: the queue's, or more as the prefix gets ahead of its rate. */
    int cutoff(long prefix, int queueCutoff, long nowMs) {
        Popular known = find(prefix);
        if (known == null) {
            return queueCutoff;
        }
        if (queueCutoff > 0) {
            known.keptUntilMs = nowMs + MEMORY_MS;
        }
        return Math.max(queueCutoff, known.cutoff(nowMs));
    }

    boolean isPopular(long prefix) {
        return find(prefix) != null;
    }

    private @Nullable Popular find(long prefix) {
        for (int i = 0; i < popular.size(); i++) {
            if (popular.get(i).prefix == prefix) {
                return popular.get(i);
            }
        }
        return null;
    }

    private void endWindow(long nowMs) {
        if (otherKeys > 0) {
            othersUntilMs = nowMs + MEMORY_MS;
        }
        LongSummaryStatistics keys = popular.stream().mapToLong(one -> one.keys).summaryStatistics();
        double highestRate = (double) keys.getMax() / Math.max(1, nowMs - windowStartMs);
        boolean crowded = keys.getSum() > otherKeys
                && queuedKeys > keys.getSum() * (keysPerMs == LIFTED ? QUEUED_SHARE : QUEUED_SHARE_ONCE_LIMITED)
                && highestRate > FEWEST_KEYS_PER_MS
                && nowMs < othersUntilMs;
        crowdedWindows = crowded ? crowdedWindows + 1 : 0;
        adjustRate(crowded, highestRate, nowMs);
        popular.removeIf(one -> nowMs >= one.keptUntilMs && !recent.isPopular(one.prefix));
        popular.forEach(one -> one.keys = 0);
        windowStartMs = nowMs;
        queuedKeys = 0;
        otherKeys = 0;
    }

    private void adjustRate(boolean crowded, double rate, long nowMs) {
        if (crowded && (keysPerMs != LIFTED || crowdedWindows >= WINDOWS_TOLERATED)) {
            keysPerMs = Math.max(FEWEST_KEYS_PER_MS, rate * (keysPerMs == LIFTED ? FIRST_CUT : CUT));
            liftAtMs = nowMs + MEMORY_MS;
        } else {
            keysPerMs = nowMs >= liftAtMs ? LIFTED : keysPerMs * GROWTH;
        }
    }
}
