package dev.tarn.controller;

import dev.tarn.protocol.control.States;

/**
 * Servers that go or return together. Every plan travels to all nodes and holds up the next, so it is better to wait
 * for the whole crowd than to plan for its first members.
 */
final class Crowd {
    private static final long QUIET_MS = 600;
    private static final long LONGEST_WAIT_FOR_RETURNS_MS = 5_000;

    /** Servers that died at once are found out over one period of reports, and a tick. */
    private static final long LONGEST_WAIT_FOR_DEATHS_MS = States.REPORT_MS + 200;

    private boolean dying;
    private long firstDeathMs;
    private boolean returning;
    private long firstReturnMs;
    private long lastReturnMs;

    void serverReturned(long nowMs, boolean massOutage) {
        if (massOutage && !returning) {
            returning = true;
            firstReturnMs = nowMs;
        }
        lastReturnMs = nowMs;
    }

    boolean returning() {
        return returning;
    }

    /** Whether to put off recording deaths. */
    boolean stillDying(long nowMs, boolean moreSeemDead) {
        if (!dying) {
            firstDeathMs = nowMs;
        }
        dying = moreSeemDead && nowMs - firstDeathMs < LONGEST_WAIT_FOR_DEATHS_MS;
        return dying;
    }

    /** Whether to put off a plan. Each wait ends with a no, so servers that flap can't stop plans for good. */
    boolean stillReturning(long nowMs, boolean allUp) {
        returning &= !allUp && nowMs - lastReturnMs < QUIET_MS && nowMs - firstReturnMs < LONGEST_WAIT_FOR_RETURNS_MS;
        return returning;
    }
}
