package dev.tarn.net;

/**
 * Notices that servers have died together: their connections closed at the same moment, and the first few that were asked
 * again refused. Finding that out for each of a zone's servers would cost a socket each, just as their reads move to others.
 * Not thread-safe. See journal/lost-zone.md.
 */
final class Outage {
    private static final int WITNESSES = 3;
    private static final long TOGETHER_MS = 1000;
    /** No server starts again in less. */
    private static final long LASTS_MS = 2000;

    private long sinceMs;
    private int witnesses;

    /** A connection that closed at that time could not be opened again. */
    void onRefused(long closedMs) {
        if (witnesses == 0 || closedMs - sinceMs > TOGETHER_MS) {
            sinceMs = closedMs;
            witnesses = 0;
        }
        witnesses += isTogether(closedMs) ? 1 : 0;
    }

    boolean explains(long closedMs, long nowMs) {
        return witnesses >= WITNESSES && isTogether(closedMs) && nowMs - closedMs < LASTS_MS;
    }

    private boolean isTogether(long closedMs) {
        return Math.abs(closedMs - sinceMs) <= TOGETHER_MS;
    }
}
