package dev.tarn.broker.kafka;

import java.util.HashMap;
import java.util.Map;

/**
 * Limits the connections of pushes and refills by how long the streams' fetches take. Sixteen connections for one push would take
 * a full link from the streams, and no setting can say how full a shared link is. See journal/log-windows.md. The caller locks.
 */
final class LiveDelay {
    private static final long PERIOD_MS = 500;

    /** Beyond the quickest. */
    private static final long LATE_MS = 150;

    private static final int FIRST_WIDTH = 4;
    private static final int LATE_ONE_IN = 4;
    private static final long SHORTEST_HOLD_MS = 1_000;
    private static final long LONGEST_HOLD_MS = 60_000;
    private static final long QUICKEST_KEPT_MS = 60_000;

    private record Quickest(long tookMs, long atMs) {}

    private final Map<Integer, Quickest> byLeader = new HashMap<>();
    private int widest = FIRST_WIDTH;
    private int answers;
    private int late;
    private long periodFromMs;
    private long holdMs = SHORTEST_HOLD_MS;
    private long heldFromMs;

    LiveDelay(long nowMs) {
        periodFromMs = nowMs;
        heldFromMs = nowMs;
    }

    int widest() {
        return widest;
    }

    /**
     * Takes a stream fetcher's answer.
     *
     * @param busyWidth of the widest lane that carries a push or a refill now, or 0
     */
    void answered(int leader, long tookMs, int busyWidth, long nowMs) {
        Quickest quickest = byLeader.merge(
                leader,
                new Quickest(tookMs, nowMs),
                (known, now) -> known.tookMs < tookMs && nowMs - known.atMs < QUICKEST_KEPT_MS ? known : now);
        answers++;
        late += tookMs > quickest.tookMs + LATE_MS ? 1 : 0;
        if (nowMs - periodFromMs >= PERIOD_MS) {
            judge(late * LATE_ONE_IN > answers, busyWidth, nowMs);
            periodFromMs = nowMs;
            answers = 0;
            late = 0;
        }
    }

    private void judge(boolean delayed, int busyWidth, long nowMs) {
        if (delayed && busyWidth > 1) {
            widest = busyWidth / 2;
            holdMs = Math.min(LONGEST_HOLD_MS, 2 * holdMs);
        }
        if (delayed || busyWidth < widest) {
            heldFromMs = nowMs;
        } else if (nowMs - heldFromMs >= holdMs) {
            widest = Math.min(FetchLanes.WIDEST, 2 * widest);
            holdMs = Math.max(SHORTEST_HOLD_MS, holdMs * 3 / 4);
            heldFromMs = nowMs;
        }
    }
}
