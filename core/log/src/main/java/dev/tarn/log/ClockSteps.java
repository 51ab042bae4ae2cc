package dev.tarn.log;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.tarn.proto.ClockStep;
import java.util.Iterator;
import java.util.List;

/** The spans of time that log nodes have stepped over. No time is known to have passed in them, so they age no id. */
public record ClockSteps(ImmutableRangeSet<Long> spans) {
    public static final ClockSteps NONE = new ClockSteps(ImmutableRangeSet.of());

    private static final int KEPT = 64;

    /** Spans that overlap become one, and so do the two oldest once there are too many. */
    public ClockSteps with(List<ClockStep> steps) {
        RangeSet<Long> all = TreeRangeSet.create(spans);
        steps.forEach(step -> all.add(Range.closedOpen(step.getUntilMs(), step.getToMs())));
        while (all.asRanges().size() > KEPT) {
            Iterator<Range<Long>> oldest = all.asRanges().iterator();
            all.add(oldest.next().span(oldest.next()));
        }
        return new ClockSteps(ImmutableRangeSet.copyOf(all));
    }

    public List<ClockStep> toList() {
        return spans.asRanges().stream()
                .map(span -> ClockStep.newBuilder()
                        .setUntilMs(span.lowerEndpoint())
                        .setToMs(span.upperEndpoint())
                        .build())
                .toList();
    }

    public boolean anyEndsAfter(long timeMs) {
        return !spans.isEmpty() && spans.span().upperEndpoint() > timeMs;
    }

    /** How much of the time between the two lies in steps that end by the third. */
    public long skippedMs(long fromMs, long untilMs, long endedByMs) {
        return spans.asRanges().stream()
                .filter(span -> span.upperEndpoint() <= endedByMs)
                .mapToLong(span ->
                        Math.max(0, Math.min(untilMs, span.upperEndpoint()) - Math.max(fromMs, span.lowerEndpoint())))
                .sum();
    }

    /** The time from which so much has really passed until the given one. */
    public long before(long timeMs, long passedMs) {
        long fromMs = timeMs - passedMs;
        for (Range<Long> span : spans.asDescendingSetOfRanges()) {
            long endMs = Math.min(timeMs, span.upperEndpoint());
            fromMs -= endMs > fromMs ? Math.max(0, endMs - span.lowerEndpoint()) : 0;
        }
        return fromMs;
    }
}
