package dev.tarn.client.write;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import dev.tarn.client.Lifetime;
import dev.tarn.client.WriteResult;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client's unsaved writes, bounded in bytes. Each dataset has a lane, whose batches get their {@link KeyTurns} in
 * the order of their calls, or are refused whole. Only a batch that waits for a controller is passed, by those of other keys.
 *
 * <p>A write that the log's producer has taken can't be called back, and times out with its outcome unknown. So the
 * producer gets only what keeps it busy, and the rest waits here, where it can still be refused. A stall and an overload
 * look alike at first, so a lane is patient. Once a batch has waited too long or the queue is full, the lane sheds: it
 * refuses its waiters, and then at once whatever finds no room, until some seconds have passed without that.
 *
 * <p>Thread-safe. One lock guards all counts and lanes; batches are encoded, sent and answered outside it. Usually a
 * batch is sent on its caller's thread, and otherwise on the loop.
 */
final class WriteQueue {
    static final long MOST_SENT_BYTES = 64 << 20;
    /** Outlasts a failover of the log. */
    static final long PATIENCE_MS = 10_000;

    /** A dataset may always have this much sent and this much waiting, so that another's overload can't shut it out. */
    private static final long OWN_BYTES = 1 << 20;
    /** Holds 150,000 writes a second of 200 B through a failover of the log. */
    private static final long MOST_WAITING_BYTES = 448 << 20;
    /** Outlasts a caller's pause, after which its backlog would fill the lane again. */
    private static final long CALM_MS = 5_000;

    private static final long POLL_MS = 2;
    /** The reads' timers share the loop. */
    private static final long BYTES_PER_TURN = 256 << 10;

    /** How often waiters may pass one that needs a controller, and how many writes are looked at for that. */
    private static final long PASSING_MS = 100;

    private static final int PASSING_WRITES = 20_000;

    private static final int REFUSALS_PER_TURN = 256;
    /** What the thirty or so objects of a batch take until its save, beside its writes. */
    private static final long BATCH_BYTES = 1 << 10;
    /** Stands in for the size of a batch that can't be encoded yet. */
    private static final long UNENCODED_BYTES = 4 << 10;

    interface Batch {
        /** Null if the batch needs a newer state or a new schema. */
        @Nullable
        EncodedWrites encoded();

        Way way();

        /** Whether it is encoded, and its dataset is open for all that it holds. If not, it must be prepared. */
        boolean isReady();

        /** Called once, when a batch that had to wait is first in its lane. */
        CompletableFuture<EncodedWrites> prepare();

        /** Must report the index of each write whose append has ended, before the result completes. */
        CompletableFuture<WriteResult> send(EncodedWrites writes, Way via, IntConsumer ended);
    }

    private static final class Waiter {
        final Batch batch;
        final long bytes;
        final long sinceMs;
        final boolean ready;
        final CompletableFuture<WriteResult> result = new CompletableFuture<>();
        /** Only the loop touches it. */
        @Nullable
        CompletableFuture<EncodedWrites> prepared;

        KeyTurns.@Nullable Ticket ticket;

        Waiter(Batch batch, long bytes, long sinceMs) {
            this.batch = batch;
            this.bytes = bytes;
            this.sinceMs = sinceMs;
            ready = batch.isReady();
        }
    }

    private static final class Lane {
        final String dataset;
        final Map<Integer, Long> sentByPartition = new HashMap<>();
        final KeyTurns turns = new KeyTurns();

        final List<CompletableFuture<Void>> awaitingRoom = new ArrayList<>();
        Deque<Waiter> waiters = new ArrayDeque<>();
        long sentBytes;
        long waitingBytes;
        /** Those that need only the log. */
        int readyWaiters;
        /** Stays true until the last waiter has been sent, so that no newcomer passes it. */
        boolean advancing;

        long shedUntilMs = Long.MIN_VALUE;
        long passedMs = Long.MIN_VALUE;

        int fullPartitions;
        long second;
        long endedInSecond;
        long endedInLastSecond;

