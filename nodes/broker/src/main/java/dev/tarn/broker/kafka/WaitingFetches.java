package dev.tarn.broker.kafka;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.server.purgatory.DelayedOperation;
import org.apache.kafka.server.purgatory.DelayedOperationKey;
import org.apache.kafka.server.purgatory.DelayedOperationPurgatory;
import org.apache.kafka.server.purgatory.TopicPartitionOperationKey;
import org.apache.kafka.server.util.timer.SystemTimer;
import org.apache.kafka.storage.internals.log.LogReadResult;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Answers fetches at a cost that follows the partitions which have moved. Kafka reads all of a fetch's partitions twice, and looks
 * at them all again whenever one moves. This takes the place of Kafka's list of waiting fetches, and so hears of each move.
 *
 * <p>A {@link Session} keeps a seat at each of its partitions from one fetch to the next. A seat is settled once its reader has
 * been found to have all there is, and until the partition moves or the reader asks for something else. A brief fetch reads only
 * the seats that aren't settled. Now and then a whole fetch reads them all. See journal/cost-of-a-write.md. Thread-safe.
 */
public final class WaitingFetches extends DelayedOperationPurgatory<DelayedOperation> {
    /** A partition that hasn't moved is still read this often, which keeps its follower in sync. */
    static final long QUIET_MS = 900;

    /** For others this only limits the harm, should Kafka ever move a partition without saying so. */
    static final long READERS_QUIET_MS = 5_000;

    /** Ample for a follower to hear of a change that this node has heard of. */
    static final long HURRIED_MS = 5_000;

    public record Ask(TopicIdPartition partition, FetchRequest.PartitionData from) {}

    record Answer(TopicIdPartition partition, LogReadResult read) {}

    interface Source {
        /** Reads each partition. Only a first reading, and not one made {@code again}, tells a leader how far its follower has got. */
        List<LogReadResult> read(List<Ask> asks, boolean again);
    }

    /** How much of its session a fetch lists. */
    public enum Scope {
        /** What has changed since the last fetch, and the session's {@linkplain Session#samples samples}. */
        BRIEF,
        WHOLE,
        /** All that may be read. Kafka has refused the rest, and must be shown them again. */
        PARTLY_REFUSED,
        /** It has no session. */
        ALONE
    }

    /**
     * One request.
     *
     * @param reader fetches with equal ones get the same answer to the same question
     */
    record Fetch(Object reader, boolean follows, List<Ask> asks, int minBytes, long waitMs, Source source) {}

    private final Map<TopicPartition, List<Seat>> seatsAt = new ConcurrentHashMap<>();
    private final Set<Waiting> longFollowers = ConcurrentHashMap.newKeySet();
    private final LongSupplier clockMs;
    private volatile long hurriedUntilMs = Long.MIN_VALUE;

    /** Kafka's own wakes two threads, up to four times in all, for each wait that runs out. */
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("tarn-log-fetches").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    WaitingFetches(int brokerId, LongSupplier clockMs) {
        super("Fetch", new SystemTimer("Fetch"), brokerId, false);
        this.clockMs = clockMs;
        timer.setRemoveOnCancelPolicy(true);
    }

    @Override
    public void shutdown() throws Exception {
        timer.shutdownNow();
        super.shutdown();
    }

    /** Keeps the followers' waits short for a while, since they are about to have more to ask for, or to hear. */
    void hurryFollowers() {
        hurriedUntilMs = clockMs.getAsLong() + HURRIED_MS;
        longFollowers.forEach(fetch -> timer.execute(fetch::expire));
    }

    public Session newSession() {
        return new Session();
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
        seatsAt.getOrDefault(partition, List.of()).forEach(seat -> seat.session.unsettle(seat));
    }

    void moved(TopicPartition partition) {
        for (Seat seat : seatsAt.getOrDefault(partition, List.of())) {
            Waiting fetch = seat.session.unsettle(seat);
            if (fetch != null) {
                fetch.lookAt(seat);
            }
        }
    }

