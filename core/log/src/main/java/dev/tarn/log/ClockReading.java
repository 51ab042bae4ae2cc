package dev.tarn.log;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * How far some clock is ahead of the reader's monotonic clock, give or take an error. Readings that were taken at
 * different moments can be compared.
 */
public record ClockReading(long offsetMs, long errorMs) {
    /** Of a clock that showed {@code timeMs} at some moment between two monotonic times. */
    public static ClockReading of(long timeMs, long sentMs, long answeredMs) {
        return between(timeMs - answeredMs, timeMs - sentMs);
    }

    private static ClockReading between(long lowestMs, long highestMs) {
        long errorMs = (highestMs - lowestMs + 1) / 2;
        return new ClockReading(lowestMs + errorMs, errorMs);
    }

    /** The least by which the two clocks differ. */
    public long distanceMs(ClockReading other) {
        return Math.max(0, Math.abs(offsetMs - other.offsetMs) - errorMs - other.errorMs);
    }

    /** The offset within this reading's error that is closest to the given one. */
    public long nearest(long otherOffsetMs) {
        return Math.max(offsetMs - errorMs, Math.min(offsetMs + errorMs, otherOffsetMs));
    }

    /** This reading, sharpened by an earlier one of the same clock, unless that clock has been set since. */
    public ClockReading after(ClockReading earlier) {
        // The extra millisecond lets an old reading fade faster than clocks drift.
        long lowestMs = Math.max(offsetMs - errorMs, earlier.offsetMs - earlier.errorMs - 1);
        long highestMs = Math.min(offsetMs + errorMs, earlier.offsetMs + earlier.errorMs + 1);
        return lowestMs <= highestMs ? between(lowestMs, highestMs) : this;
    }

    /** Of two in the middle, the more exact. There must be a reading. */
    public static ClockReading median(Collection<ClockReading> readings) {
        List<ClockReading> sorted = readings.stream()
                .sorted(Comparator.comparingLong(ClockReading::offsetMs))
                .toList();
        ClockReading low = sorted.get((sorted.size() - 1) / 2);
        ClockReading high = sorted.get(sorted.size() / 2);
        return low.errorMs <= high.errorMs ? low : high;
    }

    /** The median of the largest group that lies within the tolerance of one member, if it has enough of them. */
    public static Optional<ClockReading> agreed(Collection<ClockReading> readings, int needed, long toleranceMs) {
        return readings.stream()
                .map(member -> readings.stream()
                        .filter(other -> member.distanceMs(other) <= toleranceMs)
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .filter(group -> group.size() >= needed)
                .map(ClockReading::median);
    }
}