        Lane(String dataset) {
            this.dataset = dataset;
        }

        long endedInLastSecond(long nowMs) {
            noteEnded(0, nowMs);
            return endedInLastSecond;
        }

        void noteEnded(long bytes, long nowMs) {
            long now = nowMs / 1000;
            if (now != second) {
                endedInLastSecond = now == second + 1 ? endedInSecond : 0;
                endedInSecond = 0;
                second = now;
            }
            endedInSecond += bytes;
        }
    }

    private enum Step {
        SEND,
        FAIL,
        WAIT,
        SHED,
        GONE
    }

    private final Loop loop;
    private final Lifetime lifetime;
    private final LongSupplier controllersHeardMs;
    private final long maxWaitingBytes;
    private final long maxSentBytes;
    private final long mostRoomBytes;
    /** Only those that hold something or were busy, since callers can make up names. */
    private final Map<String, Lane> lanes = new HashMap<>();
    /** The waiters of lanes that have shed. Refusing millions takes seconds, in which newcomers keep the log busy. */
    private final Deque<Deque<Waiter>> dropped = new ArrayDeque<>();

    private long sentBytes;
    private long waitingBytes;

    /** @param controllersHeardMs the last time at which a controller is known to have worked */
    WriteQueue(Loop loop, Lifetime lifetime, LongSupplier controllersHeardMs, long heapBytes) {
        this.controllersHeardMs = controllersHeardMs;
        this.loop = loop;
        this.lifetime = lifetime;
        // Millions of waiting writes swamp the collector. One partition's share may always be sent, which room() relies
        // on.
        maxWaitingBytes = Math.min(heapBytes / 12, MOST_WAITING_BYTES);
        maxSentBytes = Longs.constrainToRange(heapBytes / 12, Limits.UNSAVED_PARTITION_BYTES, MOST_SENT_BYTES);
        mostRoomBytes = heapBytes / 32;
    }

    CompletableFuture<WriteResult> submit(String dataset, Batch batch) {
        EncodedWrites writes = batch.encoded();
        if (writes != null && writes.size() == 0) {
            return batch.send(writes, batch.way(), index -> {});
        }
        long bytes = writes == null ? UNENCODED_BYTES : writes.bytes() + BATCH_BYTES;
        boolean ready = batch.isReady();
        Lane lane;
        KeyTurns.Ticket ticket;
        synchronized (this) {
            if (lifetime.closed()) {
                return completedFuture(WriteResult.refused(Lifetime.closedError()));
            }
            lane = lanes.computeIfAbsent(dataset, Lane::new);
            if (writes == null || !ready) {
                return enqueue(lane, batch, bytes);
            }
            boolean fits = fits(lane, writes);
            if (!fits && isShedding(lane)) {
                return shed(lane);
            }
            if (!fits || lane.advancing) {
                return enqueue(lane, batch, bytes);
            }
            ticket = take(lane, batch, writes);
        }
        return send(lane, batch, writes, ticket, loop.nowMs());
    }

    /** Completes once the dataset's next batch would go at once, if no other caller writes. */
    synchronized CompletableFuture<Void> room(String dataset) {
        Lane lane = lanes.get(dataset);
        if (lane == null || hasRoom(lane)) {
            return completedFuture(null);
        }
        CompletableFuture<Void> room = lifetime.bound(new CompletableFuture<>());
        lane.awaitingRoom.add(room);
        return room;
    }

    synchronized long unsavedBytes(String dataset) {
        Lane lane = lanes.get(dataset);
        return lane == null ? 0 : lane.sentBytes + lane.waitingBytes;
    }

    /** Beyond what one partition takes, only a second's worth may be unsaved, so that nothing times out on a slow link. */
    private boolean hasRoom(Lane lane) {
        return lane.sentBytes + lane.waitingBytes <= Limits.UNSAVED_PARTITION_BYTES
                || (lane.sentBytes <= Math.min(mostRoomBytes, lane.endedInLastSecond(loop.nowMs()))
                        && lane.waitingBytes == 0
                        && lane.fullPartitions == 0
                        && sentBytes <= maxSentBytes);
    }