    int watchedPartitions() {
        return seatsAt.size();
    }

    private static final class Seat {
        final Session session;
        volatile Ask ask;

        Seat(Session session, Ask ask) {
            this.session = session;
            this.ask = ask;
        }
    }

    /** What one reader asks for. Its lock also guards its fetches, and is never held while a log is read or an answer is given. */
    public final class Session {
        private final Map<String, Map<TopicIdPartition, Seat>> byTopic = new HashMap<>();

        /** Those that were served last come last, since an answer has only so much room. */
        private final Set<Seat> unsettled = new LinkedHashSet<>();

        private @Nullable Object reader;
        private @Nullable Waiting waiting;
        private long wholeDueMs;

        /** Whether the seats are just what Kafka's own session lists. */
        private boolean inStep;

        private boolean closed;

        /**
         * Takes note of a new request. If that may be brief, returns what Kafka must be shown besides its changes: a partition
         * of each topic, whose rights it then checks. A follower's one right covers all topics.
         */
        public synchronized Optional<List<Ask>> samples(boolean follows, List<TopicIdPartition> forgotten) {
            boolean brief = inStep && clockMs.getAsLong() < wholeDueMs;
            inStep = false;
            for (TopicIdPartition partition : forgotten) {
                brief &= leave(partition);
            }
            if (!brief || byTopic.isEmpty()) {
                return Optional.empty();
            }
            return Optional.of(byTopic.values().stream()
                    .limit(follows ? 1 : Long.MAX_VALUE)
                    .map(seats -> seats.values().iterator().next().ask)
                    .toList());
        }

        /** Hears of moves from now on, and answers only after {@link Waiting#start}. */
        Waiting begin(Fetch fetch, Scope scope, Consumer<List<Answer>> answer) {
            Waiting earlier;
            Waiting next;
            synchronized (this) {
                if (scope == Scope.BRIEF) {
                    fetch.asks.forEach(this::seat);
                    if (!fetch.reader.equals(reader)) {
                        byTopic.values().forEach(seats -> unsettled.addAll(seats.values()));
                    }
                } else {
                    seatOnly(fetch.asks);
                    wholeDueMs = clockMs.getAsLong() + (fetch.follows ? QUIET_MS : READERS_QUIET_MS);
                }
                reader = fetch.reader;
                inStep = scope == Scope.BRIEF || scope == Scope.WHOLE;
                earlier = waiting;
                next = new Waiting(this, fetch, scope, answer);
                next.due = closed;
                waiting = next;
            }
            if (earlier != null) {
                earlier.run();
            }
            return next;
        }

        private void seatOnly(List<Ask> asks) {
            unsettled.clear();
            asks.forEach(ask -> unsettled.add(seat(ask)));
            if (byTopic.values().stream().mapToInt(Map::size).sum() > unsettled.size()) {
                seats().stream().filter(seat -> !unsettled.contains(seat)).forEach(seat -> leave(seat.ask.partition));
            }
        }

        private Seat seat(Ask ask) {
            Map<TopicIdPartition, Seat> seats =
                    byTopic.computeIfAbsent(ask.partition.topic(), _ -> new LinkedHashMap<>());
            Seat seat = seats.get(ask.partition);
            if (seat == null) {
                seat = new Seat(this, ask);
                seats.put(ask.partition, seat);
                seatsAt.merge(
                        ask.partition.topicPartition(),
                        List.of(seat),
                        (old, added) -> ImmutableList.<Seat>builder()
                                .addAll(old)
                                .addAll(added)
                                .build());
                unsettled.add(seat);
            } else if (!seat.ask.from.equals(ask.from)) {
                seat.ask = ask;
                unsettled.remove(seat);
                unsettled.add(seat);
            }
            return seat;
        }

