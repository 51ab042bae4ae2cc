package dev.tarn.broker;

import dev.tarn.broker.Timekeeping.Heard;
import dev.tarn.log.ClockReading;
import dev.tarn.proto.ClockError;
import dev.tarn.proto.ClockReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * How far any log node's stamps can have been behind the wall clocks that agreed with it. While a majority of regions does, one of
 * those clocks is right. A cut by time need lie no further early. Each node keeps this for all, so that none need be up to speak for
 * what it stamped. Thread-safe.
 */
final class ClockErrors {
    /** Of a span in which nothing is known. A cut never lies further early. */
    static final int UNKNOWN_MS = 1_000;

    private static final int STEP_MS = 25;
    private static final int SPANS_KEPT = 16;

    /** More than a round takes while a node is silent. Until the next, the time stays as right as it was. */
    private static final long ROUND_MS = 1_500;

    /** What a node knew of its own time at one moment. It may have been slewing back since. */
    private record Bound(long atMs, int behindMs) {
        static final Bound NONE = new Bound(0, UNKNOWN_MS);

        int at(long nowMs) {
            return Math.clamp(behindMs + (nowMs - atMs) / SteeredTime.SLEW, behindMs, UNKNOWN_MS);
        }
    }

    /** Without gaps, oldest first. */
    private final List<ClockError> spans = new ArrayList<>();

    private final Map<Integer, Bound> byBroker = new HashMap<>();
    private Bound own = Bound.NONE;
    private int lastMs = UNKNOWN_MS;

    /** @param saved this node's last report before it started */
    ClockErrors(ClockReport saved) {
        if (saved.hasBehindMs()) {
            spans.addAll(saved.getErrorsList());
        }
    }

    /** Of this node's own time. */
    synchronized int behindMs(long nowMs) {
        return own.at(nowMs);
    }

    synchronized void noteOwn(SteeredTime time, List<Heard> heard, int majority) {
        own = new Bound(time.milliseconds(), behindMs(new ClockReading(time.offsetMs(), 0), heard, majority));
    }

    /**
     * @param reports by broker id, this node's included
     * @param leaders the brokers that may lead, if this node can tell. What another stamps is not saved
     */
    synchronized void noteAll(long nowMs, Map<Integer, ClockReport> reports, Optional<Set<Integer>> leaders) {
        reports.forEach((id, report) ->
                byBroker.put(id, report.hasBehindMs() ? new Bound(nowMs, report.getBehindMs()) : Bound.NONE));
        int mostMs = leaders.orElse(Set.of()).stream()
                .mapToInt(id -> byBroker.getOrDefault(id, Bound.NONE).at(nowMs))
                .max()
                .orElse(UNKNOWN_MS);
        int behindMs = Math.ceilDiv(mostMs, STEP_MS) * STEP_MS;
        if (!spans.isEmpty() && spans.getLast().getUntilMs() > nowMs) {
            // The log has restarted at an earlier time.
            spans.clear();
        }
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
        return Math.clamp(mostMs + 2, 2, UNKNOWN_MS);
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
