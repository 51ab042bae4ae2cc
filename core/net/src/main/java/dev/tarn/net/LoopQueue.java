package dev.tarn.net;

import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How long gets have lately waited for one read thread. A few busy connections never divide evenly among the threads, so a thread
 * that falls behind hands one to a thread that keeps up. See journal/threads.md.
 */
final class LoopQueue {
    /** At most one connection leaves in each. */
    private static final long WINDOW_NANOS = 10_000_000;

    /** Behind a backlog, one connection's gets could fill a whole window. */
    private static final int FEWEST_FLUSHES = 4;

    private static final long LONG_WAIT_NANOS = 1_000_000;

    final EventLoop loop;
    private final List<LoopQueue> all;

    private volatile long windowStartNanos = System.nanoTime();
    /** Of the last window. */
    private volatile long meanWaitNanos;

    private long waitsNanos;
    private int flushes;
    private int gets;

    /** One connection's part of the present window. */
    static final class Part {
        private long windowStartNanos;
        private int gets;
    }

    LoopQueue(EventLoop loop, List<LoopQueue> all) {
        this.loop = loop;
        this.all = all;
    }

    /** Call it on the loop's thread, like {@link #betterFor}. */
    void onGet(Part connection, long waitedNanos) {
        connection.gets = connection.windowStartNanos == windowStartNanos ? connection.gets + 1 : 1;
        connection.windowStartNanos = windowStartNanos;
        waitsNanos += waitedNanos;
        gets++;
    }

    /** Where a connection should go whose gets have just been answered; null if it stays. */
    @Nullable
    LoopQueue betterFor(Part connection, long nowNanos) {
        flushes++;
        if (nowNanos - windowStartNanos < WINDOW_NANOS || flushes < FEWEST_FLUSHES || gets == 0) {
            return null;
        }
        long waitNanos = waitsNanos / gets;
        // One that makes most of the load would only take the queue with it.
        boolean mayLeave = waitNanos > LONG_WAIT_NANOS && 2 * connection.gets <= gets;
        meanWaitNanos = waitNanos;
        windowStartNanos = nowNanos;
        waitsNanos = 0;
        gets = 0;
        flushes = 0;
        return mayLeave ? muchShorterThan(waitNanos, nowNanos) : null;
    }

    private @Nullable LoopQueue muchShorterThan(long waitNanos, long nowNanos) {
        LoopQueue shortest = Collections.min(all, Comparator.comparingLong(queue -> queue.waitNanosAt(nowNanos)));
        if (2 * shortest.waitNanosAt(nowNanos) >= waitNanos) {
            return null;
        }
        // So that the other threads don't all choose it too.
        shortest.meanWaitNanos = waitNanos;
        return shortest;
    }

    private long waitNanosAt(long nowNanos) {
        boolean idle = nowNanos - windowStartNanos > 2 * (WINDOW_NANOS + meanWaitNanos);
        return idle ? 0 : meanWaitNanos;
    }
}
