package dev.tarn.client;

/**
 * The version of a dataset that a client's reads ask for. Servers hear of a new one some milliseconds apart, and at a high
 * rate the reads that are refused meanwhile build a backlog. So a busy client names it only once all are due to have it.
 * The old version's lag covers the delay. Thread-safe.
 */
final class VersionChoice {
    static final long DELAY_MS = 250;

    /** A client is busy while it makes so many reads of the dataset in a second. */
    private static final int BUSY_READS = 100;

    private static final long BUSY_MS = 1000;

    private volatile long named;
    private volatile long newest;
    private volatile long nameAtMs;
    private volatile long busyUntilMs = Long.MIN_VALUE;

    // Threads may lose each other's updates, which does no harm.
    private int reads;
    private long countedFromMs = Long.MIN_VALUE;

    VersionChoice(long version) {
        named = version;
        newest = version;
    }

    /** Counts a read that starts, and returns its version. */
    long forNewRead(long nowMs) {
        if (++reads >= BUSY_READS) {
            busyUntilMs = nowMs - BUSY_MS < countedFromMs ? nowMs + BUSY_MS : Long.MIN_VALUE;
            countedFromMs = nowMs;
            reads = 0;
        }
        return named(nowMs);
    }

    long named(long nowMs) {
        if (named < newest && nowMs >= nameAtMs) {
            nameNewestIfDue(nowMs);
        }
        return named;
    }

    long newest() {
        return newest;
    }

    /** The control state, or a server of our region, shows this version as current. */
    synchronized void learn(long version, long nowMs) {
        if (version > newest) {
            if (named(nowMs) == newest) {
                nameAtMs = nowMs < busyUntilMs ? nowMs + DELAY_MS : nowMs;
            }
            newest = version;
        }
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