    /** After a shortage of heap, which may have taken a lane's next turn. */
    synchronized void mend() {
        for (Lane lane : lanes.values()) {
            if (lane.advancing) {
                loop.execute(() -> advance(lane));
            }
        }
        loop.execute(() -> refuseDropped(REFUSALS_PER_TURN));
    }

    /** Refuses the waiters. The lifetime must have ended, so that no more come. */
    void close() {
        synchronized (this) {
            List.copyOf(lanes.values()).forEach(this::dropWaiters);
        }
        refuseDropped(Integer.MAX_VALUE);
    }

    private CompletableFuture<WriteResult> enqueue(Lane lane, Batch batch, long bytes) {
        boolean withinOwnShare = batch.encoded() != null && lane.waitingBytes + bytes <= OWN_BYTES;
        if (waitingBytes > maxWaitingBytes && !withinOwnShare) {
            return shed(lane);
        }
        Waiter waiter = new Waiter(batch, bytes, loop.nowMs());
        lane.waiters.add(waiter);
        lane.readyWaiters += waiter.ready ? 1 : 0;
        lane.waitingBytes += bytes;
        waitingBytes += bytes;
        if (!lane.advancing) {
            lane.advancing = true;
            loop.execute(() -> advance(lane));
        }
        return waiter.result;
    }

    private void advance(Lane lane) {
        for (long turnBytes = 0; turnBytes < BYTES_PER_TURN; ) {
            Waiter first = firstOrRest(lane);
            if (first == null) {
                return;
            }
            if (first.prepared == null) {
                first.prepared = completedFuture(first.batch).thenCompose(Batch::prepare);
            }
            CompletableFuture<EncodedWrites> prepared = first.prepared;
            switch (decide(lane, first, prepared)) {
                case SEND -> {
                    var unused = send(lane, first.batch, prepared.join(), requireNonNull(first.ticket), first.sinceMs)
                            .thenAccept(first.result::complete);
                }
                case FAIL ->
                    first.result.complete(
                            prepared.handle((none, failure) -> unsent(failure)).join());
                case WAIT -> {
                    loop.schedule(POLL_MS, () -> advance(lane));
                    return;
                }
                case SHED -> {
                    refuseDropped(REFUSALS_PER_TURN);
                    return;
                }
                case GONE -> {}
            }
            turnBytes += first.bytes;
        }
        loop.execute(() -> advance(lane));
    }

    private synchronized @Nullable Waiter firstOrRest(Lane lane) {
        lane.advancing = !lane.waiters.isEmpty();
        tidy(lane);
        return lane.waiters.peek();
    }

