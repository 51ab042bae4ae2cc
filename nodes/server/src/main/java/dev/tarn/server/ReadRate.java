package dev.tarn.server;

import dev.tarn.protocol.runtime.Loop;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;

/** How fast keys are read. It is taken from the read path's counter, and so adds nothing to that path. */
final class ReadRate {
    private static final long WINDOW_MS = 2_000;

    private final MeterRegistry meters;
    private final Loop loop;
    private long windowStartMs;
    private long keysAtStart;
    private long keysPerSecond;

    ReadRate(MeterRegistry meters, Loop loop) {
        this.meters = meters;
        this.loop = loop;
        windowStartMs = loop.nowMs();
    }

    /** Over the last whole window. */
    long keysPerSecond() {
        long elapsedMs = loop.nowMs() - windowStartMs;
        if (elapsedMs >= WINDOW_MS) {
            long keys = keysRead();
            keysPerSecond = (keys - keysAtStart) * 1000 / elapsedMs;
            keysAtStart = keys;
            windowStartMs += elapsedMs;
        }
        return keysPerSecond;
    }

    private long keysRead() {
        Meter counter = meters.find("tarn.read.keys").meter();
        return counter == null ? 0 : (long) counter.measure().iterator().next().getValue();
    }
}
