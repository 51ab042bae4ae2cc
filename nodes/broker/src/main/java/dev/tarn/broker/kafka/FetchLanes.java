package dev.tarn.broker.kafka;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.tarn.log.KafkaLayout;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;

/**
 * Decides which fetcher copies each partition from its leader. A fetcher is a thread and a connection, with one request at a
 * time, which carries about 30 MB/s over 80 ms. To each leader, streams, pushes and copies that are far behind have a lane each,
 * so that a save waits for no other bytes. A lane has as many fetchers as keep its answers small, and so just one when it is
 * idle. See journal/log-windows.md. Thread-safe, and does no I/O.
 */
final class FetchLanes {
    static final int LARGEST_ANSWER_BYTES = 8 << 20;
    static final int WIDEST = 16;
    static final long CALM_MS = 10_000;

    /** A leader that has nothing to send answers after this time. */
    static final int IDLE_WAIT_MS = 100;

    /** The wait of a fetch for streams that has nothing to learn but of new records. See {@link #mayWaitLong}. */
    static final int LONG_WAIT_MS = 900;

    /** Follows the finished pushes, and rarely asks. */
    static final int RESTING = 3 * WIDEST;

    /** A lane of pushes or refills widens at one such answer. It narrows as far as would have kept all recent ones under half of this. */
    private static final int LARGE_ANSWER_BYTES = 1 << 20;

    private static final int STEP = 4;
    private static final long CROWDED_MS = 1_500;
    private static final long BUSY_MS = 2_000;
    private static final List<Kind> KINDS = List.of(Kind.values());

    private enum Kind {
        STREAMS,
        PUSHES,
        REFILLS
    }

    private static final class Lane {
        final Kind kind;
        final int leader;
        int partitions;
        int turns;
        int width = 1;

        // Since the width was last chosen.
        long sinceMs;
        long largestAnswer;

        /** By fetcher, the time that its very large answers have taken lately. */
        final long[] crowdedMs = new long[WIDEST];

        long busyUntilMs = Long.MIN_VALUE;

        Lane(Kind kind, int leader) {
            this.kind = kind;
            this.leader = leader;
        }
    }

    private record Seat(Lane lane, int turn) {}

    private final Table<Kind, Integer, Lane> lanes = HashBasedTable.create();
    private final Map<TopicPartition, Seat> seats = new HashMap<>();
    private final LongSupplier clockMs;
    private final Runnable reassign;
    private final LiveDelay delay;
    private final int fetchersOfAKind;

    /** {@code reassign} is told when some partition belongs to another fetcher now, and must not block. */
    FetchLanes(long heapBytes, LongSupplier clockMs, Runnable reassign) {
        this.clockMs = clockMs;
        this.reassign = reassign;
        delay = new LiveDelay(clockMs.getAsLong());
        fetchersOfAKind = Math.clamp(heapBytes / 8 / LARGEST_ANSWER_BYTES, 1, 4 * WIDEST);
    }

    /** In turn and not by hash, since a push goes at the pace of the fetcher that has most of its partitions. */
    synchronized void add(Map<TopicPartition, Integer> leaders) {
        leaders.entrySet().stream()
                .filter(added -> !seats.containsKey(added.getKey()))
                .sorted(Map.Entry.comparingByKey(Comparator.comparing(TopicPartition::topic)))
                .forEach(added -> seat(added.getKey(), usualKind(added.getKey()), added.getValue()));
    }

    synchronized void remove(TopicPartition partition) {
        Seat seat = seats.remove(partition);
        if (seat != null && --seat.lane.partitions == 0) {
            lanes.remove(seat.lane.kind, seat.lane.leader);
        }
    }

    synchronized int fetcherOf(TopicPartition partition) {
        Seat seat = seats.get(partition);
        if (seat == null) {
            return 0;
        }
        Lane lane = seat.lane;
        return lane.width == 0 ? RESTING : KINDS.indexOf(lane.kind) * WIDEST + Math.floorMod(seat.turn, lane.width);
    }

