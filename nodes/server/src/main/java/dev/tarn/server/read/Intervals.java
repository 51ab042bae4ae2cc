package dev.tarn.server.read;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Halts a {@link Rehearsal} while the server has work that ends an outage, from which it would take most of a core. */
final class Intervals {
    /** In all, so that one replica's long catch-up doesn't keep the whole server from being ready. */
    static final long LONGEST_MS = 30_000;

    private static final long LOOK_MS = 10;
    /** One job leads to the next, with a wait for the log between them. */
    private static final int IDLE_LOOKS = 10;

    private final BooleanSupplier starting;
    private final LongSupplier clockMs;
    private final LongConsumer sleepMs;
    private long haltedMs;

    Intervals(BooleanSupplier starting, LongSupplier clockMs, LongConsumer sleepMs) {
        this.starting = starting;
        this.clockMs = clockMs;
        this.sleepMs = sleepMs;
    }

    /** Returns once the rehearsal may go on. */
    void sitOut() {
        for (int left = starting.getAsBoolean() ? IDLE_LOOKS : 0; left > 0 && haltedMs < LONGEST_MS; ) {
            long beforeMs = clockMs.getAsLong();
            sleepMs.accept(LOOK_MS);
            haltedMs += clockMs.getAsLong() - beforeMs;
            left = starting.getAsBoolean() ? IDLE_LOOKS : left - 1;
        }
    }

    /** A clock that stands still in the intervals. */
    long nowMs() {
        return clockMs.getAsLong() - haltedMs;
    }
}
