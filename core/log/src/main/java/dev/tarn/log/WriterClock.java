package dev.tarn.log;

import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * The earliest that the log's time can be, as far as a writer has heard. A figure that is too high would let a write
 * land after the writer has given it up, and one that is too low has writes refused. Thread-safe.
 */
final class WriterClock {
    /** A reading that is vaguer would take too much of a write's patience. */
    private static final long USEFUL_WITHIN_MS = 3_000;

    /** Servers ask the log only now and then, so after a step they are wrong for some seconds. */
    private static final long HEARSAY_AFTER_MS = 6_000;

    private final LongSupplier monotonicMs;
    private volatile OptionalLong offsetMs = OptionalLong.empty();
    private long hearsayFromMs = Long.MIN_VALUE;

    WriterClock(LongSupplier monotonicMs) {
        this.monotonicMs = monotonicMs;
    }

    /** Empty until it has been {@link #told}. */
    OptionalLong nowMs() {
        OptionalLong offset = offsetMs;
        return offset.isEmpty() ? offset : OptionalLong.of(monotonicMs.getAsLong() + offset.getAsLong());
    }

    /** From someone else: the log's clock showed this time at most so long ago. */
    synchronized void told(long logMs, long withinMs) {
        if (offsetMs.isEmpty()) {
            offsetMs = OptionalLong.of(logMs - monotonicMs.getAsLong());
        } else if (monotonicMs.getAsLong() >= hearsayFromMs) {
            take(logMs, withinMs);
        }
    }

    /** The same from the log itself. */
    synchronized void saw(long logMs, long withinMs) {
        if (offsetMs.isPresent() && take(logMs, withinMs)) {
            hearsayFromMs = monotonicMs.getAsLong() + HEARSAY_AFTER_MS;
        }
    }

    /** False if the reading is too vague to rule out that the figure is too high. */
    private boolean take(long logMs, long withinMs) {
        long lowestMs = logMs - monotonicMs.getAsLong();
        long knownMs = offsetMs.getAsLong();
        boolean useful = withinMs <= USEFUL_WITHIN_MS;
        if (lowestMs > knownMs || (useful && lowestMs + withinMs < knownMs)) {
            offsetMs = OptionalLong.of(lowestMs);
        }
        return useful;
    }
}
