package dev.tarn.client;

import dev.tarn.client.read.ReadCounters;
import dev.tarn.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One client's reads of one dataset. All counts are totals since the client started.
 *
 * @param reads that were answered
 * @param keys of those reads, each counted once however often a read named it
 * @param confirmedKeys whose values a server confirmed in place of sending them
 * @param cachedKeys that a cache answered without a server
 * @param staleReads answered with a lag of over 10 s
 * @param failures reads that failed, by cause
 * @param calls messages to servers
 * @param repeatedCalls those after a read's first: hedges, failovers, and reads of a newer version
 * @param remoteCalls those to another region
 * @param latencyCounts answered reads by their time, for each of {@link #LATENCY_BOUNDS_MS} those above the bound before
 */
public record ReadMetrics(
        long reads,
        long keys,
        long confirmedKeys,
        long cachedKeys,
        long staleReads,
        Map<ErrorCode, Long> failures,
        long calls,
        long repeatedCalls,
        long remoteCalls,
        List<Long> latencyCounts) {

    @SuppressWarnings("ImmutableMemberCollection")
    public static final List<Double> LATENCY_BOUNDS_MS = List.of(
            0.1,
            0.25,
            0.5,
            1.0,
            2.0,
            3.0,
            5.0,
            10.0,
            25.0,
            50.0,
            100.0,
            250.0,
            1000.0,
            10_000.0,
            Double.POSITIVE_INFINITY);

    /** A time that this share of the answered reads stayed within: one of the bounds, or 0 if there were none. */
    public double latencyMs(double quantile) {
        long left = (long) Math.ceil(
                quantile * latencyCounts.stream().mapToLong(Long::longValue).sum());
        int bucket = 0;
        for (; left > 0 && bucket < latencyCounts.size(); bucket++) {
            left -= latencyCounts.get(bucket);
        }
        return bucket == 0 ? 0 : LATENCY_BOUNDS_MS.get(bucket - 1);
    }

    /** What has happened since an earlier snapshot. */
    public ReadMetrics minus(ReadMetrics earlier) {
        return new ReadMetrics(
                reads - earlier.reads,
                keys - earlier.keys,
                confirmedKeys - earlier.confirmedKeys,
                cachedKeys - earlier.cachedKeys,
                staleReads - earlier.staleReads,
                ReadCounters.byCode(code -> failures.getOrDefault(code, 0L) - earlier.failures.getOrDefault(code, 0L)),
                calls - earlier.calls,
                repeatedCalls - earlier.repeatedCalls,
                remoteCalls - earlier.remoteCalls,
                IntStream.range(0, latencyCounts.size())
                        .mapToObj(bucket -> latencyCounts.get(bucket) - earlier.latencyCounts.get(bucket))
                        .toList());
    }
}
