package dev.tarn.broker;

import dev.tarn.broker.Timekeeping.Heard;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.ClockError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Since this node started, how far its time can have been behind the wall clock of any log node that agreed with it. While a
 * majority of regions does, one of those clocks is right. A cut by time need lie no further early. Thread-safe.
 */
final class ClockErrors {
    /** Of a span in which nothing is known. A cut never lies further early. */
    static final int UNKNOWN_MS = 1_000;

    private static final int STEP_MS = 25;
    private static final int SPANS_KEPT = 16;

    /** More than a round takes while a node is silent. Until the next, the time stays as right as it was. */
    private static final long ROUND_MS = 1_500;

    /** Without gaps, oldest first. */
    private final List<ClockError> spans = new ArrayList<>();

    private int lastMs = UNKNOWN_MS;
    private Set<String> members = Set.of();

    /** @param nodes all log nodes. One that has left can no longer speak for what it stamped, so the record starts over */
    synchronized void note(SteeredTime time, List<Heard> heard, int majority, Set<String> nodes) {
        if (!nodes.containsAll(members)) {
            spans.clear();
        }
        members = nodes;
        long nowMs = time.milliseconds();
        int behindMs = behindMs(new ClockReading(time.offsetMs(), 0), heard, majority);
        long fromMs = spans.isEmpty() ? nowMs : spans.getLast().getUntilMs();
        add(ClockError.newBuilder()
                .setFromMs(fromMs)
                .setUntilMs(nowMs)
                .setBehindMs(nowMs - fromMs > ROUND_MS ? UNKNOWN_MS : Math.max(lastMs, behindMs))
                .build());
        lastMs = behindMs;
    }

    synchronized List<ClockError> until(long nowMs) {
        List<ClockError> all = new ArrayList<>(spans);
        if (!all.isEmpty() && nowMs - all.getLast().getUntilMs() <= ROUND_MS) {
            all.add(all.removeLast().toBuilder().setUntilMs(nowMs).build());
        }
        return all;
    }

    private static int behindMs(ClockReading own, List<Heard> heard, int majority) {
        List<Heard> agreeing = heard.stream()
                .filter(node -> node.wall() != null && node.wall().distanceMs(own) <= Timekeeping.TOLERANCE_MS)
                .toList();
        if (agreeing.stream().map(Heard::region).distinct().count() < majority) {
            return UNKNOWN_MS;
        }
        long mostMs = agreeing.stream()
                .map(node -> Objects.requireNonNull(node.wall()))
                .mapToLong(wall -> wall.offsetMs() + wall.errorMs() - own.offsetMs())
                .max()
                .orElseThrow();
        // Two more for the clocks' rounding.
        return Math.clamp(Math.ceilDiv(mostMs + 2, STEP_MS) * STEP_MS, STEP_MS, UNKNOWN_MS);
    }

    private void add(ClockError span) {
        spans.add(span);
        int last = spans.size() - 1;
        if (last > 0 && spans.get(last - 1).getBehindMs() == span.getBehindMs()) {
            joinWithNext(last - 1);
        } else if (spans.size() > SPANS_KEPT) {
            joinWithNext(IntStream.range(0, last - 1)
                    .boxed()
                    .min(Comparator.comparingDouble(this::lossByJoining))
                    .orElseThrow());
        }
    }

    private double lossByJoining(int index) {
        ClockError first = spans.get(index);
        ClockError second = spans.get(index + 1);
        ClockError better = first.getBehindMs() < second.getBehindMs() ? first : second;
        return (double) Math.abs(first.getBehindMs() - second.getBehindMs())
                * (better.getUntilMs() - better.getFromMs());
    }

    private void joinWithNext(int index) {
        ClockError next = spans.remove(index + 1);
        ClockError.Builder joined = spans.get(index).toBuilder().setUntilMs(next.getUntilMs());
        spans.set(
                index,
                joined.setBehindMs(Math.max(joined.getBehindMs(), next.getBehindMs()))
                        .build());
    }
}
