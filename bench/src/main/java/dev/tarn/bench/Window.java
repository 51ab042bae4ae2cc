package dev.tarn.bench;

import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Gathers the requests that were due in one stretch of a run. Thread-safe. */
final class Window {
    /** A failed or wrong read counts as this slow. */
    static final long WORST_MICROS = 60_000_000;

    final Histogram readMicros = histogram();
    final Histogram saveMicros = histogram();
    final Histogram readableMicros = histogram();
    final LongAdder keys = new LongAdder();
    final LongAdder failedReads = new LongAdder();
    final LongAdder wrongReads = new LongAdder();
    final LongAdder failedWrites = new LongAdder();
    final LongAccumulator maxLagMs = new LongAccumulator(Math::max, 0);
    volatile long serverCpuNanos;
    volatile long clientCpuNanos;

    private static Histogram histogram() {
        return new AtomicHistogram(WORST_MICROS, 2);
    }

    static void recordSince(Histogram histogram, long startNanos) {
        histogram.recordValue(Math.clamp((System.nanoTime() - startNanos) / 1000, 0, WORST_MICROS));
    }

    void countUnanswered(LongAdder cause) {
        cause.increment();
        readMicros.recordValue(WORST_MICROS);
    }

    WindowReport report(int fromSecond, int seconds) {
        double keyCount = Math.max(1, keys.sum());
        return new WindowReport(
                fromSecond,
                readMicros.getTotalCount(),
                keys.sum() / seconds,
                millisAt(readMicros, 50),
                millisAt(readMicros, 99),
                millisAt(readMicros, 99.9),
                failedReads.sum(),
                wrongReads.sum(),
                maxLagMs.get(),
                Math.round(serverCpuNanos / keyCount),
                Math.round(clientCpuNanos / keyCount),
                saveMicros.getTotalCount() / seconds,
                failedWrites.sum(),
                millisAt(saveMicros, 99),
                millisAt(readableMicros, 99),
                millisAt(readableMicros, 100));
    }

    private static double millisAt(Histogram micros, double percentile) {
        return micros.getValueAtPercentile(percentile) / 1000.0;
    }
}
