package dev.tarn.broker;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tarn.log.KafkaLayout;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Decides which fetcher copies each partition from its leader. A fetcher is a thread and a connection, with one request at a
 * time, which carries about 30 MB/s over 80 ms. Streams, pushes and copies that are far behind each have a lane, so that a
 * save waits for no other bytes. A lane has as many fetchers for each leader as keep its answers small, and so just one when
 * it is idle. See journal/log-windows.md. Thread-safe, and does no I/O.
 */
final class FetchLanes {
    static final int LARGEST_ANSWER_BYTES = 8 << 20;
    static final int WIDEST = 16;
    static final long CALM_MS = 30_000;

    /** Follows the finished pushes, and rarely asks. */
    static final int RESTING = 3 * WIDEST;

    /** A lane widens at four times this, and narrows once no answer has reached half of it for a while. */
    private static final int USUAL_ANSWER_BYTES = 256 << 10;

    private static final class Lane {
        final int firstFetcher;
        final Multiset<Integer> leaders = HashMultiset.create();
        final Map<Integer, Integer> lastTurns = new HashMap<>();
        int width = 1;
        int largestAnswer;
        long sinceMs;

        Lane(int number) {
            firstFetcher = number * WIDEST;
        }
    }

    /** @param turn counts the partitions that the leader has sent through the lane */
    private record Seat(Lane lane, int leader, int turn) {}

    private final Lane live = new Lane(0);
    private final Lane pushes = new Lane(1);
    private final Lane refills = new Lane(2);
    private final List<Lane> lanes = List.of(live, pushes, refills);
    private final Map<TopicPartition, Seat> seats = new HashMap<>();
    private final LongSupplier nowMs;
    private final Runnable reassign;
    private final int fetchersPerLane;

    /** @param reassign is told when some partition belongs to another fetcher now, and must not block */
    FetchLanes(long heapBytes, LongSupplier nowMs, Runnable reassign) {
        this.nowMs = nowMs;
        this.reassign = reassign;
        fetchersPerLane = Math.clamp(heapBytes / 8 / LARGEST_ANSWER_BYTES, 1, 4 * WIDEST);
    }

    /** In turn and not by hash, since a push goes at the pace of the fetcher that has most of its partitions. */
    synchronized void add(Map<TopicPartition, Integer> leaders) {
        leaders.entrySet().stream()
                .filter(added -> !seats.containsKey(added.getKey()))
                .sorted(Map.Entry.comparingByKey(Comparator.comparing(TopicPartition::topic)))
                .forEach(added -> seat(added.getKey(), usualLane(added.getKey()), added.getValue()));
    }

    synchronized void remove(TopicPartition partition) {
        Seat seat = seats.remove(partition);
        if (seat != null) {
            seat.lane.leaders.remove(seat.leader);
        }
    }

    synchronized int fetcherOf(TopicPartition partition) {
        Seat seat = seats.getOrDefault(partition, new Seat(live, 0, 0));
        return seat.lane.width == 0 ? RESTING : seat.lane.firstFetcher + Math.floorMod(seat.turn, seat.lane.width);
    }

    synchronized void answered(int fetcher, int bytes) {
        Lane lane = fetcher == RESTING ? pushes : lanes.get(fetcher / WIDEST);
        lane.largestAnswer = Math.max(lane.largestAnswer, bytes);
        boolean calmOver = nowMs.getAsLong() - lane.sinceMs >= CALM_MS;
        if (bytes >= 4 * USUAL_ANSWER_BYTES
                || (lane.width == 0 && bytes > 0)
                || (calmOver && lane.largestAnswer < USUAL_ANSWER_BYTES / 2)) {
            resize(lane, Math.ceilDiv((long) Math.max(1, lane.width) * lane.largestAnswer, USUAL_ANSWER_BYTES));
        } else if (calmOver) {
            resize(lane, lane.width);
        }
    }

    static boolean isRefilling(int fetcher) {
        return fetcher / WIDEST == 2;
    }

    /** For a copy that is out of sync, and for which no write waits. */
    synchronized void caughtUpBy(TopicPartition partition, int bytes) {
        if (bytes >= 4 * USUAL_ANSWER_BYTES) {
            move(partition, refills);
        }
    }

    synchronized void refilled(TopicPartition partition) {
        move(partition, usualLane(partition));
    }

    private Lane usualLane(TopicPartition partition) {
        return KafkaLayout.isBatch(partition.topic()) ? pushes : live;
    }

    private void move(TopicPartition partition, Lane to) {
        Seat seat = seats.get(partition);
        if (seat != null && !seat.lane.equals(to)) {
            remove(partition);
            seat(partition, to, seat.leader);
            reassign.run();
        }
    }

    private void seat(TopicPartition partition, Lane lane, int leader) {
        seats.put(partition, new Seat(lane, leader, lane.lastTurns.merge(leader, 1, Integer::sum)));
        lane.leaders.add(leader);
        // A resting fetcher would notice the partition only at its next request.
        resize(lane, Math.max(1, lane.width));
    }

    private void resize(Lane lane, long wanted) {
        int widest = Math.clamp(
                fetchersPerLane / Math.max(1, lane.leaders.elementSet().size()), 1, WIDEST);
        int width = Math.clamp(wanted, lane.equals(pushes) ? 0 : 1, widest);
        lane.sinceMs = nowMs.getAsLong();
        lane.largestAnswer = 0;
        if (width != lane.width) {
            lane.width = width;
            reassign.run();
        }
    }
}
