package dev.tarn.log;

import dev.tarn.protocol.runtime.Drift;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The earliest that the log's time can be, as far as a writer has heard. A figure that is too high would let a write
 * land after the writer has given it up, and one that is too low has writes refused. Thread-safe.
 */
final class WriterClock {
    /** A reading that is vaguer would take too much of a write's patience. */
    private static final long USEFUL_WITHIN_MS = 3_000;

    /** Servers ask the log only now and then, so after a step they are wrong for some seconds. */
    private static final long HEARSAY_AFTER_MS = 6_000;

    /** A figure that is older has fallen so far behind that it takes much of a write's patience. */
    private static final long STALE_AFTER_MS = 10_000;

    /** Outlasts a poll for the control state, which brings a reading. */
    private static final long AWAITED_MS = 1_500;

    /** A guess is the writer's own wall clock, and so runs at its pace. */
    private record Reading(long logMs, long heardMs, boolean isGuess) {
        long at(long monotonicMs) {
            long elapsedMs = monotonicMs - heardMs;
            return logMs + (isGuess ? elapsedMs : Drift.atLeast(elapsedMs));
        }
    }

    private final LongSupplier monotonicMs;
    private volatile @Nullable Reading reading;
    private long hearsayFromMs = Long.MIN_VALUE;
    private long staleHeardMs = Long.MIN_VALUE;
    private long awaitedUntilMs;

    WriterClock(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** Empty until it has been {@link #told}. */
    OptionalLong nowMs() {
        Reading known = reading;
        return known == null ? OptionalLong.empty() : OptionalLong.of(known.at(monotonicMs.getAsLong()));
    }

    /** Whether a write should wait for a better figure, as after a pause of this process. That is so only once for each stale one. */
    boolean awaitsReading() {
        Reading known = reading;
        long nowMs = monotonicMs.getAsLong();
        if (known == null || known.isGuess || nowMs - known.heardMs < STALE_AFTER_MS) {
            return false;
        }
        synchronized (this) {
            if (staleHeardMs != known.heardMs) {
                staleHeardMs = known.heardMs;
                awaitedUntilMs = nowMs + AWAITED_MS;
            }
            return nowMs < awaitedUntilMs;
        }
    }

    /** From someone else: the log's clock showed this time at most so long ago. The first call gives only a guess. */
    synchronized void told(long logMs, long withinMs) {
        Reading known = reading;
        if (known == null) {
            reading = new Reading(logMs, monotonicMs.getAsLong(), true);
        } else if (monotonicMs.getAsLong() >= hearsayFromMs) {
            take(known, logMs, withinMs);
        }
    }

    /** The same from the log itself. */
    synchronized void saw(long logMs, long withinMs) {
        Reading known = reading;
        if (known != null && take(known, logMs, withinMs)) {
            hearsayFromMs = monotonicMs.getAsLong() + HEARSAY_AFTER_MS;
        }
    }

    /** False if the reading is too vague to rule out that the figure is too high. */
    private boolean take(Reading known, long logMs, long withinMs) {
        long heardMs = monotonicMs.getAsLong();
        long knownMs = known.at(heardMs);
        boolean useful = withinMs <= USEFUL_WITHIN_MS;
        if (logMs > knownMs || (useful && (known.isGuess || logMs + withinMs < knownMs))) {
            reading = new Reading(logMs, heardMs, false);
        }
        return useful;
    }
}
