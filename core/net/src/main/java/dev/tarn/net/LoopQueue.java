package dev.tarn.net;

import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How busy one read thread has lately been. A few busy connections never divide evenly among the threads, so a thread whose
 * gets have to wait hands one to a thread with time to spare. See journal/bugs/H450-one-read-thread-sets-the-limit.md.
 */
final class LoopQueue {
    /** At most one connection leaves in each. */
    private static final long WINDOW_NANOS = 5_000_000;
    /** Behind a backlog, one connection's gets could fill a whole window. */
    private static final int FEWEST_FLUSHES = 4;

    private static final long LONG_WAIT_NANOS = 1_500_000;
    /** A connection with more of its thread's gets would only take the queue with it. */
    private static final double LARGEST_PART = 0.6;

    private static final double LEAST_DIFFERENCE = 0.1;

    final EventLoop loop;
    private final List<LoopQueue> all;

    /** The share of its time, over the last few windows. Threads may lose each other's updates, which does no harm. */
    private volatile double busy;
    // A thread that is deep in a backlog ends no window, and must not pass for idle.
    private volatile boolean answering;
    private volatile long changedNanos = System.nanoTime();

    // Of the present window.
    private long windowStartNanos = changedNanos;
    private long workedBeforeNanos;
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

    /** A lone thread has nobody to hand a connection to, and counting would cost it 0.7% of its time. */
    boolean hasOthers() {
        return all.size() > 1;
    }

    /** Call it on the loop's thread, like {@link #betterFor}. */
    void onGet(Part connection, long waitedNanos, long nowNanos) {
        if (!answering) {
            changedNanos = nowNanos;
            answering = true;
        }
        connection.gets = connection.windowStartNanos == windowStartNanos ? connection.gets + 1 : 1;
        connection.windowStartNanos = windowStartNanos;
        waitsNanos += waitedNanos;
        gets++;
    }

    /**
     * Where a connection should go whose gets have just been read; null if it stays.
     *
     * @param workedNanos the time that all of the thread's turns have taken
     */
    @Nullable
    LoopQueue betterFor(Part connection, long workedNanos, long nowNanos) {
        if (!answering) {
            return null;
        }
        changedNanos = nowNanos;
        answering = false;
        if (++flushes < FEWEST_FLUSHES || nowNanos - windowStartNanos < WINDOW_NANOS) {
            return null;
        }
        double part = (double) connection.gets / gets;
        boolean mayLeave = waitsNanos / gets > LONG_WAIT_NANOS && part <= LARGEST_PART;
        double before = busy;
        busy = (before + (double) (workedNanos - workedBeforeNanos) / (nowNanos - windowStartNanos)) / 2;
        windowStartNanos = nowNanos;
        workedBeforeNanos = workedNanos;
        waitsNanos = 0;
        gets = 0;
        flushes = 0;
        return mayLeave ? withRoomFor(part * busy, nowNanos) : null;
    }

    /** Room for a part of it will do, since threads that are all nearly full have to take the odd connection in turn. */
    private @Nullable LoopQueue withRoomFor(double load, long nowNanos) {
        LoopQueue idlest = Collections.min(all, Comparator.comparingDouble(queue -> queue.busyAt(nowNanos)));
        double itsLoad = idlest.busyAt(nowNanos);
        if (busy - itsLoad < LEAST_DIFFERENCE) {
            return null;
        }
        // So that the other threads don't all choose it too.
        idlest.busy = Math.min(1, itsLoad + load);
        return idlest;
    }

    private double busyAt(long nowNanos) {
        if (nowNanos - changedNanos < WINDOW_NANOS) {
            return busy;
        }
        return answering ? 1 : 0;
    }
}