    synchronized void answered(int leader, int fetcher, int bytes, long tookMs) {
        Lane lane = lanes.get(kindOf(fetcher), leader);
        long nowMs = clockMs.getAsLong();
        if (lane == null) {
            return;
        }
        if (lane.kind == Kind.STREAMS) {
            yieldToStreams(leader, bytes == 0 && tookMs >= IDLE_WAIT_MS ? tookMs - IDLE_WAIT_MS : tookMs, nowMs);
        } else if (bytes >= LARGE_ANSWER_BYTES / STEP) {
            lane.busyUntilMs = nowMs + BUSY_MS;
        }
        // An answer to an earlier request says nothing of the present width.
        if (nowMs - tookMs < lane.sinceMs) {
            return;
        }
        lane.largestAnswer = Math.max(lane.largestAnswer, bytes);
        if (isCrowded(lane, fetcher % WIDEST, bytes, tookMs) && lane.width < widest(lane)) {
            resize(lane, Math.max(1, STEP * lane.width));
        } else if (nowMs - lane.sinceMs >= CALM_MS) {
            long enough = Math.ceilDiv(lane.width * lane.largestAnswer, LARGE_ANSWER_BYTES / 2);
            resize(lane, 2 * enough <= lane.width ? enough : lane.width);
        }
    }

    /** A new connection starts slowly, so streams stay where they are if a large answer only makes up for a late one. */
    private static boolean isCrowded(Lane lane, int seat, int bytes, long tookMs) {
        if (lane.kind != Kind.STREAMS) {
            return bytes >= (lane.width == 0 ? 1 : LARGE_ANSWER_BYTES);
        }
        lane.crowdedMs[seat] =
                Math.max(0, lane.crowdedMs[seat] + (bytes >= 2 * LARGE_ANSWER_BYTES ? tookMs : -tookMs / 4));
        return lane.crowdedMs[seat] >= CROWDED_MS;
    }

    private void yieldToStreams(int leader, long tookMs, long nowMs) {
        int busyWidth = 0;
        for (Lane lane : lanes.values()) {
            busyWidth = Math.max(busyWidth, nowMs < lane.busyUntilMs ? lane.width : 0);
        }
        delay.answered(leader, tookMs, busyWidth, nowMs);
        if (delay.widest() < busyWidth) {
            lanes.values().stream().filter(lane -> lane.width > widest(lane)).forEach(lane -> resize(lane, lane.width));
        }
    }

    /**
     * A partition that joins a fetcher is copied only from its next request on, and saves may wait for that. So a fetcher may wait
     * long only while no lane can hand it one, and no push needs the times of its answers.
     */
    synchronized boolean mayWaitLong(int leader, int fetcher) {
        Lane lane = lanes.get(Kind.STREAMS, leader);
        long nowMs = clockMs.getAsLong();
        return fetcher == 0
                && lane != null
                && lane.width == 1
                && !lanes.contains(Kind.REFILLS, leader)
                && lanes.values().stream().noneMatch(other -> nowMs < other.busyUntilMs);
    }

    static boolean isForStreams(int fetcher) {
        return kindOf(fetcher) == Kind.STREAMS;
    }

    static boolean isRefilling(int fetcher) {
        return kindOf(fetcher) == Kind.REFILLS;
    }

    /** For a copy that is out of sync, and for which no write waits. */
    synchronized void caughtUpBy(TopicPartition partition, int bytes) {
        if (bytes >= LARGE_ANSWER_BYTES) {
            move(partition, Kind.REFILLS);
        }
    }

    synchronized void refilled(TopicPartition partition) {
        move(partition, usualKind(partition));
    }

    private static Kind kindOf(int fetcher) {
        return fetcher == RESTING ? Kind.PUSHES : KINDS.get(fetcher / WIDEST);
    }

    private static Kind usualKind(TopicPartition partition) {
        return KafkaLayout.isBatch(partition.topic()) ? Kind.PUSHES : Kind.STREAMS;
    }

    private void move(TopicPartition partition, Kind to) {
        Seat seat = seats.get(partition);
        if (seat != null && seat.lane.kind != to) {
            remove(partition);
            seat(partition, to, seat.lane.leader);
            reassign.run();
        }
    }

    private void seat(TopicPartition partition, Kind kind, int leader) {
        Lane lane = lanes.row(kind).computeIfAbsent(leader, _ -> new Lane(kind, leader));
        seats.put(partition, new Seat(lane, lane.turns++));
        lane.partitions++;
        // A resting fetcher would notice the partition only at its next request.
        resize(lane, Math.max(1, lane.width));
    }

    private int widest(Lane lane) {
        int allowed = lane.kind == Kind.STREAMS ? WIDEST : delay.widest();
        return Math.clamp(fetchersOfAKind / lanes.row(lane.kind).size(), 1, allowed);
    }

    private void resize(Lane lane, long wanted) {
        int width = Math.clamp(wanted, lane.kind == Kind.PUSHES ? 0 : 1, widest(lane));
        lane.sinceMs = clockMs.getAsLong();
        lane.largestAnswer = 0;
        Arrays.fill(lane.crowdedMs, 0);
        if (width != lane.width) {
            lane.width = width;
            reassign.run();
        }
    }
}
