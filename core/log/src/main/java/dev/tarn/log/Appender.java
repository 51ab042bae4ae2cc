package dev.tarn.log;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.HeapShortages;
import java.time.Duration;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Feeds one producer from a thread of its own. A record waits here, in its topic's line, until the producer takes it.
 * A failure before then is certain, and any failure after it leaves the outcome unknown. Nothing is ever sent twice
 * but by the producer's idempotent retry.
 *
 * <p>A producer that gives up on a record goes on with the next, which leaves a gap. An appender that halts stops at
 * its first failure instead: it refuses what waits here, and aborts what the producer holds.
 */
final class Appender implements AutoCloseable {
    private static final long MAX_WAITING_BYTES = 2L * Limits.REQUEST_BYTES;
    private static final int OVERHEAD_BYTES = 128;
    private static final long RETRY_MS = 2;
    private static final long LONGEST_RETRY_MS = 100;
    private static final int WAIT_PER_RETRY = 20;
    private static final long IDLE_MS = 200;
    private static final byte[] SENT = {};

    /** A write that has waited this long for a leader that saves is refused, so that a backlog ends soon after its overload. */
    static final long OVERLOAD_WAIT_MS = 4_000;

    /** Records that come faster than this are taken together, since waking the thread for each costs more than sending it. */
    private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final TrafficClass lane;
    private final Function<ProducerHooks, Producer<byte[], byte[]>> producers;
    private final TopicIdentities identities = new TopicIdentities();
    private final Attempts attempts;
    private final BlockingQueue<Append> arrivals = new LinkedBlockingQueue<>();
    private final AtomicLong waitingBytes = new AtomicLong();
    private final Shares shares;
    private final boolean keepsToShares;
    /** Those whose writer slows down by itself. */
    private final Set<String> patientTopics;

    private final @Nullable WriterClock clock;
    private final Thread thread;
    /** Ends the thread's wait, and is never sent. */
    private final Append wakeUp = new Append("", 0, 0, SENT, null, 0);

    private final boolean halts;
    /** Of one that halts: the appends that were announced, less those that were saved. */
    private final AtomicLong unsaved = new AtomicLong();

    private final AtomicBoolean aborted = new AtomicBoolean();

    private final CountDownLatch settled = new CountDownLatch(1);

    private volatile boolean closed;
    private volatile boolean halted;
    private volatile @Nullable Throwable death;
    private volatile boolean waitsForRoom;

    // Only the thread touches these.
    private final Map<String, TopicLine<Append>> lines = new LinkedHashMap<>();
    private @Nullable Producer<byte[], byte[]> producer;
    private final StallWatch stalls;
    private final Deadlines deadlines;
    /** When the producer last took a record, or there was none to offer. */
    private long flowingNanos = System.nanoTime();

    private boolean busy;
    /** Whether the producer has put a record off since the last wait. */
    private boolean retries;
    /** Set while a record is between two places. */
    private @Nullable Append inHand;

    Appender(TrafficClass lane, Function<ProducerHooks, Producer<byte[], byte[]>> producers) {
        this(lane, producers, null, false);
    }

    Appender(
            TrafficClass lane,
            Function<ProducerHooks, Producer<byte[], byte[]>> producers,
            @Nullable WriterClock clock,
            boolean halts) {
        this(lane, producers, true, clock, halts, new KeySharing(), Set.of());
    }

    Appender(
            TrafficClass lane,
            Function<ProducerHooks, Producer<byte[], byte[]>> producers,
            boolean keepsToShares,
            @Nullable WriterClock clock,
            boolean halts,
            KeySharing sharing,
            Set<String> patientTopics) {
        this.patientTopics = patientTopics;
        attempts = new Attempts(sharing);
        this.clock = clock;
        this.halts = halts;
        this.lane = lane;
        this.producers = producers;
        stalls = new StallWatch(lane);
        deadlines = new Deadlines(lane);
        this.keepsToShares = keepsToShares;
        shares = new Shares(lane == TrafficClass.BULK, this::wakeIfWaitingForRoom);
        thread = LogThreads.daemon("tarn-log-append", lane, this::run);
        thread.start();
    }

    CompletableFuture<RecordMetadata> append(String topic, long identity, int partition, byte[] value) {
        return add(new Append(topic, identity, partition, value, null, 0));
    }

