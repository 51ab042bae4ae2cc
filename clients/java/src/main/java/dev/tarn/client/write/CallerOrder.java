package dev.tarn.client.write;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the write of a {@link RemoteCaller} who may have gone from following a newer one through the same client. A log leader does
 * that between clients, but takes one client's batches in the order of their sending. Thread-safe.
 */
final class CallerOrder {
    /** What a batch that is held back ends with. Its writer tries again, and so compares it by identity. */
    static final TarnException HELD_BACK = TarnException.remote(
            ErrorCode.OVERLOADED,
            "Nothing was written: others keep writing the same keys, and the gateway can't tell whether this caller still waits"
                    + " behind its pipeline. Send the writes again in shorter pipelines");

    /** A caller who is in doubt for longer counts as overtaken by any batch that was forgotten since. */
    private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long POLL_MS = 5;

    private record Sent(RemoteCaller caller, long datasetId, long[] keyHashes, long atNanos) {}

    private final Loop loop;
    private final Deque<Sent> recent = new ArrayDeque<>();
    private long forgottenNanos = Long.MIN_VALUE;

    CallerOrder(Loop loop) {
        this.loop = loop;
    }

    /**
     * Runs {@code send}, with no other batch in between, unless another caller's write to one of the keys was sent since this caller was
     * last known to be there. Returns whether it did.
     */
    boolean sendUnlessOvertaken(RemoteCaller caller, EncodedWrites writes, Runnable send) {
        // It asks the kernel, so the usual case does that outside the lock.
        long thereNanos = thereNanos(caller);
        synchronized (this) {
            while (!recent.isEmpty() && loop.nowNanos() - recent.getFirst().atNanos > MEMORY_NANOS) {
                forgottenNanos = recent.removeFirst().atNanos;
            }
            if ((thereNanos <= forgottenNanos || isOvertaken(caller, thereNanos, writes)) && caller.doubtMs() > 0) {
                return false;
            }
            send.run();
            recent.add(new Sent(caller, writes.dataset.getId(), writes.keyHashes(), loop.nowNanos()));
            return true;
        }
    }

    /** Completes once the caller is known to have been there after this call, or has gone, or the deadline has come. */
    CompletableFuture<Void> sighting(RemoteCaller caller, long deadlineMs) {
        CompletableFuture<Void> sighted = new CompletableFuture<>();
        caller.lookAgain();
        poll(caller, loop.nowNanos(), deadlineMs, sighted);
        return sighted;
    }

    private void poll(RemoteCaller caller, long fromNanos, long deadlineMs, CompletableFuture<Void> sighted) {
        loop.schedule(POLL_MS, () -> {
            if (thereNanos(caller) > fromNanos || caller.refusalIfGone().isPresent() || loop.nowMs() >= deadlineMs) {
                sighted.complete(null);
            } else {
                caller.lookAgain();
                poll(caller, fromNanos, deadlineMs, sighted);
            }
        });
    }

    private long thereNanos(RemoteCaller caller) {
        return loop.nowNanos() - TimeUnit.MILLISECONDS.toNanos(caller.doubtMs());
    }

    private boolean isOvertaken(RemoteCaller caller, long thereNanos, EncodedWrites writes) {
        if (recent.isEmpty() || recent.getLast().atNanos < thereNanos) {
            return false;
        }
        long[] own = writes.keyHashes().clone();
        Arrays.sort(own);
        for (Iterator<Sent> latest = recent.descendingIterator(); latest.hasNext(); ) {
            Sent other = latest.next();
            if (other.atNanos < thereNanos) {
                break;
            }
            if (!other.caller.equals(caller)
                    && other.datasetId == writes.dataset.getId()
                    && Arrays.stream(other.keyHashes).anyMatch(key -> Arrays.binarySearch(own, key) >= 0)) {
                return true;
            }
        }
        return false;
    }
}
