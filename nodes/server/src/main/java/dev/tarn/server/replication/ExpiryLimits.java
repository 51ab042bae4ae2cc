package dev.tarn.server.replication;

import dev.tarn.log.LogRecord;
import dev.tarn.proto.ExpiryLimit;
import dev.tarn.server.work.ClockWitness;
import dev.tarn.store.stream.StreamState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;

/**
 * Says, for a leader's heartbeats, up to what time values may expire.
 *
 * <p>That is the log's time, if its nodes have been sure of it for a whole time to live. Otherwise only this process's
 * monotonic clock is trusted: a record that it applied with the time T, d ago, bounds the limit to T + d. Each bound is
 * dropped after a time to live, when its record has expired by any clock. So a jump in the log's times ages no value that
 * was written before it, and delays none that was written after.
 */
final class ExpiryLimits {
    /** The records that it hasn't seen may bear any time, so a leader that is further behind expires nothing. */
    private static final long UNSEEN_MS = 5_000;

    private final long ttlMs;
    private final ClockWitness clockWitness;
    /** By rising time and rising offset, so the first is the lowest. */
    private final Deque<Bound> bounds = new ArrayDeque<>();

    private long awaitedOffset = -1;
    private long awaitedSentMs;
    private long seenUntilMs = Long.MIN_VALUE;

    /** @param offsetMs the bound, less the monotonic time */
    private record Bound(long sinceMs, long offsetMs) {}

    ExpiryLimits(long ttlMs, ClockWitness clockWitness, StreamState state, long nowMs) {
        this.ttlMs = ttlMs;
        this.clockWitness = clockWitness;
        if (state.position() > 0) {
            add(state.clock().expiry().latestMs(), nowMs);
        }
    }

    void heartbeatSaved(long offset, long sentMs) {
        if (awaitedOffset < 0) {
            awaitedOffset = offset;
            awaitedSentMs = sentMs;
        }
    }

    /** @param state the store's, after these records */
    void applied(List<LogRecord> records, StreamState state, long nowMs) {
        records.stream().mapToLong(LogRecord::appendTimeMs).min().ifPresent(lowestMs -> add(lowestMs, nowMs));
        // What any leader has proven holds here too, which lifts the bounds of a backlog that was read late.
        long provenMs = state.clock().expiry().latestMs() - nowMs;
        Bound passed = null;
        while (!bounds.isEmpty() && bounds.getFirst().offsetMs <= provenMs) {
            passed = bounds.removeFirst();
        }
        if (passed != null) {
            bounds.addFirst(new Bound(passed.sinceMs, provenMs));
        }
    }

    ExpiryLimit next(StreamState state, long nowMs) {
        if (awaitedOffset >= 0 && state.position() > awaitedOffset) {
            seenUntilMs = awaitedSentMs;
            awaitedOffset = -1;
        }
        while (bounds.size() > 1 && nowMs - bounds.getFirst().sinceMs >= ttlMs) {
            bounds.removeFirst();
        }
        ExpiryLimit.Builder limit = ExpiryLimit.newBuilder();
        OptionalLong logMs = clockWitness.undoubtedFor(ttlMs);
        if (logMs.isPresent()) {
            limit.setUntilMs(logMs.getAsLong());
        } else if (!bounds.isEmpty() && seenUntilMs >= nowMs - UNSEEN_MS) {
            // In a new epoch, a broker with any clock may have led meanwhile.
            limit.setUntilMs(Math.max(0, nowMs + bounds.getFirst().offsetMs)).setEpoch(state.epoch());
        }
        return limit.build();
    }

    private void add(long timeMs, long nowMs) {
        while (!bounds.isEmpty() && bounds.getLast().offsetMs >= timeMs - nowMs) {
            bounds.removeLast();
        }
        bounds.addLast(new Bound(nowMs, timeMs - nowMs));
    }
}
