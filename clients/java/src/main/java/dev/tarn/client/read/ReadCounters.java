package dev.tarn.client.read;

import dev.tarn.client.ReadMetrics;
import dev.tarn.protocol.ErrorCode;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Counts what {@link ReadMetrics} reports. It uses no metrics library, since an application has its own. Thread-safe. */
public final class ReadCounters {
    private static final long STALE_MS = 10_000;
    private static final long[] BOUNDS_NANOS = ReadMetrics.LATENCY_BOUNDS_MS.stream()
            .mapToLong(ms -> (long) (ms * 1e6))
            .toArray();

    final LongAdder confirmedKeys = new LongAdder();
    final LongAdder cachedKeys = new LongAdder();
    final LongAdder calls = new LongAdder();
    final LongAdder repeatedCalls = new LongAdder();
    final LongAdder remoteCalls = new LongAdder();

    private final LongAdder keys = new LongAdder();
    private final LongAdder staleReads = new LongAdder();
    private final List<LongAdder> latencies = adders(BOUNDS_NANOS.length);
    private final List<LongAdder> failures = adders(ErrorCode.values().length);

    void answered(int distinctKeys, long lagMs, long tookNanos) {
        int found = Arrays.binarySearch(BOUNDS_NANOS, tookNanos);
        latencies.get(found < 0 ? ~found : found).increment();
        keys.add(distinctKeys);
        if (lagMs > STALE_MS) {
            staleReads.increment();
        }
    }

    @SuppressWarnings("EnumOrdinal")
    LongAdder failures(ErrorCode code) {
        return failures.get(code.ordinal());
    }

    ReadMetrics snapshot() {
        List<Long> counts = latencies.stream().map(LongAdder::sum).toList();
        return new ReadMetrics(
                counts.stream().mapToLong(Long::longValue).sum(),
                keys.sum(),
                confirmedKeys.sum(),
                cachedKeys.sum(),
                staleReads.sum(),
                byCode(code -> failures(code).sum()),
                calls.sum(),
                repeatedCalls.sum(),
                remoteCalls.sum(),
                counts);
    }

    /** Leaves out the zeros. */
    public static Map<ErrorCode, Long> byCode(ToLongFunction<ErrorCode> count) {
        Map<ErrorCode, Long> counts = new EnumMap<>(ErrorCode.class);
        for (ErrorCode code : ErrorCode.values()) {
            counts.put(code, count.applyAsLong(code));
        }
        counts.values().removeIf(value -> value == 0);
        return Collections.unmodifiableMap(counts);
    }

    private static List<LongAdder> adders(int count) {
        return Stream.generate(LongAdder::new).limit(count).toList();
    }
}
