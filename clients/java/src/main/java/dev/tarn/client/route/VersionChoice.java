package dev.tarn.client.route;

import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The version of a dataset that a client's reads ask for. Servers hear of a new one some milliseconds apart, and at a high
 * rate the reads that are refused meanwhile build a backlog. So a busy client names it only once all are due to have it.
 *
 * <p>A new version also ends the use of every held value. If all clients took it in the same instant, servers would suddenly
 * have to send all that they had been confirming. So a client that saves them much waits a random time more.
 *
 * <p>The old version's lag covers both delays. Thread-safe.
 */
public final class VersionChoice {
    public static final long DELAY_MS = 250;

    /** A client is busy while it makes so many reads of the dataset in a second. */
    private static final int BUSY_READS = 100;

    private static final long BUSY_MS = 1000;

    /** With the delay and a server's own lag, it stays under the lag that counts as stale. */
    private static final long MAX_SPREAD_MS = 3000;
    // The spread grows from nothing to its longest between these rates of confirmed values.
    private static final double SPREAD_FROM_BYTES_PER_MS = 10_000;
    private static final double FULL_SPREAD_BYTES_PER_MS = 40_000;
    private static final long RATE_MS = 250;

    private static final int LABELS_KEPT = 64;

    /** As replies gave them. The control state may lack a version that is read. */
    private final ConcurrentNavigableMap<Long, String> labels = new ConcurrentSkipListMap<>();

    private final SplittableRandom random;

    private volatile long named;
    private volatile long newest;
    private volatile long nameAtMs;
    private volatile long busyUntilMs = Long.MIN_VALUE;

    // Threads may lose each other's updates, which does no harm.
    private int reads;
    private long countedFromMs = Long.MIN_VALUE;
    private long confirmedBytes;
    private long confirmedFromMs;
    private volatile double confirmedPerMs;

    VersionChoice(long version, long seed) {
        random = new SplittableRandom(seed);
        named = version;
        newest = version;
    }

    /** Counts a read that starts, and returns its version. */
    public long forNewRead(long nowMs) {
        if (++reads >= BUSY_READS) {
            busyUntilMs = nowMs - BUSY_MS < countedFromMs ? nowMs + BUSY_MS : Long.MIN_VALUE;
            countedFromMs = nowMs;
            reads = 0;
        }
        return named(nowMs);
    }

    /** Counts the values that servers have confirmed for a read, unsent. */
    public void onConfirmed(long bytes, long nowMs) {
        confirmedBytes += bytes;
        long elapsedMs = nowMs - confirmedFromMs;
        if (elapsedMs >= RATE_MS) {
            confirmedPerMs = (double) confirmedBytes / elapsedMs;
            confirmedBytes = 0;
            confirmedFromMs = nowMs;
        }
    }

    public long named(long nowMs) {
        if (named < newest && nowMs >= nameAtMs) {
            nameNewestIfDue(nowMs);
        }
        return named;
    }

    public boolean isPutOff(long version) {
        return version > named && named < newest;
    }

    public void noteLabel(long version, String label) {
        if (labels.putIfAbsent(version, label) == null && labels.size() > LABELS_KEPT) {
            labels.headMap(version).pollFirstEntry();
        }
    }

    public @Nullable String labelOf(long version) {
        return labels.isEmpty() ? null : labels.get(version);
    }

    public long newest() {
        return newest;
    }

    /** The control state, or a server of our region, shows this version as current. */
    public synchronized void learn(long version, long nowMs) {
        if (version > newest) {
            if (named(nowMs) == newest) {
                nameAtMs = nowMs < busyUntilMs ? nowMs + DELAY_MS + spreadMs() : nowMs;
            }
            newest = version;
        }
    }

    private long spreadMs() {
        double share =
                (confirmedPerMs - SPREAD_FROM_BYTES_PER_MS) / (FULL_SPREAD_BYTES_PER_MS - SPREAD_FROM_BYTES_PER_MS);
        return (long) (MAX_SPREAD_MS * Math.max(0, Math.min(1, share)) * random.nextDouble());
    }

    /** For a rollback, which someone is waiting for. */
    synchronized void dropSpread(long nowMs) {
        nameAtMs = Math.min(nameAtMs, nowMs + DELAY_MS);
    }

    /** For when the version that is named is gone. */
    synchronized void nameNewest() {
        named = newest;
    }

    private synchronized void nameNewestIfDue(long nowMs) {
        if (nowMs >= nameAtMs) {
            named = newest;
        }
    }
}
