package dev.tarn.server.read;

import dev.tarn.protocol.get.Priority;
import java.util.function.LongSupplier;

/**
 * Keeps one popular prefix from holding up a network thread's other reads. All reads of a prefix go to the same few
 * servers, however large the cluster is, so its replicas can't shift that load elsewhere.
 *
 * <p>Once reads have queued for half a second with one prefix asking for most of the keys, that prefix gets a rate. The
 * rate falls while reads still queue, grows while they don't, and is lifted when the prefix has stayed within it. A
 * prefix that has the thread to itself is left alone. Each thread has its own instance.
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

    // This window's majority vote, after Boyer and Moore. Its winner is the next window's suspect.
    private long candidate = NONE;
    private long votes;

    private long suspect = NONE;
    private long windowStartMs;
    private long suspectKeys;
    private long queuedKeys;
    private long otherKeys;
    private int crowdedWindows;
    private boolean popular;
    private long othersUntilMs = Long.MIN_VALUE;

    private double keysPerMs = LIFTED;
    private double paidUntilMs = Double.NEGATIVE_INFINITY;
    private long liftAtMs;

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
        if (nowMs - windowStartMs >= WINDOW_MS || suspect == NONE) {
            endWindow(prefix, nowMs);
        }
        if (prefix != suspect) {
            otherKeys += keys;
        } else {
            int cutoff = cutoff(prefix, nowMs);
            liftAtMs = cutoff > 0 ? nowMs + MEMORY_MS : liftAtMs;
            if (priority < cutoff) {
                return false;
            }
            paidUntilMs = Math.max(paidUntilMs, nowMs - BURST_MS) + keys / keysPerMs;
            suspectKeys += keys;
            queuedKeys += queueNanos.getAsLong() > QUEUED_NANOS ? keys : 0;
        }
        vote(prefix, keys);
        return true;
    }

    /** The lowest priority that is admitted. It rises as the prefix gets ahead of its rate. */
    int cutoff(long prefix, long nowMs) {
        return prefix == NONE || prefix != suspect ? 0 : Priority.cutoff((paidUntilMs - nowMs) / DEBT_MS_PER_HALVING);
    }

    /** Whether it has most of the keys, or would without its limit. */
    boolean isPopular(long prefix) {
        return popular && prefix == suspect;
    }

    private void vote(long prefix, int keys) {
        votes += prefix == candidate ? keys : -keys;
        if (votes < 0) {
            candidate = prefix;
            votes = -votes;
        }
    }

    private void endWindow(long nextPrefix, long nowMs) {
        if (otherKeys > 0) {
            othersUntilMs = nowMs + MEMORY_MS;
        }
        double rate = (double) suspectKeys / Math.max(1, nowMs - windowStartMs);
        boolean crowded = suspectKeys > otherKeys
                && queuedKeys > suspectKeys * (keysPerMs == LIFTED ? QUEUED_SHARE : QUEUED_SHARE_ONCE_LIMITED)
                && rate > FEWEST_KEYS_PER_MS
                && nowMs < othersUntilMs;
        crowdedWindows = crowded ? crowdedWindows + 1 : 0;
        adjustRate(crowded, rate, nowMs);
        if (keysPerMs == LIFTED) {
            suspect = votes > 0 ? candidate : nextPrefix;
            popular = votes > FEWEST_KEYS_PER_MS * WINDOW_MS;
            paidUntilMs = Double.NEGATIVE_INFINITY;
        }
        windowStartMs = nowMs;
        votes = 0;
        suspectKeys = 0;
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
