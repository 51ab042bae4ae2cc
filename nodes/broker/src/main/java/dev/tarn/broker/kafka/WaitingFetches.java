package dev.tarn.broker.kafka;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.purgatory.DelayedOperationKey;
import org.apache.kafka.server.purgatory.DelayedOperationPurgatory;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.server.util.timer.Timer;
import org.apache.kafka.server.util.timer.TimerTask;
import org.apache.kafka.storage.internals.log.LogReadResult;
import org.jspecify.annotations.Nullable;

/**
 * Answers fetches at a cost that follows the partitions which have moved. Kafka reads all of a fetch's partitions twice, and looks
 * at them all again whenever one moves, so its cost grows with the square of their number. This takes the place of Kafka's list of
 * waiting fetches, and so hears of each move. See journal/log-partitions.md. Thread-safe.
 */
final class WaitingFetches extends DelayedOperationPurgatory<DelayedOperation> {
    /** A partition that hasn't moved is still read this often, which keeps its follower in sync. */
    static final long QUIET_MS = 900;

    /** For others this only limits the harm, should Kafka ever move a partition without saying so. */
    static final long READERS_QUIET_MS = 5_000;

    record Ask(TopicIdPartition partition, FetchRequest.PartitionData from) {}

    interface Source {
        /** Reads each partition. {@code again} if the same fetch has read them before */
        List<LogReadResult> read(List<Ask> asks, boolean again);
    }

    /**
     * One request.
     *
     * @param reader fetches with equal ones get the same answer to the same question
     */
    record Fetch(Object reader, boolean follows, List<Ask> asks, int minBytes, long waitMs, Source source) {}

    /** That a reader has all there is. */
    private record Quiet(FetchRequest.PartitionData from, LogReadResult answer, long untilMs) {}

    private record Seat(Waiting fetch, int index) {}

    private static final class Watch {
        private final Map<Object, Quiet> quiet = new HashMap<>(4);
        private final List<Seat> seats = new ArrayList<>();
        volatile int moves;

        synchronized @Nullable LogReadResult recall(Object reader, FetchRequest.PartitionData from, long nowMs) {
            Quiet known = quiet.get(reader);
            return known != null && nowMs < known.untilMs && known.from.equals(from) ? known.answer : null;
        }

        synchronized void remember(Object reader, Quiet found, int movesBefore, long nowMs) {
            if (moves == movesBefore) {
                quiet.values().removeIf(old -> nowMs >= old.untilMs);
                quiet.put(reader, found);
            }
        }

        synchronized List<Seat> move() {
            moves++;
            quiet.clear();
            return List.copyOf(seats);
        }

        /** Returns whether it has moved meanwhile. */
        synchronized boolean add(Seat seat, int movesBefore) {
            seats.add(seat);
            return moves != movesBefore;
        }

        synchronized void remove(Seat seat) {
            seats.remove(seat);
        }
    }

    private final Map<TopicPartition, Watch> watches = new ConcurrentHashMap<>();
    private final Timer timer;
    private final LongSupplier clockMs;

    WaitingFetches(int brokerId, LongSupplier clockMs) {
        this(brokerId, clockMs, new SystemTimer("Fetch"));
    }

    private WaitingFetches(int brokerId, LongSupplier clockMs, Timer timer) {
        super("Fetch", timer, brokerId, true);
        this.timer = timer;
        this.clockMs = clockMs;
    }

    /** Answers once, for each partition in order, as soon as there is enough to send or the time is up. */
    void fetch(Fetch fetch, Consumer<List<LogReadResult>> answer) {
        new Waiting(fetch, answer).start();
    }

    @Override
    public <K extends DelayedOperationKey> int checkAndComplete(K key) {
        if (key instanceof TopicPartitionOperationKey moved) {
            moved(new TopicPartition(moved.topic(), moved.partition()));
        }
        return 0;
    }

    /** A request's partitions are announced in turn. The answer that the first sets off must not pass over the others. */
    void willMove(TopicPartition partition) {
        Watch watch = watches.get(partition);
        if (watch != null) {
            watch.move();
        }
    }

    void moved(TopicPartition partition) {
        Watch watch = watches.get(partition);
        if (watch != null) {
            watch.move().forEach(seat -> seat.fetch.lookAt(seat.index));
        }
    }

    void forgetTopics(Predicate<String> gone) {
        watches.keySet().removeIf(partition -> gone.test(partition.topic()));
    }

