package dev.tarn.protocol;

/** The buckets in which servers report their reads' times, so that controllers can add them up. Each doubles the last. */
public final class LatencyBuckets {
    public static final int COUNT = 20;

    private static final int FIRST_NANOS_BITS = 14;

    private LatencyBuckets() {}

    public static int of(long nanos) {
        return Math.min(COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos) >>> FIRST_NANOS_BITS));
    }

    /** Interpolated within its bucket, and 0 without any requests. */
    public static long percentileMicros(double[] requests, double fraction) {
        double left = 0;
        for (double count : requests) {
            left += count * fraction;
        }
        for (int bucket = 0; bucket < COUNT; bucket++) {
            if (requests[bucket] > 0 && left <= requests[bucket]) {
                long end = 1L << (FIRST_NANOS_BITS + bucket);
                long start = bucket == 0 ? 0 : end / 2;
                return (long) Math.ceil((start + (end - start) * left / requests[bucket]) / 1000);
            }
            left -= requests[bucket];
        }
        return 0;
    }
}
