package dev.tarn.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends one dataset's batches in the order of their calls, or refuses them whole. Thread-safe.
 *
 * <p>Usually a batch goes at once, on the caller's thread. One that isn't ready, or finds no room in the log's queues,
 * waits in line, and so do those after it. A stall and an overload look alike at first, so the line is patient. Once a
 * batch has waited too long or the line is full, it sheds: it refuses its waiters, and then at once whatever finds no
 * room, until some seconds have passed without that.
 */
final class WriteLine {
    /** Outlasts a failover of the log. */
    static final long PATIENCE_MS = 10_000;

    /** Outlasts a caller's pause, after which its backlog would fill the line again. */
    private static final long CALM_MS = 5_000;

    private static final long POLL_MS = 2;
    /** The reads' timers share the loop. */
    private static final int BATCHES_PER_TURN = 256;
    /** Stands in for the size of a batch that can't be encoded yet. */
    private static final long UNENCODED_BYTES = 4 << 10;

    interface Batch {
        /** Null if the batch needs a newer state or a new schema. */
        @Nullable
        EncodedWrites encoded();

        /** Called once, when the batch is first in line. */
        CompletableFuture<EncodedWrites> prepare();

        /** Must report the end of each append to {@link WriteLine#ended}, before the result completes. */
        CompletableFuture<WriteResult> send(EncodedWrites writes, WriteLine line);
    }

    private record Waiter(Batch batch, long bytes, long sinceMs, CompletableFuture<WriteResult> result) {}

    private final Loop loop;
    private final Lifetime lifetime;
    private final WriteRoom room;
    /** Joined under the lock, but left without it, or many callers would starve the loop. Who removes one answers it. */
    private volatile Queue<Waiter> waiters = new ConcurrentLinkedQueue<>();
    /** Stays true until the last waiter has been sent, so that no newcomer passes it. */
    private volatile boolean advancing;

    private volatile long shedUntilMs = Long.MIN_VALUE;
    /** Of the first waiter. Only the loop touches it. */
    private @Nullable CompletableFuture<EncodedWrites> prepared;

    WriteLine(Loop loop, Lifetime lifetime, WriteRoom room) {
        this.loop = loop;
        this.lifetime = lifetime;
        this.room = room;
    }

    CompletableFuture<WriteResult> submit(Batch batch) {
        EncodedWrites writes = batch.encoded();
        if (writes == null || !writes.dataset.getStreamed()) {
            return lineUp(batch);
        }
        boolean fits = room.fits(writes);
        if (!fits && shedding()) {
            return shed();
        }
        if (!fits || advancing || lifetime.closed()) {
            return lineUp(batch);
        }
        room.take(writes);
        return batch.send(writes, this);
    }

    void ended(int partition, long bytes) {
        room.giveBack(partition, bytes);
    }

    /** Refuses the waiters. The lifetime must have ended, so that no more come. */
    void close() {
        refuse(detachWaiters(), Integer.MAX_VALUE, WriteResult.refused(Lifetime.closedError()));
    }

    private synchronized CompletableFuture<WriteResult> lineUp(Batch batch) {
        if (lifetime.closed()) {
            return completedFuture(WriteResult.refused(Lifetime.closedError()));
        }
        EncodedWrites writes = batch.encoded();
        long bytes = writes == null ? UNENCODED_BYTES : writes.bytes();
        if (!room.startWaiting(bytes)) {
            return shed();
        }
        Waiter waiter = new Waiter(batch, bytes, loop.nowMs(), new CompletableFuture<>());
        waiters.add(waiter);
        if (!advancing) {
            advancing = true;
            loop.execute(this::advance);
        }
        return waiter.result;
    }

    private void advance() {
        for (int i = 0; i < BATCHES_PER_TURN; i++) {
            Waiter first = waiters.peek();
            if (first == null) {
                if (rest()) {
                    return;
                }
            } else if (!settle(first)) {
                loop.schedule(POLL_MS, this::advance);
                return;
            } else if (shedding()) {
                dropWaiters();
                return;
            }
        }
        loop.execute(this::advance);
    }

    private synchronized boolean rest() {
        advancing = !waiters.isEmpty();
        return !advancing;
    }

    /** Answers the first waiter, or leaves it to be shed. Returns false if it must wait on. */
    private boolean settle(Waiter first) {
        if (prepared == null) {
            prepared = completedFuture(first.batch).thenCompose(Batch::prepare);
        }
        if (!prepared.isDone()) {
            return false;
        }
        if (prepared.isCompletedExceptionally() || room.fits(prepared.join())) {
            answer(first, prepared);
        } else if (loop.nowMs() - first.sinceMs >= PATIENCE_MS) {
            startShedding();
        } else if (!shedding()) {
            return false;
        }
        prepared = null;
        return true;
    }

    private void answer(Waiter first, CompletableFuture<EncodedWrites> ready) {
        if (waiters.remove(first)) {
            room.stopWaiting(first.bytes);
            var unused = ready.handle((writes, failure) -> {
                        if (failure != null) {
                            return completedFuture(unsent(failure));
                        }
                        room.take(writes);
                        return first.batch.send(writes, this);
                    })
                    .thenCompose(result -> result)
                    .thenAccept(first.result::complete);
        }
    }

    /** Refusing a long line takes seconds. It is set aside first, so that newcomers keep the log busy meanwhile. */
    private void dropWaiters() {
        Queue<Waiter> dropped = detachWaiters();
        CompletableFuture<Void> done = lifetime.bound(new CompletableFuture<>());
        var unused = done.whenComplete((none, closed) -> refuse(dropped, Integer.MAX_VALUE, overloaded()));
        refuseInTurns(dropped, done);
    }

    private synchronized Queue<Waiter> detachWaiters() {
        Queue<Waiter> detached = waiters;
        waiters = new ConcurrentLinkedQueue<>();
        advancing = false;
        return detached;
    }

    private void refuseInTurns(Queue<Waiter> dropped, CompletableFuture<Void> done) {
        if (dropped.isEmpty()) {
            done.complete(null);
        } else {
            loop.execute(() -> {
                refuse(dropped, BATCHES_PER_TURN, overloaded());
                refuseInTurns(dropped, done);
            });
        }
    }

    private void refuse(Queue<Waiter> detached, int most, WriteResult refusal) {
        Waiter waiter;
        for (int i = 0; i < most && (waiter = detached.poll()) != null; i++) {
            room.stopWaiting(waiter.bytes);
            waiter.result.complete(refusal);
        }
    }

    private boolean shedding() {
        return loop.nowMs() < shedUntilMs;
    }

    private void startShedding() {
        shedUntilMs = loop.nowMs() + CALM_MS;
    }

    private CompletableFuture<WriteResult> shed() {
        startShedding();
        return completedFuture(overloaded());
    }

    private static WriteResult overloaded() {
        return WriteResult.refused(TarnException.remote(
                ErrorCode.OVERLOADED, "Nothing was written: writes come faster than the log saves them"));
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
