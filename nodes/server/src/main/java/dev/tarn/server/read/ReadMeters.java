package dev.tarn.server.read;

import dev.tarn.protocol.get.ShedException;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What the read path counts. */
final class ReadMeters {
    private static final int FEWEST_FOR_P90 = 10;

    final Counter shed;
    final Counter cold;
    final Counter coldKeys;

    private final Clock clock;
    private final Counter requests;
    private final Counter keys;
    private final Counter bytes;
    private final Timer latency;
    private final Recorder recentMicros = new Recorder(2);
    private Histogram period = recentMicros.getIntervalHistogram();

    ReadMeters(MeterRegistry registry) {
        clock = registry.config().clock();
        requests = registry.counter("tarn.read.requests");
        keys = registry.counter("tarn.read.keys");
        bytes = registry.counter("tarn.read.bytes");
        shed = registry.counter("tarn.read.shed");
        cold = registry.counter("tarn.read.cold");
        coldKeys = registry.counter("tarn.read.cold.keys");
        latency = Timer.builder("tarn.read.latency")
                .serviceLevelObjectives(LongStream.of(50, 100, 250, 500, 1000, 2500, 5000, 20_000, 100_000)
                        .mapToObj(micros -> Duration.ofNanos(micros * 1000))
                        .toArray(Duration[]::new))
                .register(registry);
    }

    /** Counts a refusal. */
    ShedException shed(String cause, int cutoff, boolean ofPrefix) {
        shed.increment();
        return new ShedException(cause, cutoff, ofPrefix);
    }

    /** Counts a line's refusal. */
    ShedException shed(int cutoff, boolean ofPrefix) {
        String cause = ofPrefix
                ? "These keys' prefix is read so often that it holds up other reads, so it is limited"
                : "The server has more reads than it can finish";
        return shed(cause, cutoff, ofPrefix);
    }

    long keysRead() {
        return (long) keys.count();
    }

    long nanoTime() {
        return clock.monotonicTime();
    }

    /** For requests that were answered together, and took one time, which it returns. */
    long record(int requestCount, int keyCount, long byteCount, long startNanos, long waitedNanos) {
        long nanos = nanoTime() - startNanos;
        requests.increment(requestCount);
        keys.increment(keyCount);
        bytes.increment((double) byteCount);
        // Never exactly a bucket's bound, whose rare branch would throw this compiled code away.
        latency.record(nanos | 1, TimeUnit.NANOSECONDS);
        recentMicros.recordValue(Math.max(1, (nanos + waitedNanos) / 1000));
        return nanos;
    }

    /** Of the reads since the last call. For a few it is a lower percentile, since theirs would be the slowest one. */
    synchronized long p99Micros() {
        period = recentMicros.getIntervalHistogram(period);
        long reads = period.getTotalCount();
        return period.getValueAtPercentile(reads < FEWEST_FOR_P90 ? 50 : reads < 10 * FEWEST_FOR_P90 ? 90 : 99);
    }
}
