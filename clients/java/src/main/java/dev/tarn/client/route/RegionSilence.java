package dev.tarn.client.route;

/**
 * Tells a region that has fallen silent from one in which an overload begins. Neither answers a get. But an overloaded server
 * still answers calls, since those have a connection and a thread of their own. Any thread may report.
 */
final class RegionSilence {
    private static final long ASK_AFTER_MS = 20;
    /** An answer counts for so long, which bounds the calls that a crowd adds to an overload. */
    private static final long ASK_GAP_MS = 250;

    private static final long NEVER = Long.MAX_VALUE;

    private volatile long sinceMs = NEVER;
    private volatile long askedMs = Long.MIN_VALUE;
    private volatile long answeredMs = Long.MIN_VALUE;
    private volatile boolean asking;

    /** One of the region's servers owes an answer to a get, and says nothing. */
    void begin(long nowMs) {
        if (sinceMs == NEVER) {
            sinceMs = nowMs;
        }
    }

    /** One of them has answered a get. */
    void end() {
        if (sinceMs != NEVER) {
            synchronized (this) {
                sinceMs = NEVER;
            }
        }
    }

    /** Whether to call a server now. If so, {@link #onCallEnded} must follow. Only one thread may ask. */
    boolean startCall(long nowMs) {
        long fromMs = sinceMs;
        if (asking || nowMs - ASK_AFTER_MS < fromMs || (askedMs >= fromMs && nowMs < askedMs + ASK_GAP_MS)) {
            return false;
        }
        asking = true;
        askedMs = nowMs;
        return true;
    }

    synchronized void onCallEnded(boolean answered, long nowMs) {
        if (answered && sinceMs != NEVER) {
            sinceMs = nowMs + ASK_GAP_MS;
            answeredMs = nowMs;
        }
        asking = false;
    }

    /** Whether a call has lately been answered, though no get was. */
    boolean looksOverloaded(long nowMs) {
        return nowMs - 2 * ASK_GAP_MS < answeredMs;
    }

    /** Whether no get has been answered for so long, and no call for half of that. */
    boolean exceeds(long forMs, long nowMs) {
        long fromMs = sinceMs;
        long calledMs = askedMs;
        return calledMs >= fromMs && nowMs - fromMs > forMs && nowMs - calledMs > forMs / 2;
    }
}
