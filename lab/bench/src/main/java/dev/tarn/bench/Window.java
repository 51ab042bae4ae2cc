package dev.tarn.bench;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/** Gathers the requests that were due in one stretch of a run. Thread-safe. */
final class Window {
    /** A failed or wrong read counts as this slow. */
    static final long WORST_MICROS = 60_000_000;

    private static final long LATE_MICROS = 2500;

    final Histogram readMicros = histogram();
    final Histogram lateMicros = histogram();
    final Histogram saveMicros = histogram();
    final Histogram readableMicros = histogram();
    final LongAdder keys = new LongAdder();
    final LongAdder failedReads = new LongAdder();
    final LongAdder wrongReads = new LongAdder();
    final LongAdder failedWrites = new LongAdder();
    final LongAccumulator maxLagMs = new LongAccumulator(Math::max, 0);
    volatile long serverCpuNanos;
    volatile long clientCpuNanos;
    private volatile String lastFailure = "";

    /** A window as it travels between machines. Histograms are in HdrHistogram's compressed form. */
    @SuppressWarnings("ArrayRecordComponent")
    record Saved(
            byte[] readMicros,
            byte[] saveMicros,
            byte[] readableMicros,
            long keys,
            long failedReads,
            long wrongReads,
            long failedWrites,
            long maxLagMs,
            long clientCpuNanos,
            String lastFailure) {}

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

    void noteFailure(Throwable failure) {
        lastFailure = String.valueOf(TarnException.from(failure).getMessage());
    }

    /** Empty if no request ended in an error. */
    String lastFailure() {
        return lastFailure;
    }

    Saved save() {
        return new Saved(
                encode(readMicros),
                encode(saveMicros),
                encode(readableMicros),
                keys.sum(),
                failedReads.sum(),
                wrongReads.sum(),
                failedWrites.sum(),
                maxLagMs.get(),
                clientCpuNanos,
                lastFailure);
    }

    synchronized void add(Saved other) {
        readMicros.add(decode(other.readMicros()));
        saveMicros.add(decode(other.saveMicros()));
        readableMicros.add(decode(other.readableMicros()));
        keys.add(other.keys());
        failedReads.add(other.failedReads());
        wrongReads.add(other.wrongReads());
        failedWrites.add(other.failedWrites());
        maxLagMs.accumulate(other.maxLagMs());
        clientCpuNanos += other.clientCpuNanos();
        if (!other.lastFailure().isEmpty()) {
            lastFailure = other.lastFailure();
        }
    }

    private static byte[] encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }

    private static Histogram decode(byte[] bytes) {
        try {
            return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), WORST_MICROS);
        } catch (DataFormatException | RuntimeException e) {
            throw new TarnException(ErrorCode.INVALID, "A result holds a damaged histogram", e);
        }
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
                millisAt(lateMicros, 99),
                lateMicros.getCountBetweenValues(LATE_MICROS, WORST_MICROS),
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
