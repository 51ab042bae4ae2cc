package dev.tarn.log;

import static java.util.Objects.requireNonNull;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.UnaryOperator;

/**
 * Finds the first record of a partition that was appended at or after a time, from the records' own times. Kafka's time
 * index has no checksum, so its answer is only the first guess, and a wrong one leads to a binary search.
 *
 * <p>A clock that was set leaves a gap in the times. Where the answer lies at a gap, records further and further to
 * both sides must show that it was only a quiet spell.
 */
final class TimeSearch {
    /** A change of leader may move times back by this much. */
    private static final long TOLERANCE_MS = 1_000;

    private static final long GAP_MS = 2_000;
    private static final int STRIDE_FACTOR = 4;

    private final int partition;
    private final long timeMs;
    private final long start;
    private final long end;
    private final Queue<Long> toRead = new ArrayDeque<>();
    // The answer is above `before`, and at most `after`. Their times count only within the partition's records.
    private long before;
    private long beforeMs;
    private long after;
    private long afterMs;
    private boolean found;

    TimeSearch(int partition, long timeMs, long start, long end, long guess) {
        this.partition = partition;
        this.timeMs = timeMs;
        this.start = start;
        this.end = end;
        before = start - 1;
        after = end;
        beforeMs = timeMs;
        afterMs = timeMs;
        toRead.addAll(List.of(guess - 1, guess));
    }

    /** @param readTimes takes an offset for some partitions, and gives those records' append times */
    static List<Long> run(List<TimeSearch> searches, UnaryOperator<Map<Integer, Long>> readTimes) {
        while (true) {
            Map<Integer, Long> offsets = new HashMap<>();
            searches.forEach(search -> search.next().ifPresent(offset -> offsets.put(search.partition, offset)));
            if (offsets.isEmpty()) {
                return searches.stream().map(search -> search.after).toList();
            }
            Map<Integer, Long> times = readTimes.apply(offsets);
            offsets.forEach(
                    (partition, offset) -> searches.get(partition).take(offset, requireNonNull(times.get(partition))));
        }
    }

    private OptionalLong next() {
        if (!found) {
            toRead.removeIf(offset -> offset <= before || offset >= after);
            if (after - before > 1) {
                return OptionalLong.of(toRead.isEmpty() ? before + (after - before) / 2 : toRead.remove());
            }
            found = true;
            if (afterMs - beforeMs > GAP_MS) {
                planSamples();
            }
        }
        return toRead.isEmpty() ? OptionalLong.empty() : OptionalLong.of(toRead.remove());
    }

    private void planSamples() {
        for (long stride = 1; stride < STRIDE_FACTOR * (end - start); stride *= STRIDE_FACTOR) {
            for (long offset : List.of(Math.max(start, before - stride), Math.min(end - 1, after + stride))) {
                if ((offset < before || offset > after) && !toRead.contains(offset)) {
                    toRead.add(offset);
                }
            }
        }
    }

    private void take(long offset, long recordMs) {
        if (found) {
            if (offset < before ? recordMs > beforeMs + TOLERANCE_MS : recordMs < afterMs - TOLERANCE_MS) {
                throw new TarnException(
                        ErrorCode.CONFLICT,
                        "the times in partition " + partition + " of the stream are out of order around "
                                + Instant.ofEpochMilli(timeMs) + ", so a broker's clock was wrong");
            }
        } else if (recordMs < timeMs) {
            before = offset;
            beforeMs = recordMs;
        } else {
            after = offset;
            afterMs = recordMs;
        }
    }
}
