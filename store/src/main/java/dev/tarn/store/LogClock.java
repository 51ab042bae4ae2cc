package dev.tarn.store;

import com.google.common.collect.ImmutableList;

/**
 * Tells, for any write, the highest append time from that write on. This never falls, and depends on no record before
 * the write, so a replica that began at a trim mark agrees with one that has read the whole log.
 *
 * @param latestMs the last record's append time
 * @param peaks where the brokers' time stepped back and has yet to catch up, by rising offset and so by falling time
 */
public record LogClock(long latestMs, ImmutableList<Peak> peaks) {
    static final int TIME_BITS = 48;
    static final long MAX_MS = (1L << TIME_BITS) - 1;

    /** The record before offset {@code end} has the time {@code ms}, and no later one reaches that. */
    public record Peak(long end, long ms) {}

    public static LogClock at(long latestMs) {
        return new LogClock(latestMs, ImmutableList.of());
    }

    /** This clock, followed by one more record. */
    public LogClock then(long offset, long appendTimeMs) {
        long ms = Math.clamp(appendTimeMs, 0, MAX_MS);
        if (ms == latestMs) {
            return this;
        }
        if (ms < latestMs) {
            return new LogClock(
                    ms,
                    ImmutableList.<Peak>builder()
                            .addAll(peaks)
                            .add(new Peak(offset, latestMs))
                            .build());
        }
        int kept = peaks.size();
        while (kept > 0 && peaks.get(kept - 1).ms() <= ms) {
            kept--;
        }
        return new LogClock(ms, peaks.subList(0, kept));
    }

    /** The highest append time of the record at this offset, which the clock has seen, and of those after it. */
    public long highestMsSince(long offset) {
        for (Peak peak : peaks) {
            if (offset < peak.end()) {
                return peak.ms();
            }
        }
        return latestMs;
    }
}
