package dev.tarn.server.read;

import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whether a {@link Rehearsal} should have another round: until the compiler has caught up with it. Clients avoid the
 * server meanwhile. If they keep it busy all the same, they have nowhere else to go, and rehearsing only slows them down.
 */
final class WarmUp implements IntPredicate {
    static final int FEWEST_ROUNDS = 120;
    static final long LONGEST_MS = 20_000;
    static final long STRETCH_MS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final double QUIET_COMPILER_SHARE = 0.1;
    private static final long BUSY_KEYS_PER_MS = 20;
    /** Clients take a moment to hear that the server is warming. */
    private static final int BUSY_STRETCHES = 3;

    private final LongSupplier clockMs;
    private final LongSupplier compiledMs;
    private final LongSupplier keysRead;
    private final long startMs;

    private long stretchStartMs;
    private long compiledMsBefore;
    private long keysBefore;
    private int busyStretches;

    /** The compiler's time and the real service's keys are running totals. */
    WarmUp(LongSupplier clockMs, LongSupplier compiledMs, LongSupplier keysRead) {
        this.clockMs = clockMs;
        this.compiledMs = compiledMs;
        this.keysRead = keysRead;
        startMs = clockMs.getAsLong();
        beginStretch(startMs);
    }

    @Override
    public boolean test(int round) {
        long nowMs = clockMs.getAsLong();
        long stretchMs = nowMs - stretchStartMs;
        if (stretchMs < STRETCH_MS) {
            return true;
        }
        boolean compiled =
                round >= FEWEST_ROUNDS && compiledMs.getAsLong() - compiledMsBefore < QUIET_COMPILER_SHARE * stretchMs;
        busyStretches = keysRead.getAsLong() - keysBefore > BUSY_KEYS_PER_MS * stretchMs ? busyStretches + 1 : 0;
        beginStretch(nowMs);
        if (!compiled && busyStretches < BUSY_STRETCHES && nowMs - startMs < LONGEST_MS) {
            return true;
        }
        LOG.info(
                "Warmed up for {} ms{}", nowMs - startMs, compiled ? "" : ", and stopped before the compiler was done");
        return false;
    }

    private void beginStretch(long nowMs) {
        stretchStartMs = nowMs;
        compiledMsBefore = compiledMs.getAsLong();
        keysBefore = keysRead.getAsLong();
    }
}