    void append(String topic, long identity, int partition, byte[] value, Log.Ends ends, int index) {
        var unused = add(new Append(topic, identity, partition, value, ends, index));
    }

    /** Call it before each append, while the appender can't change hands. */
    void announce() {
        if (halts) {
            unsaved.incrementAndGet();
        }
    }

    /** Whether one that halts is as good as new. */
    boolean hasSavedAll() {
        return halts && !closed && !halted && unsaved.get() == 0;
    }

    private Append add(Append append) {
        // Records that wait for room would otherwise be in the producer's buffer.
        long mostBytes = MAX_WAITING_BYTES + (waitsForRoom ? KafkaClients.PRODUCER_BUFFER_BYTES : 0);
        // A push has a window of its own, and a refusal would fail its task.
        if (waitingBytes.addAndGet(append.bytes()) > mostBytes && lane != TrafficClass.BULK) {
            refuse(append, new TarnException(ErrorCode.OVERLOADED, "Too many writes are waiting for the log"));
            return append;
        }
        arrivals.add(append);
        if (closed && arrivals.remove(append)) {
            refuse(append, closedError());
        }
        return append;
    }

    private void run() {
        try {
            HeapShortages.outlast(this::appendUntilClosed);
        } catch (RuntimeException | Error fatal) {
            death = fatal;
            LoggerFactory.getLogger(Appender.class).error("This client can append nothing more to the log", fatal);
        } finally {
            closed = true;
            queues().forEach(queue -> queue.forEach(append -> refuse(append, closedError())));
            for (Append append = arrivals.poll(); append != null; append = arrivals.poll()) {
                refuse(append, closedError());
            }
            awaitWrites();
            settled.countDown();
            dropProducer();
        }
    }

    private void appendUntilClosed() {
        if (inHand != null) {
            abandon(inHand);
        }
        try {
            while (!closed) {
                lineUpArrivals();
                if (producer != null && !aborted.get() && SteadyProducers.releaseIfDead(producer)) {
                    // Its records end by their deadlines.
                    halted |= halts && !deadlines.isIdle();
                    dropProducer();
                }
                retries = false;
                lines.values().forEach(this::send);
                lines.values().removeIf(TopicLine::isEmpty);
                waitsForRoom &= !lines.isEmpty();
                deadlines.check();
                if (deadlines.onlyCancelledLeft()) {
                    // It would keep them in its buffer until they expire, if their topic is gone.
                    dropProducer();
                }
                if (producer != null && !attempts.awaitsAFarTurn()) {
                    stalls.check(producer);
                }
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private Stream<Deque<Append>> queues() {
        return lines.values().stream().flatMap(TopicLine::queues);
    }

    private void wakeIfWaitingForRoom() {
        if (waitsForRoom) {
            arrivals.add(wakeUp);
        }
    }

    /** For the record at which the heap ran out. The producer may have queued it, or a part of it. */
    private void abandon(Append append) {
        KafkaException cause = new KafkaException("this process's heap was full");
        halted = halts;
        if (append.producer != null) {
            append.giveUp(cause);
            dropProducer();
        }
        queues().forEach(queue -> queue.remove(append));
        refuse(append, notSent(ErrorCode.UNAVAILABLE, cause));
        inHand = null;
    }

    /** Closing the producer would call no attempt back, so it stays open until each write is answered or can't land. */
    private void awaitWrites() {
        while (deadlines.open().anyMatch(result -> result instanceof Append append && append.holdsUpClose())) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(RETRY_MS));
            deadlines.check();
        }
    }

    private TarnException closedError() {
        Throwable cause = death;
        return cause == null
                ? KafkaLog.closedError()
                : new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "This client's connection to the log has failed for good: " + cause,
                        cause);
    }

    private void lineUpArrivals() throws InterruptedException {
        if (busy) {
            LockSupport.parkNanos(GATHER_NANOS);
        }
        long waitedFromNanos = System.nanoTime();
        long idleMs = deadlines.isIdle() ? Long.MAX_VALUE : IDLE_MS;
        long waitMs = lines.isEmpty() ? idleMs : retries ? retryMs() : LONGEST_RETRY_MS;
        Append append = arrivals.poll(waitMs, TimeUnit.MILLISECONDS);
        busy = System.nanoTime() - waitedFromNanos < GATHER_NANOS;
        if (lines.isEmpty()) {
            flowingNanos = System.nanoTime();
        }
        for (int left = arrivals.size(); append != null; append = left-- > 0 ? arrivals.poll() : null) {
            if (append != wakeUp) {
                inHand = append;
                lines.computeIfAbsent(append.topic, topic -> new TopicLine<>(shares.route(topic)))
                        .arrived
                        .add(append);
                inHand = null;
            }
        }
    }

