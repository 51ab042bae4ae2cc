package dev.tarn.store.stream;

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
 * @param unlimited what a record without an {@link ExpiryLimit} does here
 * @param skips the recent steps forward that the log has recorded
 */
public record LogClock(
        long latestMs, ImmutableList<Peak> peaks, @Nullable LogClock held, Unlimited unlimited, Skips skips) {
    static final int TIME_BITS = 48;
    static final long MAX_MS = (1L << TIME_BITS) - 1;
    private static final long HELD = -1;
    private static final long UNKNOWN = -2;
    private static final long REQUIRED = -3;

    public enum Unlimited {
        /** It expires values up to its append time, as in the logs of earlier releases. */
        EXPIRES,
        /** It expires nothing until the next leader's heartbeat tells. */
        UNKNOWN,
        /** It expires nothing, for good. */
        HOLDS
    }

    /** The record before offset {@code end} has the time {@code ms}, and no later one reaches that. */
    public record Peak(long end, long ms) {}

    public LogClock(long latestMs, ImmutableList<Peak> peaks) {
        this(latestMs, peaks, null, Unlimited.EXPIRES, Skips.NONE);
    }

    public static LogClock at(long latestMs) {
        return new LogClock(latestMs, ImmutableList.of());
    }

    /** Reads what {@link #storedPeaks} gave. */
    static LogClock stored(long latestMs, ImmutableList<Peak> stored) {
        if (stored.isEmpty()) {
            return at(latestMs);
        }
        Unlimited unlimited = stored.contains(new Peak(REQUIRED, 0))
                ? Unlimited.HOLDS
                : stored.contains(new Peak(UNKNOWN, 0)) ? Unlimited.UNKNOWN : Unlimited.EXPIRES;
        ImmutableList<Peak> times = ImmutableList.copyOf(Iterables.filter(stored, peak -> peak.end() >= HELD));
        int split = Iterables.indexOf(times, peak -> peak.end() == HELD);
        return split < 0
                ? new LogClock(latestMs, times, null, unlimited, Skips.stored(stored))
                : new LogClock(
                        latestMs,
                        times.subList(0, split),
                        new LogClock(times.get(split).ms(), times.subList(split + 1, times.size())),
                        unlimited,
                        Skips.stored(stored));
    }

    /** The peaks, then the held clock's time and peaks, and then marks and skips, which earlier releases pass over. */
    ImmutableList<Peak> storedPeaks() {
        ImmutableList.Builder<Peak> stored = ImmutableList.<Peak>builder().addAll(peaks);
        if (held != null) {
            stored.add(new Peak(HELD, held.latestMs)).addAll(held.peaks);
        }
        if (unlimited != Unlimited.EXPIRES) {
            stored.add(new Peak(unlimited == Unlimited.HOLDS ? REQUIRED : UNKNOWN, 0));
        }

        return stored.addAll(skips.toStored()).build();
    }

    /** For reading on from an offset whose last records this clock has not seen. */
    public LogClock afterGap() {
        return unlimited == Unlimited.EXPIRES ? new LogClock(latestMs, peaks, held, Unlimited.UNKNOWN, skips) : this;
    }

    /** The clock by which values expire. */
    public LogClock expiry() {
        return held == null ? this : held;
    }

    /** This clock, followed by one more record, which was saved in that epoch. */
    public LogClock then(long offset, long appendTimeMs, StreamRecord record, int epoch) {
        ExpiryLimit limit = record.getExpiry();
        Unlimited next = limit.getRequired() ? Unlimited.HOLDS : unlimited;
        if (next == Unlimited.UNKNOWN && record.hasHeartbeat() && (!record.hasExpiry() || limit.getUntilMs() > 0)) {
            next = Unlimited.EXPIRES;
        }
        if (!record.hasExpiry() && next == Unlimited.EXPIRES) {
            return then(offset, appendTimeMs, appendTimeMs, next, record);
        }
        boolean counts = limit.getUntilMs() > 0 && (!limit.hasEpoch() || limit.getEpoch() == epoch);
        // Even a record that expires nothing takes the clock down to its own time, or it could be born expired.
        return then(
                offset,
                appendTimeMs,
                Math.min(appendTimeMs, counts ? limit.getUntilMs() : expiry().latestMs),
                next,
                record);
    }

    /** This clock, followed by a record that expires values up to its own time. */
    public LogClock then(long offset, long appendTimeMs) {
        return then(offset, appendTimeMs, appendTimeMs, unlimited, StreamRecord.getDefaultInstance());
    }

    private LogClock then(long offset, long appendTimeMs, long expiryMs, Unlimited next, StreamRecord record) {
        LogClock log = step(offset, appendTimeMs);
        LogClock expiry = expiry().step(offset, expiryMs);
        return new LogClock(
                log.latestMs,
                log.peaks,
                expiry.equals(log) ? null : expiry,
                next,
                skips.then(this, offset, log.latestMs, record.getSkippedMs()));
    }

    /** Of the time and the peaks alone. */
    private LogClock step(long offset, long appendTimeMs) {
        long ms = Math.clamp(appendTimeMs, 0, MAX_MS);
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

    /** How much time has passed since a write at this offset and time. It never falls, and leaves out recorded steps. */
    public long ageMs(long offset, long appendTimeMs) {
        return highestMsSince(offset) - appendTimeMs - skips.since(offset);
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
