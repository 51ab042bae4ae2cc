package dev.tarn.server.work;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/**
 * Tells reads that copies have slowed from reads that are slow anyway, as on a crowded machine or a cold disk. Holding
 * copies back helps only the first kind. It learns the reads' own latency whenever copies are absent or at their
 * floor, and forgets it after a while, so that a long copy slows down now and then to measure it again.
 */
public final class ReadBaseline {
    /** Time in the server alone, which leaves the network and the client their share of 5 ms. */
    private static final long SLOW_MICROS = 2_000;

    private static final long REMEMBERED_MS = 30_000;
    private static final int SAMPLES = 8;
    /** A burst of copying leaves work behind, such as pages to write, which the first quiet period still pays for. */
    private static final int SETTLING_PERIODS = 1;

    private static final double TOLERANCE = 1.25;

    private record Sample(long p99Micros, long atMs) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private int quietPeriods;

    /**
     * Judges the reads of one period.
     *
     * @param p99Micros 0 if there were none
     * @param copying whether copies ran faster than their floor
     */
    public boolean slowedByCopies(long p99Micros, boolean copying, long nowMs) {
        samples.removeIf(sample -> nowMs - sample.atMs() > REMEMBERED_MS);
        quietPeriods = copying ? 0 : Math.min(quietPeriods + 1, SETTLING_PERIODS + 1);
        if (quietPeriods > SETTLING_PERIODS && p99Micros > 0) {
            samples.add(new Sample(p99Micros, nowMs));
            if (samples.size() > SAMPLES) {
                samples.remove();
            }
        }
        // The second worst, so that one collection doesn't count.
        long ownMicros = samples.stream()
                .map(Sample::p99Micros)
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(0L);
        return p99Micros > Math.max(SLOW_MICROS, (long) (TOLERANCE * ownMicros));
    }
}
