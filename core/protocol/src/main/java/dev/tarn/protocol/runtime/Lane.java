package dev.tarn.protocol.runtime;

import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** A loop that sends gets and receives their replies itself, so that a read can stay on it from start to end. */
public interface Lane extends Loop {
    /** As {@link Transport#get}. The future usually completes on this loop, but need not. */
    CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs);

    /** As {@link #schedule}, and as finely as the lane can. With no delay, the replies that have arrived come first. */
    default Timer scheduleNanos(long delayNanos, Runnable task) {
        return schedule((delayNanos + 999_999) / 1_000_000, task);
    }

    /** Whether work that is given to it now would have to wait noticeably. */
    default boolean isBehind() {
        return false;
    }

    /**
     * Like {@link #execute}, for a caller that would next wait for the future. If the loop is idle, the caller's thread
     * runs it until then, or until other work comes. That saves waking two threads.
     */
    default void executeAwaiting(Runnable task, Future<?> awaited) {
        execute(task);
    }

    /** A lane with a thread and connections of its own, on which large reads hold up no others. It is made when first asked for. */
    default Lane forLargeReads() {
        return this;
    }

    /** The same loop and transport, as a lane. */
    static Lane of(Loop loop, Transport transport) {
        return new Lane() {
            @Override
            public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
                return transport.get(address, request, timeoutMs);
            }

            @Override
            public long nowMs() {
                return loop.nowMs();
            }

            @Override
            public long nowNanos() {
                return loop.nowNanos();
            }

            @Override
            public Timer schedule(long delayMs, Runnable task) {
                return loop.schedule(delayMs, task);
            }

            @Override
            public void execute(Runnable task) {
                loop.execute(task);
            }
        };
    }
}
