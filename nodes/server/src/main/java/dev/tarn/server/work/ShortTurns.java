package dev.tarn.server.work;

import dev.tarn.protocol.runtime.ThreadRank;
import java.util.concurrent.locks.LockSupport;

/**
 * A lower thread that has got the core keeps it from reads for one or two timer ticks, unless it sleeps. Yielding would cost it
 * its share. See journal/scoring.md.
 */
final class ShortTurns {
    private static final long TURN_NANOS = 700_000;
    private static final ThreadLocal<Long> USED_NANOS = ThreadLocal.withInitial(() -> 0L);

    private ShortTurns() {}

    /** Call it between jobs, with the time that the last one took. */
    static void giveWayAfter(long nanos) {
        if (ThreadRank.isLowered()) {
            long used = USED_NANOS.get() + nanos;
            USED_NANOS.set(used % TURN_NANOS);
            if (used >= TURN_NANOS) {
                LockSupport.parkNanos(1);
            }
        }
    }
}
