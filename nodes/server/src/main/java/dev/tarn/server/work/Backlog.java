package dev.tarn.server.work;

/**
 * Tells a replica that waits for its source from one that its own server holds up. It weighs the recent time in which the
 * replica had records in reach that it had not stored yet. Call it on the loop alone.
 */
public final class Backlog {
    private static final double HALF_LIFE_MS = 1_000;

    private boolean present;
    private double share;
    private long notedMs;

    public void note(boolean hasBacklog, long nowMs) {
        share = shareAt(nowMs);
        present = hasBacklog;
        notedMs = nowMs;
    }

    /** Whether there has been one for most of the last seconds. */
    public boolean lasts(long nowMs) {
        return shareAt(nowMs) > 0.5;
    }

    private double shareAt(long nowMs) {
        double goal = present ? 1 : 0;
        return share == goal ? goal : goal + (share - goal) * StrictMath.pow(0.5, (nowMs - notedMs) / HALF_LIFE_MS);
    }
}
