package dev.tarn.store;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.proto.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Tells, for any write, the highest append time from that write on. This never falls, and depends on no record before
 * the write, so a replica that began at a trim mark agrees with one that has read the whole log.
 *
 * @param latestMs the last record's append time
 * @param peaks where the brokers' time stepped back and has yet to catch up, by rising offset and so by falling time
 * @param held the clock by which values expire, while records' limits keep it behind this one
 */
public record LogClock(
        long latestMs, ImmutableList<Peak> peaks, @Nullable LogClock held) {
    static final int TIME_BITS = 48;
    static final long MAX_MS = (1L << TIME_BITS) - 1;
    private static final long HELD = -1;

    /** The record before offset {@code end} has the time {@code ms}, and no later one reaches that. */
    public record Peak(long end, long ms) {}

    public LogClock(long latestMs, ImmutableList<Peak> peaks) {
        this(latestMs, peaks, null);
    }

    public static LogClock at(long latestMs) {
        return new LogClock(latestMs, ImmutableList.of());
    }

    /** Reads what {@link #storedPeaks} gave. */
    static LogClock stored(long latestMs, ImmutableList<Peak> stored) {
        int split = Iterables.indexOf(stored, peak -> peak.end() == HELD);
        return split < 0
                ? new LogClock(latestMs, stored)
                : new LogClock(
                        latestMs,
                        stored.subList(0, split),
                        new LogClock(stored.get(split).ms(), stored.subList(split + 1, stored.size())));
    }

    /** The peaks, and then the held clock's time and peaks. */
    ImmutableList<Peak> storedPeaks() {
        return held == null
                ? peaks
                : ImmutableList.<Peak>builder()
                        .addAll(peaks)
                        .add(new Peak(HELD, held.latestMs))
                        .addAll(held.peaks)
                        .build();
    }

    /** The clock by which values expire. */
    public LogClock expiry() {
        return held == null ? this : held;
    }

    /** This clock, followed by one more record, which was saved in that epoch. */
    public LogClock then(long offset, long appendTimeMs, StreamRecord record, int epoch) {
        if (!record.hasExpiry()) {
            return then(offset, appendTimeMs);
        }
        ExpiryLimit limit = record.getExpiry();
        boolean counts = limit.getUntilMs() > 0 && (!limit.hasEpoch() || limit.getEpoch() == epoch);
        // Even a record that expires nothing takes the clock down to its own time, or it could be born expired.
        long expiryMs = Math.min(appendTimeMs, counts ? limit.getUntilMs() : expiry().latestMs);
        return step(offset, appendTimeMs).holding(expiry().step(offset, expiryMs));
    }

    /** This clock, followed by a record without a limit. */
    public LogClock then(long offset, long appendTimeMs) {
        LogClock next = step(offset, appendTimeMs);
        return held == null ? next : next.holding(held.step(offset, appendTimeMs));
    }

    private LogClock holding(LogClock expiry) {
        boolean level = expiry.latestMs == latestMs && expiry.peaks.equals(peaks);
        return new LogClock(latestMs, peaks, level ? null : expiry);
    }

    private LogClock step(long offset, long appendTimeMs) {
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