    private static boolean isUrgent(LogReadResult read) {
        return read.error() != Errors.NONE
                || read.divergingEpoch().isPresent()
                || read.preferredReadReplica().isPresent();
    }

    private final class Waiting extends TimerTask {
        private final Fetch fetch;
        private final Consumer<List<LogReadResult>> answer;
        private final Watch[] watched;
        private final int[] bytes;
        private final long startMs = clockMs.getAsLong();
        private long allBytes;
        private boolean heldBack;
        private boolean due;
        private boolean seated;
        private boolean answered;

        Waiting(Fetch fetch, Consumer<List<LogReadResult>> answer) {
            super(fetch.waitMs);
            this.fetch = fetch;
            this.answer = answer;
            watched = new Watch[fetch.asks.size()];
            Arrays.setAll(
                    watched,
                    i -> watches.computeIfAbsent(fetch.asks.get(i).partition.topicPartition(), _ -> new Watch()));
            bytes = new int[watched.length];
        }

        void start() {
            int[] moves = new int[watched.length];
            List<LogReadResult> first = readAll(moves, false);
            boolean atOnce = fetch.waitMs <= 0 || first.isEmpty();
            for (int i = 0; i < watched.length && !atOnce; i++) {
                atOnce = count(i, first.get(i));
            }
            if (atOnce) {
                answer.accept(first);
                return;
            }
            for (int i = 0; i < watched.length; i++) {
                if (watched[i].add(new Seat(this, i), moves[i])) {
                    lookAt(i);
                }
            }
            timer.add(this);
            if (isDueOnceSeated()) {
                run();
            }
        }

        private List<LogReadResult> readAll(int[] moves, boolean again) {

            LogReadResult[] all = new LogReadResult[watched.length];
            List<Integer> unknown = new ArrayList<>();
            for (int i = 0; i < all.length; i++) {
                moves[i] = watched[i].moves;
                LogReadResult known = watched[i].recall(fetch.reader, fetch.asks.get(i).from, startMs);
                if (known == null) {
                    unknown.add(i);
                } else {
                    all[i] = known;
                }
            }
            List<LogReadResult> read =
                    fetch.source.read(unknown.stream().map(fetch.asks::get).toList(), again);
            for (int n = 0; n < read.size(); n++) {
                int i = unknown.get(n);
                all[i] = read.get(n);
                // Only a first reading tells the leader how far its follower has got.
                if (!again && !isUrgent(all[i]) && !hasMore(i, all[i]) && all[i].highWatermark() == offset(i)) {
                    watched[i].remember(
                            fetch.reader,
                            new Quiet(
                                    fetch.asks.get(i).from,
                                    all[i],
                                    startMs + (fetch.follows ? QUIET_MS : READERS_QUIET_MS)),
                            moves[i],
                            startMs);
                }
            }
            return Arrays.asList(all);
        }

        private long offset(int index) {
            return fetch.asks.get(index).from.fetchOffset;
        }

        private boolean hasMore(int index, LogReadResult read) {
            return read.info().records.sizeInBytes() > 0
                    || offset(index) < (fetch.follows ? read.leaderLogEndOffset() : read.highWatermark());
        }

        void lookAt(int index) {
            if (count(
                    index,
                    fetch.source.read(List.of(fetch.asks.get(index)), true).getFirst())) {
                run();
            }
        }

        /** Returns whether the answer is due. It is also full once a batch has been left out for its size. */
        private synchronized boolean count(int index, LogReadResult read) {
            int size = read.info().records.sizeInBytes();
            allBytes += Math.max(0, size - bytes[index]);
            bytes[index] = Math.max(bytes[index], size);
            heldBack |= size == 0 && hasMore(index, read);
            return isUrgent(read) || allBytes >= fetch.minBytes || (heldBack && allBytes > 0);
        }

        private synchronized boolean isDueOnceSeated() {
            seated = true;
            return due;
        }

        private synchronized boolean takeTheAnswer() {
            due = true;
            boolean first = seated && !answered;
            answered |= first;
            return first;
        }

        @Override
        public void run() {
            if (takeTheAnswer()) {
                cancel();
                for (int i = 0; i < watched.length; i++) {
                    watched[i].remove(new Seat(this, i));
                }
                answer.accept(readAll(new int[watched.length], true));
            }
        }
    }
}
