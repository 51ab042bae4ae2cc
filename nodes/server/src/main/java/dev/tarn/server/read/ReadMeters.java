package dev.tarn.server.read;

import dev.tarn.net.Turns;
import io.micrometer.core.instrument.Clock;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.DistributionStatisticConfig;
import io.micrometer.core.instrument.distribution.TimeWindowPercentileHistogram;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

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
    private final TimeWindowPercentileHistogram recentMicros;
    private long countAtLastCall;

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
        recentMicros = new TimeWindowPercentileHistogram(
                clock,
                DistributionStatisticConfig.builder()
                        .percentiles(0.5, 0.9, 0.99)
                        .expiry(Duration.ofSeconds(2))
                        .bufferLength(2)
                        .build()
                        .merge(DistributionStatisticConfig.DEFAULT),
                false);
    }

    long keysRead() {
        return (long) keys.count();
    }

    long nanoTime() {
        return clock.monotonicTime();
    }

    /** For requests that were answered together, and took one time, which it returns. */
    long record(int requestCount, int keyCount, long byteCount, long startNanos) {
        long nanos = nanoTime() - startNanos;
        requests.increment(requestCount);
        keys.increment(keyCount);
        bytes.increment((double) byteCount);
        latency.record(nanos, TimeUnit.NANOSECONDS);
        recentMicros.recordLong((nanos + Turns.ofThisThread().waitedNanos()) / 1000);
        return nanos;
    }

    /** With few reads since the last call it is a lower percentile, since theirs would be the one slowest read. */
    long p99Micros() {
        long count = latency.count();
        long reads = count - countAtLastCall;
        countAtLastCall = count;
        int percentile = reads < FEWEST_FOR_P90 ? 0 : reads < 10 * FEWEST_FOR_P90 ? 1 : 2;
        return (long) recentMicros
                .takeSnapshot(0, 0, 0)
                .percentileValues()[percentile]
                .value();
    }
}
