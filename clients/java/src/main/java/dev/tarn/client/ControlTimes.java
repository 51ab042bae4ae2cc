package dev.tarn.client;

import dev.tarn.protocol.control.StateFollower;
import dev.tarn.protocol.runtime.Loop;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Translates between this client's clock and offsets in the control log, which mean the same in every process. Both ways it
 * errs on the late side. Thread-safe.
 */
final class ControlTimes {
    private static final long SAMPLE_MS = 1000;
    private static final int SAMPLES = 1800;

    private final Loop loop;
    private final StateFollower follower;
    /** By the state's next offset, when it had that. */
    private final NavigableMap<Long, Long> seenAtMs = new ConcurrentSkipListMap<>();

    private long nextSampleMs = Long.MIN_VALUE;

    ControlTimes(Loop loop, StateFollower follower) {
        this.loop = loop;
        this.follower = follower;
    }

    /** Call it often, on the loop. */
    void sample() {
        long nextOffset = follower.state().getNextOffset();
        long nowMs = loop.nowMs();
        if (nextOffset > 0 && nowMs >= nextSampleMs) {
            nextSampleMs = nowMs + SAMPLE_MS;
            // Only if the log has been replaced.
            seenAtMs.tailMap(nextOffset, false).clear();
            seenAtMs.putIfAbsent(nextOffset, nowMs);
            if (seenAtMs.size() > SAMPLES) {
                seenAtMs.pollFirstEntry();
            }
        }
    }

    /** The offset of a record that was, or will be, saved after this time. Empty until the state is fresh enough to tell. */
    OptionalLong offsetAfter(long timeMs) {
        return follower.freshness().asOfMs() > timeMs
                ? OptionalLong.of(follower.state().getNextOffset())
                : OptionalLong.empty();
    }

    /** A time by which the record at this offset had been saved. Empty if this client hasn't seen it. */
    OptionalLong savedByMs(long offset) {
        Map.Entry<Long, Long> first = seenAtMs.higherEntry(offset);
        // One more for the clock's rounding.
        return first == null ? OptionalLong.empty() : OptionalLong.of(first.getValue() + 1);
    }
}