        /** Returns whether it had a seat there. */
        private boolean leave(TopicIdPartition partition) {
            Map<TopicIdPartition, Seat> seats = byTopic.get(partition.topic());
            Seat seat = seats == null ? null : seats.remove(partition);
            if (seats == null || seat == null) {
                return false;
            }
            if (seats.isEmpty()) {
                byTopic.remove(partition.topic());
            }
            unsettled.remove(seat);
            seatsAt.computeIfPresent(partition.topicPartition(), (_, all) -> {
                List<Seat> rest = all.stream().filter(other -> other != seat).toList();
                return rest.isEmpty() ? null : rest;
            });
            return true;
        }

        private List<Seat> seats() {
            return byTopic.values().stream()
                    .flatMap(seats -> seats.values().stream())
                    .toList();
        }

        /** Returns the fetch that should look at it. */
        private synchronized @Nullable Waiting unsettle(Seat seat) {
            Ask ask = seat.ask;
            if (byTopic.getOrDefault(ask.partition.topic(), Map.of()).get(ask.partition) != seat) {
                return null;
            }
            unsettled.add(seat);
            return waiting;
        }

        /** Gives up its seats, and answers the fetch that waits. */
        public void close() {
            Waiting last;
            synchronized (this) {
                closed = true;
                last = waiting;
            }
            if (last != null) {
                last.run();
            }
            synchronized (this) {
                // One that hasn't started is answered at once, and then does this.
                if (waiting == null) {
                    leaveAll();
                }
            }
        }

        private void leaveAll() {
            inStep = false;
            seats().forEach(seat -> leave(seat.ask.partition));
        }
    }

    /** One fetch, which is answered once: as soon as there is enough to send, or its time is up. */
    final class Waiting {
        private final Session session;
        private final Fetch fetch;
        private final boolean last;
        private final boolean brief;
        private final Consumer<List<Answer>> answer;
        private final List<Seat> seats;
        private final List<Ask> asks;
        private final Map<Seat, Integer> bytes = new HashMap<>();
        private List<LogReadResult> first = List.of();
        private @Nullable Future<?> timeout;
        private long allBytes;
        private boolean heldBack;
        private boolean due;
        private boolean answered;

        private Waiting(Session session, Fetch fetch, Scope scope, Consumer<List<Answer>> answer) {
            this.session = session;
            this.fetch = fetch;
            last = scope == Scope.ALONE;
            brief = scope == Scope.BRIEF;
            this.answer = answer;
            seats = List.copyOf(session.unsettled);
            asks = asksOf(seats);
        }

        /** What {@link #start} will read, and credit a follower with. */
        List<Ask> asks() {
            return asks;
        }

        void start() {
            synchronized (session) {
                // Before they are read, so that a move meanwhile unsettles them again.
                if (session.waiting == this) {
                    seats.forEach(session.unsettled::remove);
                }
            }
            List<LogReadResult> reads;
            try {
                reads = fetch.source.read(asks, false);
            } catch (RuntimeException failure) {
                fail(Errors.forException(failure));
                return;
            }
            boolean atOnce = fetch.waitMs <= 0 || fetch.minBytes <= 0;
            synchronized (session) {
                first = reads;
                for (int i = 0; i < reads.size(); i++) {
                    LogReadResult read = reads.get(i);
                    Ask ask = asks.get(i);
                    if (isUrgent(read) || hasMore(ask, read) || read.highWatermark() != ask.from.fetchOffset) {
                        session.unsettle(seats.get(i));
                        atOnce |= count(seats.get(i), ask, read);
                    }
                }
            }
            if (atOnce) {
                finish(firstAnswers().values());
                return;
            }
            long waitMs = fetch.waitMs;
            if (fetch.follows && waitMs > FetchLanes.IDLE_WAIT_MS) {
                // First, so that it can't miss a hurry.
                longFollowers.add(this);
                waitMs = followersWaitMs();
            }
            if (isDueOnceStarted(timer.schedule(this::expire, waitMs, TimeUnit.MILLISECONDS))) {
                run();
            }
        }

