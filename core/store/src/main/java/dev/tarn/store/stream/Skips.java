package dev.tarn.store.stream;

import com.google.common.collect.ImmutableList;
import dev.tarn.protocol.Limits;
import dev.tarn.store.stream.LogClock.Peak;
import java.util.List;
import java.util.stream.Stream;

/**
 * By how much the steps that a stream records have raised {@link LogClock#highestMsSince} for each earlier write. A step
 * can keep a write from ageing, but never makes it younger, so replicas agree whenever each has forgotten an old id.
 *
 * @param totals by rising {@code end}: the writes before that offset, and from the entry before on, have skipped {@code ms}
 * @param highestMs the highest time that the log had reached at the last step
 */
public record Skips(ImmutableList<Peak> totals, long highestMs) {
    static final Skips NONE = new Skips(ImmutableList.of(), 0);

    /** Among a clock's stored peaks, this end marks {@code highestMs}, and those below it count down for the totals. */
    private static final long STORED_FROM = -16;

    static Skips stored(List<Peak> stored) {
        return stored.stream()
                .filter(peak -> peak.end() == STORED_FROM)
                .findAny()
                .map(highest -> new Skips(
                        stored.stream()
                                .filter(peak -> peak.end() < STORED_FROM)
                                .map(Skips::mirrored)
                                .collect(ImmutableList.toImmutableList()),
                        highest.ms()))
                .orElse(NONE);
    }

    List<Peak> toStored() {
        return totals.isEmpty()
                ? List.of()
                : Stream.concat(
                                Stream.of(new Peak(STORED_FROM, highestMs)),
                                totals.stream().map(Skips::mirrored))
                        .toList();
    }

    private static Peak mirrored(Peak peak) {
        return new Peak(STORED_FROM - peak.end(), peak.ms());
    }

    long since(long offset) {
        for (Peak total : totals) {
            if (offset < total.end()) {
                return total.ms();
            }
        }
        return 0;
    }

    /** After one more record, which follows that clock. They are dropped once no id from before them is in its window. */
    Skips then(LogClock before, long offset, long timeMs, long skippedMs) {
        if (skippedMs <= 0) {
            return timeMs - highestMs > Limits.ID_WINDOW_MS ? NONE : this;
        }
        ImmutableList<Peak> raised = Stream.of(totals, before.peaks(), List.of(new Peak(offset, 0)))
                .flatMap(List::stream)
                .map(Peak::end)
                .filter(end -> end > 0)
                .distinct()
                .sorted()
                .map(end -> new Peak(
                        end, since(end - 1) + Math.clamp(timeMs - before.highestMsSince(end - 1), 0, skippedMs)))
                .collect(ImmutableList.toImmutableList());
        return raised.isEmpty() ? NONE : new Skips(raised, Math.max(timeMs, before.highestMsSince(0)));
    }
}
