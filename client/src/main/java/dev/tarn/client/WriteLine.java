package dev.tarn.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends one dataset's batches in the order of their calls, or refuses them whole. Thread-safe.
 *
 * <p>Usually a batch goes at once, on the caller's thread. One that isn't ready, or finds no room in the log's queues,
 * waits in line, and so do those after it. A stall and an overload look alike at first, so the line is patient. Once a
 * batch has waited too long or the line is full, it sheds: whatever finds no room is refused at once, until a second
 * has passed without that.
 */
final class WriteLine {
    /** Outlasts a failover of the log. */
    static final long PATIENCE_MS = 10_000;

    private static final long CALM_MS = 1_000;
    private static final long POLL_MS = 2;
    /** Reads share the loop. */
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
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    /** Stays true until the last waiter has been sent, so that no newcomer passes it. */
    private boolean advancing;

    private long shedUntilMs = Long.MIN_VALUE;
    /** Of the first waiter. Only the loop touches it. */
    private @Nullable CompletableFuture<EncodedWrites> prepared;

    WriteLine(Loop loop, Lifetime lifetime, WriteRoom room) {
        this.loop = loop;
        this.lifetime = lifetime;
        this.room = room;
    }

    CompletableFuture<WriteResult> submit(Batch batch) {
        EncodedWrites writes = batch.encoded();
        synchronized (this) {
            if (lifetime.closed()) {
                return completedFuture(WriteResult.refused(Lifetime.closedError()));
            }
            if (writes == null || !writes.dataset.getStreamed()) {
                return lineUp(batch);
            }
            boolean fits = room.fits(writes);
            if (!fits && shedding()) {
                return completedFuture(shed());
            }
            if (!fits || advancing) {
                return lineUp(batch);
            }
            room.take(writes);
        }
        return batch.send(writes, this);
    }

    void ended(int partition, long bytes) {
        room.giveBack(partition, bytes);
    }

    /** Refuses the waiters. The lifetime must have ended, so that no more come. */
    void close() {
        List<Waiter> left;
        synchronized (this) {
            left = List.copyOf(waiters);
            waiters.clear();
        }
        left.forEach(waiter -> waiter.result.complete(WriteResult.refused(Lifetime.closedError())));
    }

    private CompletableFuture<WriteResult> lineUp(Batch batch) {
        EncodedWrites writes = batch.encoded();
        long bytes = writes == null ? UNENCODED_BYTES : writes.bytes();
        if (!room.startWaiting(bytes)) {
            return completedFuture(shed());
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
            Waiter first = firstOrRest();
            if (first == null) {
                return;
            }
            if (!settle(first)) {
                loop.schedule(POLL_MS, this::advance);
                return;
            }
        }
        loop.execute(this::advance);
    }

    private synchronized @Nullable Waiter firstOrRest() {
        advancing = !waiters.isEmpty();
        return waiters.peek();
    }

    /** Sends or refuses the first waiter. Returns false if it must wait on. */
    private boolean settle(Waiter first) {
        if (prepared == null) {
            prepared = completedFuture(first.batch).thenCompose(Batch::prepare);
        }
        if (!prepared.isDone()) {
            return false;
        }
        if (prepared.isCompletedExceptionally()) {
            var unused = prepared.whenComplete((none, failure) -> refuse(first, unsent(failure)));
            return true;
        }
        EncodedWrites writes = prepared.join();
        if (room.fits(writes)) {
            send(first, writes);
        } else if (shedding() || loop.nowMs() - first.sinceMs >= PATIENCE_MS) {
            refuse(first, shed());
        } else {
            return false;
        }
        return true;
    }

    private void send(Waiter first, EncodedWrites writes) {
        if (leave(first)) {
            room.take(writes);
            var unused = first.batch.send(writes, this).thenAccept(first.result::complete);
        }
    }

    private void refuse(Waiter first, WriteResult refusal) {
        if (leave(first)) {
            first.result.complete(refusal);
        }
    }

    /** Returns false if {@link #close} has refused it meanwhile. */
    private synchronized boolean leave(Waiter first) {
        prepared = null;
        room.stopWaiting(first.bytes);
        return waiters.poll() != null;
    }

    private synchronized boolean shedding() {
        return loop.nowMs() < shedUntilMs;
    }

    private synchronized WriteResult shed() {
        shedUntilMs = loop.nowMs() + CALM_MS;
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