    /** Each refusal costs an exception and wakes the producer, which through an outage would take a tenth of a core. */
    private long retryMs() {
        long stuckMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - flowingNanos);
        return Longs.constrainToRange(stuckMs / WAIT_PER_RETRY, RETRY_MS, LONGEST_RETRY_MS);
    }

    private void send(TopicLine<Append> line) {
        if (keepsToShares && line.route.follow()) {
            line.takeBack();
        }
        line.setAside.forEach((gate, records) -> {
            while (!records.isEmpty() && sendFirst(records, gate) == Step.LEFT) {}
        });
        line.setAside.values().removeIf(Queue::isEmpty);
        for (Append append = line.arrived.peek(); append != null; append = line.arrived.peek()) {
            Shares.Gate gate = line.route.gate(append.partition);
            Step step = line.setAside.containsKey(gate) ? Step.NO_ROOM : sendFirst(line.arrived, gate);
            // One that halts sends nothing past a record that may yet be refused.
            if (step == Step.PUT_OFF || (step == Step.NO_ROOM && halts)) {
                return;
            }
            if (step == Step.NO_ROOM) {
                inHand = append;
                line.arrived.remove();
                line.setAside(gate, append);
                inHand = null;
            }
        }
    }

    private enum Step {
        /** It was sent or refused. */
        LEFT,
        NO_ROOM,
        PUT_OFF
    }

    private Step sendFirst(Queue<Append> queue, Shares.Gate gate) {
        Append append = queue.element();
        boolean hasRoom = !keepsToShares || halted || gate.admits(append.partition, append.valueBytes);
        // Asked last, since cancelling a push is what may have made the room.
        boolean cancelled = append.isCancelled();
        inHand = append;
        Exception refusal = cancelled
                ? new TarnException(ErrorCode.UNAVAILABLE, "The write was cancelled")
                : hasRoom ? offer(append) : whyNotWait(append, gate);
        if (refusal == null && !hasRoom) {
            inHand = null;
            waitsForRoom = true;
            return Step.NO_ROOM;
        } else if (refusal == null) {
            flowingNanos = System.nanoTime();
            append.value = SENT;
            stalls.sent(append.topic, append);
            append.countAt(gate);
            deadlines.watch(append);
            waitingBytes.addAndGet(-append.bytes());
        } else if (refusal instanceof TarnException known) {
            refuse(append, known);
        } else if (refusal instanceof AuthenticationException) {
            refuse(append, notSent(ErrorCode.UNAUTHENTICATED, refusal));
        } else if (refusal instanceof AuthorizationException) {
            refuse(append, notSent(ErrorCode.FORBIDDEN, refusal));
        } else if (refusal.getCause() instanceof AuthorizationException hidden) {
            // A producer that may not block reports a topic that it may not see as a timeout.
            refuse(append, notSent(ErrorCode.FORBIDDEN, hidden));
        } else if (!(refusal instanceof RetriableException) || append.expired()) {
            refuse(append, notSent(ErrorCode.UNAVAILABLE, refusal));
        } else {
            inHand = null;
            retries = true;
            return Step.PUT_OFF;
        }
        queue.remove();
        inHand = null;
        return Step.LEFT;
    }

    /** Null while a record may go on waiting for room. An overload only slows a push or a sequence down, since a refusal would end it. */
    private @Nullable Exception whyNotWait(Append append, Shares.Gate gate) {
        boolean isPatient = lane == TrafficClass.BULK || halts || patientTopics.contains(append.topic);
        if (!isPatient && Math.min(append.waitedMs(), gate.savingForMs()) > OVERLOAD_WAIT_MS) {
            return new TarnException(
                    ErrorCode.OVERLOADED,
                    "The log is getting more writes than it can save. This one was not sent, so send it again later");
        }
        return append.expired() ? new TimeoutException("Its leader had no room") : null;
    }

    /** Returns why the producer did not take the record, or null if it did. */
    private @Nullable Exception offer(Append append) {
        if (halted) {
            return new TarnException(ErrorCode.UNAVAILABLE, "The write was not sent, since an earlier one failed");
        }
        if (clock != null && clock.awaitsReading()) {
            return new TimeoutException("The log's time isn't known");
        }
        try {
            if (producer == null) {
                producer = producers.apply(new ProducerHooks(identities, attempts, shares));
            }
            Exception obstacle = identities.obstacle(producer, append.topic, append.identity);
            if (obstacle != null) {
                return obstacle;
            }
            append.producer = producer;
            append.refusal = null;
            append.inDoubtBefore = attempts.inDoubt();
            producer.send(append.withDeadline(), append);
            return append.refusal;
        } catch (KafkaException | IllegalStateException broken) {
            // A producer can break after it has queued the record.
            boolean mayBeQueued = producer != null;
            if (mayBeQueued) {
                append.giveUp(broken);
            }
            dropProducer();
            return broken;
        }
    }

    private void dropProducer() {
        if (producer != null) {
            Producer<byte[], byte[]> dropped = producer;
            producer = null;
            shares.dropProducer();
            dropped.close(Duration.ofSeconds(1));
        }
    }

    private void refuse(Append append, TarnException reason) {
        halted = halts;
        waitingBytes.addAndGet(-append.bytes());
        if (!append.givenUp) {
            append.completeExceptionally(reason);
        }
    }

    private static TarnException notSent(ErrorCode code, Exception cause) {
        String why = cause instanceof RetriableException
                ? "no log node answered in time. They are down, out of reach or overloaded, or the dataset or push is gone"
                : cause.getMessage();
        String hint = code == ErrorCode.FORBIDDEN ? "the user lacks the write right on the dataset. " : "";
        return new TarnException(code, "The log did not take the write: " + hint + why, cause);
    }

    static TarnException unknown(Exception cause) {
        return new TarnException(
                ErrorCode.OUTCOME_UNKNOWN,
                "The log did not confirm the write, which may or may not be saved: " + cause.getMessage(),
                cause);
    }

    /** Refuses what the producer hasn't taken, without waiting for the rest. */
    void beginClose() {
        closed = true;
        arrivals.add(wakeUp);
    }

    /** Returns once no write with a deadline can still land. */
    @Override
    public void close() {
        beginClose();
        if (Thread.currentThread() != thread) {
            // All deadlines have passed by then, even if the caller is a callback that holds the answers up.
            var unused = Uninterruptibles.awaitUninterruptibly(settled, Duration.ofMillis(Log.STREAM_PATIENCE_MS));
        }
        LogThreads.awaitEnd(thread);
    }

    /** It is its own result, since the collector copies every object that lives until a save. */
    private final class Append extends CompletableFuture<RecordMetadata> implements AttemptHook.Owned {
        final String topic;
        final int partition;
        final int valueBytes;
        final boolean isHeartbeat;
        final long identity;
        final Log.@Nullable Ends ends;
        final int index;
        final long arrivalNanos = System.nanoTime();

        long inDoubtBefore;

        /** Until the producer has copied it. */
        byte[] value;

        @Nullable
        Exception refusal;

        volatile @Nullable Producer<byte[], byte[]> producer;

        /** When the producer took it, if it has a deadline. */
        volatile long sentNanos;

        volatile boolean hasDeadline;

        volatile boolean givenUp;

        /** The bytes that its gate has let through, once it is among them. */
        private @Nullable AtomicLong counted;

        Append(String topic, long identity, int partition, byte[] value, Log.@Nullable Ends ends, int index) {
            this.ends = ends;
            this.index = index;
            this.topic = topic;
            this.partition = partition;
            this.value = value;
            valueBytes = value.length;
            isHeartbeat = StreamMarks.isHeartbeat(value);
            this.identity = identity;
        }

        @Override
        public boolean complete(RecordMetadata saved) {
            if (halts && !isDone()) {
                // First, since the caller may close its sequence as soon as it hears.
                unsaved.decrementAndGet();
            }
            boolean first = super.complete(saved);
            uncount();
            if (first && ends != null) {
                ends.ended(index, saved.offset(), null);
            }
            return first;
        }

        @Override
        public boolean completeExceptionally(Throwable failure) {
            boolean first = super.completeExceptionally(failure);
            uncount();
            if (first && ends != null) {
                ends.ended(index, -1, failure);
            }
            return first;
        }

        @Override
        public boolean cancel(boolean interrupts) {
            boolean cancelled = super.cancel(interrupts);
            uncount();
            return cancelled;
        }

        synchronized void countAt(Shares.Gate gate) {
            counted = isDone() ? null : gate.sent(bytes());
        }

        private synchronized void uncount() {
            if (counted != null) {
                counted.addAndGet(-bytes());
                counted = null;
            }
        }

        @Override
        public Log.@Nullable Ends caller() {
            return ends;
        }

        long bytes() {
            return (long) valueBytes + OVERHEAD_BYTES;
        }

        ProducerRecord<byte[], byte[]> withDeadline() {
            OptionalLong logMs = clock == null ? OptionalLong.empty() : clock.nowMs();
            if (logMs.isEmpty()) {
                return new ProducerRecord<>(topic, partition, null, value);
            }
            sentNanos = System.nanoTime();
            hasDeadline = true;
            return new ProducerRecord<>(topic, partition, AppendDeadlines.timestamp(logMs.getAsLong()), null, value);
        }

        /** A copy may still be on its way, so the caller hears of it only once the log would refuse that. */
        void giveUp(Exception cause) {
            givenUp = true;
            // The producer's own timeout comes after the deadline of the batch's first record.
            long leftMs = (closed && isHeartbeat) || !hasDeadline || cause instanceof TimeoutException
                    ? 0
                    : lane.deliveryTimeoutMs - sinceSentMs();
            Runnable fail = () -> completeExceptionally(unknown(cause));
            if (leftMs > 0) {
                CompletableFuture.delayedExecutor(leftMs, TimeUnit.MILLISECONDS, Runnable::run)
                        .execute(fail);
            } else {
                fail.run();
            }
        }

        boolean holdsUpClose() {
            return hasDeadline && !isHeartbeat;
        }

        private long sinceSentMs() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - sentNanos);
        }

        private void readClock(RecordMetadata saved, @Nullable Exception failure) {
            if (clock != null && hasDeadline) {
                OptionalLong logMs = failure != null
                        ? AppendDeadlines.timeIn(failure)
                        : saved.hasOffset() ? OptionalLong.of(saved.timestamp()) : OptionalLong.empty();
                if (logMs.isPresent() && AppendDeadlines.isTime(logMs.getAsLong())) {
                    clock.saw(logMs.getAsLong(), sinceSentMs() + 1);
                }
            }
        }

        /** A push that gets on slowly, or is in line for its turn, may wait for any time. */
        boolean expired() {
            return waitedMs() > lane.deliveryTimeoutMs
                    && (lane != TrafficClass.BULK || shares.sinceProgressMs() > lane.deliveryTimeoutMs);
        }

        long waitedMs() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNanos);
        }

        @Override
        public void onCompletion(RecordMetadata saved, @Nullable Exception failure) {
            if (Thread.currentThread() == thread) {
                // The producer calls back inside send() only when it has not queued the record.
                refusal = failure;
                return;
            }
            readClock(saved, failure);
            if (failure instanceof TimeoutException) {
                Sequences.startAnew(Objects.requireNonNull(producer), new TopicPartition(topic, partition));
            }
            if (failure != null && halts && !aborted.getAndSet(true)) {
                halted = true;
                // This is the producer's own thread, so it sends nothing more before it closes.
                Objects.requireNonNull(producer).close(Duration.ZERO);
            }
            boolean noneInDoubt = attempts.inDoubt() == inDoubtBefore;
            if (failure instanceof AuthorizationException && noneInDoubt) {
                // Had it been retried, an attempt from before the right was withdrawn might have been saved.
                completeExceptionally(notSent(ErrorCode.FORBIDDEN, failure));
            } else if (failure instanceof PolicyViolationException && noneInDoubt) {
                boolean tooFast = String.valueOf(failure.getMessage()).startsWith(KafkaLayout.OVER_QUOTA);
                completeExceptionally(notSent(tooFast ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE, failure));
            } else if (failure != null) {
                giveUp(failure);
            } else if (identities.replaced(Objects.requireNonNull(producer), topic, identity)) {
                completeExceptionally(unknown(new KafkaException(TopicIdentities.REPLACED)));
            } else if (saved.hasOffset()) {
                complete(saved);
            } else {
                completeExceptionally(unknown(new KafkaException("the broker named no offset")));
            }
        }
    }
}
