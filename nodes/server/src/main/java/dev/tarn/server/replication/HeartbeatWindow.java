package dev.tarn.server.replication;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Paces the heartbeats that stand in for proofs, or expire values. Proofs may have stopped because the log is overloaded, and an append costs it far
 * more. So a server sends only a few each second, and earns more with each that is saved quickly. It lives on the loop.
 */
final class HeartbeatWindow {
    static final int FEWEST_PER_BEAT = 4;
    private static final int EARNED_PER_SAVE = 2;

    private final LongSupplier clockMs;
    private final SequencedSet<BooleanSupplier> waiting = new LinkedHashSet<>();
    private long beat = Long.MIN_VALUE;
    private int allowed;
    private int earned;

    HeartbeatWindow(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** The sender keeps its place if it is waiting already. In its turn it returns whether it still had one to send. */
    void offer(BooleanSupplier sender) {
        waiting.add(sender);
        followClock();
        release();
    }

    void saved(long sentMs) {
        followClock();
        if (clockMs.getAsLong() - sentMs <= Timing.STALE_MS) {
            earned += EARNED_PER_SAVE;
            allowed += EARNED_PER_SAVE;
            release();
        }
    }

    private void followClock() {
        long now = Math.floorDiv(clockMs.getAsLong(), LogReader.HEARTBEAT_MS);
        if (now != beat) {
            allowed = FEWEST_PER_BEAT + (now == beat + 1 ? earned : 0);
            earned = 0;
            beat = now;
        }
    }

    private void release() {
        while (allowed > 0 && !waiting.isEmpty()) {
            if (waiting.removeFirst().getAsBoolean()) {
                allowed--;
            }
        }
    }
}
