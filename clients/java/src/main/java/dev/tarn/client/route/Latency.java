package dev.tarn.client.route;

import dev.tarn.client.overload.ReadWindow;

/** How long a region's servers usually take to answer this client, and so when an answer is overdue. */
public final class Latency {
    private static final double QUANTILE = 0.9;
    private static final double STEP = 0.1;
    private static final double FLOOR_MS = 0.25;
    /** Two ticks of the clock, so that at least one whole millisecond has passed. */
    private static final long MIN_PATIENCE_MS = 2;

    /** A collection or another thread's time slice holds a healthy server up for less. */
    private static final long HICCUP_MS = 10;

    /** Servers shed reads before a long queue has stood for this long. */
    private static final long LONGER_ROUTE_AFTER_MS = 5_000;

    /** Two such spans are compared. Their reads were sent before any answer could tell the client to hold back. */
    private static final long SPAN_MS = 200;

    /** A queue that comes in at a tenth more or less than it goes out changes by this much in a span. */
    private static final long LEVEL_MS = SPAN_MS / 10;

    /** Less than half of being late, since the way there and the way back each add their part. */
    private static final long LEAP_MS = 200;

    /** Well above {@link #LEVEL_MS}, or a queue that the window holds level would pass for a route, again and again. */
    private static final long SMALL_LEAP_MS = 40;

    /** Under overload, windows that close and open make answers leap too. So a small leap counts only after a calm. */
    private static final long CALM_MS = 10_000;

    /** Bounds the queue on a link that reads themselves have filled. */
    private static final long LONGEST_ROUTE_MS = 2_000;

    private static final long NEVER = Long.MAX_VALUE;

    /** A running estimate of the quantile. Threads may lose each other's updates, which does no harm. */
    private volatile double usualMs;

    private volatile long quickestMs = Long.MAX_VALUE;
    private volatile long latestMs;

    private volatile long longerRouteMs;
    private final Lateness farLate = new Lateness(ReadWindow.JAM_WAIT_MS, LEAP_MS, 0, 0, LONGER_ROUTE_AFTER_MS);
    private final Lateness late = new Lateness(SMALL_LEAP_MS, SMALL_LEAP_MS, SPAN_MS, CALM_MS, NEVER);

    Latency(boolean local) {
        usualMs = local ? 2 : 80;
    }

    public void record(long latencyMs, long nowMs) {
        followRoute(latencyMs, nowMs);
        if (latencyMs != latestMs) {
            latestMs = latencyMs;
        }
        recordRoundTrip(latencyMs);
        double before = usualMs;
        double after = Math.max(FLOOR_MS, before * (1 + STEP * (latencyMs > before ? QUANTILE : QUANTILE - 1)));
        if (after != before) {
            usualMs = after;
        }
    }

    /**
     * If all answers are very late, and none is shed, the way may have grown longer, which waiting won't mend. A queue
     * builds up by degrees, and after a stall it shrinks or grows. So answers that leap and then stay level show it at
     * once, and any others after some seconds. Answers that are less late show it only by such a leap.
     */
    private void followRoute(long latencyMs, long nowMs) {
        if (latencyMs < longerRouteMs) {
            longerRouteMs = latencyMs;
        }
        farLate.record(latencyMs, nowMs);
        late.record(latencyMs, nowMs);
    }

    public void onShed() {
        farLate.end();
        late.end();
    }

    /** A run of answers that are all late by at least so much. */
    private final class Lateness {
        private final long lateMs;
        private final long leapMs;
        private final long settleMs;
        private final long calmMs;
        private final long routeAfterMs;

        private volatile long sinceMs = NEVER;
        private volatile long lastTimelyMs;
        private volatile long calmFromMs = Long.MIN_VALUE;
        private volatile boolean afterCalm;
        // The quickest late answers.
        private volatile long inFirstSpanMs;
        private volatile long afterFirstSpanMs;

        /**
         * @param settleMs the first answers have come a longer way back, but not there. Those of this long are left out
         * @param calmMs how long no run must have outlasted that, for a leap to count
         * @param routeAfterMs how long a run must last that didn't leap and stay level
         */
        Lateness(long lateMs, long leapMs, long settleMs, long calmMs, long routeAfterMs) {
            this.calmMs = calmMs;
            this.settleMs = settleMs;
            this.lateMs = lateMs;
            this.leapMs = leapMs;
            this.routeAfterMs = routeAfterMs;
        }

        void record(long latencyMs, long nowMs) {
            if (latencyMs < distanceMs() + lateMs) {
                end();
                return;
            }
            if (sinceMs == NEVER) {
                lastTimelyMs = latestMs;
                afterCalm = nowMs >= calmFromMs;
                inFirstSpanMs = NEVER;
                afterFirstSpanMs = NEVER;
                sinceMs = nowMs + settleMs;
            }
            if (nowMs < sinceMs) {
                return;
            }
            calmFromMs = nowMs + calmMs;
            if (inFirstSpanMs == NEVER) {
                inFirstSpanMs = latencyMs;
                sinceMs = nowMs;
            } else if (nowMs - sinceMs < SPAN_MS) {
                inFirstSpanMs = Math.min(inFirstSpanMs, latencyMs);
            } else {
                afterFirstSpanMs = Math.min(afterFirstSpanMs, latencyMs);
                long quickestLateMs = Math.min(inFirstSpanMs, afterFirstSpanMs);
                boolean leapt = afterCalm
                        && quickestLateMs - lastTimelyMs >= leapMs
                        && Math.abs(afterFirstSpanMs - inFirstSpanMs) <= LEVEL_MS;
                if (nowMs - sinceMs >= (leapt ? 2 * SPAN_MS : routeAfterMs)) {
                    longerRouteMs = Math.min(quickestLateMs, LONGEST_ROUTE_MS);
                    end();
                }
            }
        }

        void end() {
            if (sinceMs != NEVER) {
                sinceMs = NEVER;
            }
        }
    }

    /** The part of an answer's time that no queue explains. */
    public long distanceMs() {
        return Math.max(quickestMs(), longerRouteMs);
    }

    /** For an answer that took no work, and so says nothing about the usual time. */
    void recordRoundTrip(long latencyMs) {
        if (latencyMs < quickestMs) {
            quickestMs = latencyMs;
        }
    }

    public boolean isMeasured() {
        return quickestMs != Long.MAX_VALUE;
    }

    /** The bare round trip, as far as it is known. */
    public long quickestMs() {
        return Math.min(quickestMs, patienceMs());
    }

    /** Whether the latest answer took about as long. When a queue builds up, that shows it before the quantile does. */
    public boolean isLikeLatest(long ageMs) {
        return ageMs < 2 * latestMs;
    }

    public long patienceMs() {
        return MIN_PATIENCE_MS + (long) (2 * usualMs);
    }

    /** An answer that takes longer counts against its server. */
    public long hiccupMs() {
        return HICCUP_MS + patienceMs();
    }
}