        /** The next fetch comes in time to be the whole one, which keeps the follower in sync. */
        private long followersWaitMs() {
            long nowMs = clockMs.getAsLong();
            synchronized (session) {
                long leftMs = nowMs < hurriedUntilMs ? 0 : brief ? session.wholeDueMs - nowMs + 1 : fetch.waitMs;
                return Math.clamp(leftMs, FetchLanes.IDLE_WAIT_MS, fetch.waitMs);
            }
        }

        private boolean isDueOnceStarted(Future<?> timeout) {
            synchronized (session) {
                this.timeout = timeout;
                return due;
            }
        }

        private void expire() {
            try {
                run();
            } catch (RuntimeException failure) {
                LoggerFactory.getLogger(WaitingFetches.class).error("Can't answer a fetch", failure);
            }
        }

        /** In the place of {@link #start}. */
        void fail(Errors error) {
            synchronized (session) {
                session.inStep = false;
            }
            finish(asks.stream()
                    .map(ask -> new Answer(ask.partition, new LogReadResult(error)))
                    .toList());
        }

        private Map<Seat, Answer> firstAnswers() {
            Map<Seat, Answer> answers = LinkedHashMap.newLinkedHashMap(seats.size());
            for (int i = 0; i < seats.size(); i++) {
                answers.put(seats.get(i), new Answer(asks.get(i).partition, first.get(i)));
            }
            return answers;
        }

        private boolean hasMore(Ask ask, LogReadResult read) {
            return read.info().records.sizeInBytes() > 0
                    || ask.from.fetchOffset < (fetch.follows ? read.leaderLogEndOffset() : read.highWatermark());
        }

        private void lookAt(Seat seat) {
            Ask ask = seat.ask;
            LogReadResult read = fetch.source.read(List.of(ask), true).getFirst();
            boolean enough;
            synchronized (session) {
                enough = count(seat, ask, read);
            }
            if (enough) {
                run();
            }
        }

        /** Returns whether the answer is due. It is also full once a batch has been left out for its size. */
        private boolean count(Seat seat, Ask ask, LogReadResult read) {
            int size = read.info().records.sizeInBytes();
            int before = bytes.getOrDefault(seat, 0);
            if (size > before) {
                bytes.put(seat, size);
                allBytes += size - before;
            }
            heldBack |= size == 0 && hasMore(ask, read);
            return isUrgent(read) || allBytes >= fetch.minBytes || (heldBack && allBytes > 0);
        }

        private void run() {
            List<Seat> moved;
            List<Ask> again;
            synchronized (session) {
                due = true;
                if (timeout == null || answered) {
                    return;
                }
                answered = true;
                timeout.cancel(false);
                moved = session.waiting == this ? inTurn(session.unsettled) : List.of();
                again = asksOf(moved);
                stopWaiting();
            }
            longFollowers.remove(this);
            Map<Seat, Answer> answers = firstAnswers();
            List<LogReadResult> reads = fetch.source.read(again, true);
            for (int i = 0; i < moved.size(); i++) {
                answers.put(moved.get(i), new Answer(again.get(i).partition, reads.get(i)));
            }
            answer.accept(List.copyOf(answers.values()));
        }

        /** Its own first, so that the answer's room goes to them in the order of the answer. */
        private List<Seat> inTurn(Set<Seat> moved) {
            Set<Seat> others = new LinkedHashSet<>(moved);
            List<Seat> all = new ArrayList<>(moved.size());
            seats.stream().filter(others::remove).forEach(all::add);
            all.addAll(others);
            return all;
        }

        private void finish(Collection<Answer> answers) {
            synchronized (session) {
                stopWaiting();
            }
            answer.accept(List.copyOf(answers));
        }

        private void stopWaiting() {
            if (session.waiting == this) {
                session.waiting = null;
                if (last || session.closed) {
                    session.leaveAll();
                }
            }
        }
    }

    private static List<Ask> asksOf(List<Seat> seats) {
        return seats.stream().map(seat -> seat.ask).toList();
    }

    private static boolean isUrgent(LogReadResult read) {
        return read.error() != Errors.NONE
                || read.divergingEpoch().isPresent()
                || read.preferredReadReplica().isPresent();
    }
}
