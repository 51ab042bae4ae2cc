package dev.tarn.server.replica;

import dev.tarn.protocol.runtime.Freshness;

/**
 * How much of its stream a replica shows to a read whose session asks for no more. A busy replica shows a write 100 to
 * 200 ms after it has it. By then the others have it too, in all regions, so the session that sees it is refused by none.
 * A replica that is seldom read shows all at once. Reads move it on, so it needs no timer.
 *
 * @param position writes from this offset on may be left out
 * @param freshAsOfMs every write saved before this time is below the position
 */
public record Shown(long position, long freshAsOfMs, long nextPosition, long nextFreshAsOfMs, long sinceMs) {
    private static final long DELAY_MS = 100;

    static final Shown NOTHING = new Shown(0, Freshness.NEVER, 0, Freshness.NEVER, Freshness.NEVER);

    /** Given what the replica has now. */
    Shown at(long nowMs, long latestPosition, long latestFreshAsOfMs) {
        if (nowMs - sinceMs < DELAY_MS) {
            return this;
        }
        return nowMs - sinceMs < 2 * DELAY_MS
                ? new Shown(nextPosition, nextFreshAsOfMs, latestPosition, latestFreshAsOfMs, nowMs)
                : new Shown(latestPosition, latestFreshAsOfMs, latestPosition, latestFreshAsOfMs, nowMs);
    }
}