    /** Takes the first waiter out of its lane unless it must wait on, and takes its room in the same step. */
    private synchronized Step decide(Lane lane, Waiter first, CompletableFuture<EncodedWrites> prepared) {
        if (!first.equals(lane.waiters.peek())) {
            return Step.GONE;
        }
        if (!prepared.isDone()) {
            // One outage costs the others that patience once, and not for each such batch.
            long awayMs = loop.nowMs() - Math.min(first.sinceMs, controllersHeardMs.getAsLong());
            if (lane.readyWaiters == 0) {
                return Step.WAIT;
            }
            if (awayMs < PATIENCE_MS) {
                if (loop.nowMs() - Math.max(first.sinceMs, lane.passedMs) >= PASSING_MS) {
                    letPass(lane);
                }
                return Step.WAIT;
            }
            prepared.completeExceptionally(new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "Nothing was written: the write needs a controller, or a server that has heard of its schema."
                            + " None answered in time, and others waited"));
        }
        boolean failed = prepared.isCompletedExceptionally();
        boolean shedsBacklog = isShedding(lane) && lane.waiters.size() > 1;
        if (failed || (!shedsBacklog && fits(lane, prepared.join()))) {
            lane.waiters.remove();
            lane.readyWaiters -= first.ready ? 1 : 0;
            lane.waitingBytes -= first.bytes;
            waitingBytes -= first.bytes;
            if (!failed) {
                first.ticket = take(lane, first.batch, prepared.join());
            }
            return failed ? Step.FAIL : Step.SEND;
        }
        if (!isShedding(lane) && loop.nowMs() - first.sinceMs < PATIENCE_MS) {
            return Step.WAIT;
        }
        lane.shedUntilMs = loop.nowMs() + CALM_MS;
        lane.advancing = false;
        dropWaiters(lane);
        return Step.SHED;
    }

    /** Moves to the front those that need only the log, and share neither a key nor a sequence with any that they pass. */
    private void letPass(Lane lane) {
        lane.passedMs = loop.nowMs();
        Deque<Waiter> passing = new ArrayDeque<>();
        Deque<Waiter> passed = new ArrayDeque<>();
        Set<Long> keys = new HashSet<>();
        Set<Way> sequences = new HashSet<>();
        for (int seen = 0; seen < PASSING_WRITES && !lane.waiters.isEmpty(); ) {
            EncodedWrites writes = lane.waiters.element().batch.encoded();
            if (writes == null) {
                // Its keys aren't known yet.
                break;
            }
            Waiter waiter = lane.waiters.remove();
            Way way = waiter.batch.way();
            List<Long> own =
                    IntStream.range(0, writes.size()).mapToObj(writes::keyHash).toList();
            seen += own.size();
            if (waiter.ready
                    && (waiter.prepared == null || waiter.prepared.isDone())
                    && !sequences.contains(way)
                    && Collections.disjoint(keys, own)) {
                passing.push(waiter);
            } else {
                passed.push(waiter);
                keys.addAll(own);
                if (way.order != null) {
                    sequences.add(way);
                }
            }
        }
        passed.forEach(lane.waiters::push);
        passing.forEach(lane.waiters::push);
    }

    /** A batch fits while its limits are not yet passed, so one of any size gets through. */
    private boolean fits(Lane lane, EncodedWrites writes) {
        if (lane.fullPartitions > 0) {
            for (int partition : writes.partitions) {
                if (lane.sentByPartition.getOrDefault(partition, 0L) > Limits.UNSAVED_PARTITION_BYTES) {
                    return false;
                }
            }
        }
        return sentBytes <= maxSentBytes || lane.sentBytes <= OWN_BYTES;
    }

    private KeyTurns.Ticket take(Lane lane, Batch batch, EncodedWrites writes) {
        for (int i = 0; i < writes.size(); i++) {
            count(lane, writes.partitions[i], writes.bytes(i));
        }
        countInAll(lane, writes.size() == 0 ? 0 : BATCH_BYTES);
        return lane.turns.enter(batch.way(), writes, loop.nowMs());
    }

    /** A batch that waits for its turn at a key counts as sent, and is refused alone if that comes too late. */
    private CompletableFuture<WriteResult> send(
            Lane lane, Batch batch, EncodedWrites writes, KeyTurns.Ticket ticket, long sinceMs) {
        AtomicInteger open = new AtomicInteger(writes.size());
        IntConsumer ended = index -> ended(lane, ticket, writes, index, open.decrementAndGet() == 0 ? BATCH_BYTES : 0);
        KeyTurns.Wait wait = ticket.waits;
        if (wait == null) {
            CompletableFuture<WriteResult> result = batch.send(writes, ticket.via, ended);
            release(ticket);
            return result;
        }
        return lifetime.bound(wait.due().thenRunAsync(() -> {}, loop))
                .handle((due, closed) -> {
                    if (closed == null && loop.nowMs() - sinceMs < PATIENCE_MS) {
                        return batch.send(writes, ticket.via, ended);
                    }
                    IntStream.range(0, writes.size()).forEach(ended);
                    return completedFuture(closed != null ? unsent(closed) : outOfTurns());
                })
                .whenComplete((result, failure) -> {
                    release(ticket);
                    wait.sent().complete(null);
                })
                .thenCompose(Function.identity());
    }

    private static void release(KeyTurns.Ticket ticket) {
        var unused = ticket.own.released().thenRun(() -> ticket.released.complete(null));
    }

    private synchronized void ended(
            Lane lane, KeyTurns.Ticket ticket, EncodedWrites writes, int index, long batchBytes) {
        lane.turns.leave(ticket, writes, index);
        lane.noteEnded(writes.bytes(index) + batchBytes, loop.nowMs());
        countInAll(lane, -batchBytes);
        count(lane, writes.partitions[index], -writes.bytes(index));
        tidy(lane);
    }

    private void count(Lane lane, int partition, long bytes) {
        long after = lane.sentByPartition.merge(partition, bytes, Long::sum);
        lane.fullPartitions +=
                Boolean.compare(after > Limits.UNSAVED_PARTITION_BYTES, after - bytes > Limits.UNSAVED_PARTITION_BYTES);
        countInAll(lane, bytes);
    }

    private void countInAll(Lane lane, long bytes) {
        lane.sentBytes += bytes;
        sentBytes += bytes;
    }

    /** Wakes those who await room, and forgets a lane that holds nothing and has no rate to remember. */
    private void tidy(Lane lane) {
        if (!lane.awaitingRoom.isEmpty() && hasRoom(lane) && !lifetime.closed()) {
            lane.awaitingRoom.forEach(room -> loop.execute(() -> room.complete(null)));
            lane.awaitingRoom.clear();
        }
        if (lane.sentBytes == 0 && !lane.advancing && lane.endedInSecond + lane.endedInLastSecond < OWN_BYTES) {
            lanes.remove(lane.dataset, lane);
        }
    }

    private boolean isShedding(Lane lane) {
        return loop.nowMs() < lane.shedUntilMs;
    }

    private CompletableFuture<WriteResult> shed(Lane lane) {
        lane.shedUntilMs = loop.nowMs() + CALM_MS;
        tidy(lane);
        return completedFuture(overloaded());
    }

    /** Their bytes count for the client until they have been refused. */
    private void dropWaiters(Lane lane) {
        if (!lane.waiters.isEmpty()) {
            dropped.add(lane.waiters);
            lane.waiters = new ArrayDeque<>();
            lane.waitingBytes = 0;
            lane.readyWaiters = 0;
        }
        tidy(lane);
    }

    private void refuseDropped(int most) {
        WriteResult refusal = lifetime.closed() ? WriteResult.refused(Lifetime.closedError()) : overloaded();
        for (int i = 0; i < most; i++) {
            Waiter waiter = nextDropped();
            if (waiter == null) {
                return;
            }
            waiter.result.complete(refusal);
        }
        loop.execute(() -> refuseDropped(most));
    }

    private synchronized @Nullable Waiter nextDropped() {
        if (dropped.isEmpty()) {
            return null;
        }
        Waiter waiter = dropped.element().remove();
        if (dropped.element().isEmpty()) {
            dropped.remove();
        }
        waitingBytes -= waiter.bytes;
        return waiter;
    }

    private static WriteResult overloaded() {
        return WriteResult.refused(TarnException.remote(
                ErrorCode.OVERLOADED, "Nothing was written: writes come faster than the log saves them"));
    }

    private static WriteResult outOfTurns() {
        return WriteResult.refused(TarnException.remote(
                ErrorCode.OVERLOADED,
                "Nothing was written: it waited too long for earlier writes to one of its keys, or of its sequence"));
    }

    /** Whatever became of a command that the batch needed, the batch itself was not sent. */
    private static WriteResult unsent(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        return WriteResult.refused(
                cause.code() == ErrorCode.OUTCOME_UNKNOWN
                        ? new TarnException(ErrorCode.UNAVAILABLE, "Nothing was written. " + cause.getMessage(), cause)
                        : cause);
    }
}
