package dev.tarn.protocol.runtime;

/**
 * A time on this node's monotonic clock such that everything saved before it has been applied here. It only moves
 * forward. One thread advances it, and any may read it.
 *
 * <p>Between nodes it travels as {@code fresh_ms}, relative to a call's arrival. A call is sent no later than it
 * arrives, so the caller's figure errs on the old side.
 */
public final class Freshness {
    /** Older than any clock reading, and safe to subtract from one. */
    public static final long NEVER = Long.MIN_VALUE / 2;

    private volatile long asOfMs = NEVER;

    public long asOfMs() {
        return asOfMs;
    }

    public boolean known() {
        return asOfMs != NEVER;
    }

    public void advanceTo(long timeMs) {
        asOfMs = Math.max(asOfMs, timeMs);
    }

    /** The {@code fresh_ms} for a reply. Send it only if {@link #known}. One is taken off for the clocks' rounding. */
    public long relativeTo(long arrivedMs) {
        return asOfMs - arrivedMs - 1;
    }

    /** Takes the {@code fresh_ms} of a reply whose content has been applied. */
    public void advanceFromReply(long sentMs, long freshMs) {
        advanceTo(sentMs + freshMs);
    }
}
