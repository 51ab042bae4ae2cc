package dev.tarn.client.route;

/**
 * How long one server has lately kept a dataset's calls waiting. The news is old by the time that it is used, and all clients have the
 * same, so they would swing from one server to the next if they followed it strictly. See journal/replica-choice.md. Threads may
 * lose each other's updates, which does no harm.
 */
public final class Waits {
    private static final int SMOOTHING = 4;
    /** A server that reports this wait gets half its share of the calls. */
    private static final int HALVING_MICROS = 2000;
    /** So that it always gets some, which tell when that has passed. */
    private static final int LONGEST_MICROS = 10_000;
    /** An overdue call is held against its server until time has paid this off, or twenty punctual calls have. */
    private static final long DEBT_MS = 1000;

    private static final long PAID_BY_CALL_MS = DEBT_MS / 20;

    private int meanMicros;
    private long paidOffMs = Long.MIN_VALUE;
    private long chargedMs = Long.MIN_VALUE;

    /** The calls that one stall held up count once. */
    public void onAnswered(int waitedMicros, boolean overdue, long sentMs, long nowMs) {
        if (waitedMicros != 0 || meanMicros != 0) {
            meanMicros = ((SMOOTHING - 1) * meanMicros + Math.min(LONGEST_MICROS, waitedMicros)) / SMOOTHING;
        }
        if (overdue && sentMs > chargedMs) {
            chargedMs = nowMs;
            paidOffMs = Math.min(nowMs + DEBT_MS, Math.max(nowMs, paidOffMs)) + DEBT_MS;
        } else if (!overdue && nowMs < paidOffMs) {
            paidOffMs -= PAID_BY_CALL_MS;
        }
    }

    /** One hiccup is not enough. */
    boolean isOftenLate(long nowMs) {
        return nowMs + DEBT_MS < paidOffMs;
    }

    /** @param chance from 0 to 1 */
    boolean putsOff(float chance) {
        return chance * (HALVING_MICROS + meanMicros) > HALVING_MICROS;
    }
}
