package dev.tarn.broker.supervisor;

/**
 * Turns a noisy observation into a verdict. That comes on once the sign has lasted, through brief gaps, and goes off once
 * the sign has been gone for a hold. The hold doubles with each quick relapse, so that nothing flaps.
 */
final class Sign {
    private static final long SHORTEST_HOLD_MS = 3_000;
    private static final long LONGEST_HOLD_MS = 600_000;
    private static final int HOLDS_OF_PROBATION = 6;

    /** A process that was paused has observed nothing meanwhile. */
    private static final long LONGEST_STEP_MS = 250;

    private final long sustainMs;
    private final long firstHoldMs;
    private long holdMs;
    private long evidenceMs;
    private long observedMs;
    private long seenMs;
    private long probationEndMs = Long.MIN_VALUE;
    private boolean on;

    Sign(long sustainMs, long holdMs, long nowMs) {
        this.sustainMs = sustainMs;
        firstHoldMs = holdMs;
        observedMs = nowMs;
    }

    boolean observe(boolean present, long nowMs) {
        long stepMs = Math.min(LONGEST_STEP_MS, nowMs - observedMs);
        observedMs = nowMs;
        evidenceMs = Math.clamp(evidenceMs + (present ? stepMs : -2 * stepMs), 0, sustainMs);
        if (evidenceMs == sustainMs) {
            if (!on) {
                holdMs = nowMs < probationEndMs ? Math.min(2 * holdMs, LONGEST_HOLD_MS) : firstHoldMs;
            }
            on = true;
            seenMs = nowMs;
        } else if (on && nowMs - seenMs > holdMs) {
            release(nowMs);
        }
        return on;
    }

    /** Whether the verdict is on by the last observation, and not only held. */
    boolean isBorneOut() {
        return evidenceMs == sustainMs;
    }

    /** Ends a first hold early, if the sign has been gone for a while. One that has relapsed serves its time. */
    void giveWay(long nowMs) {
        if (on && holdMs == firstHoldMs && nowMs - seenMs > SHORTEST_HOLD_MS) {
            release(nowMs);
        }
    }

    private void release(long nowMs) {
        on = false;
        probationEndMs = nowMs + HOLDS_OF_PROBATION * holdMs;
    }
}
