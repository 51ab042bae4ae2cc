package dev.tarn.server;

import dev.tarn.protocol.runtime.Loop;
import java.util.function.LongSupplier;

/**
 * Adds the wait for a core to the reads' own time, which starts only once they have one. It measures how late timers
 * fire, and only while there are reads. Call it on the loop alone.
 */
final class CoreWait {
    private static final long PERIOD_MS = 20;

    private final Loop loop;
    private final LongSupplier nanoTime;
    private final LongSupplier readP99Micros;
    private boolean reading;
    private boolean timing;
    private long worstMicros;
    private long secondWorstMicros;

    CoreWait(Loop loop, LongSupplier nanoTime, LongSupplier readP99Micros) {
        this.loop = loop;
        this.nanoTime = nanoTime;
        this.readP99Micros = readP99Micros;
    }

    /** 0 when idle. It takes the second worst wait since the last call, so that one collection doesn't count. */
    long readDelayMicros() {
        long ownMicros = readP99Micros.getAsLong();
        long waitMicros = secondWorstMicros;
        worstMicros = 0;
        secondWorstMicros = 0;
        reading = ownMicros > 0;
        if (!timing) {
            time();
        }
        return reading ? Math.max(ownMicros, waitMicros) : 0;
    }

    private void time() {
        timing = reading;
        if (timing) {
            long dueNanos = nanoTime.getAsLong() + PERIOD_MS * 1_000_000;
            loop.schedule(PERIOD_MS, () -> {
                long lateMicros = (nanoTime.getAsLong() - dueNanos) / 1000;
                secondWorstMicros = Math.max(secondWorstMicros, Math.min(worstMicros, lateMicros));
                worstMicros = Math.max(worstMicros, lateMicros);
                time();
            });
        }
    }
}
