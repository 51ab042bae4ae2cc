package dev.tarn.server;

import com.google.common.base.Suppliers;
import dev.tarn.net.Turns;
import dev.tarn.protocol.get.GetService;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps the spare threads from starving. They run in the pauses between reads, and an overloaded server has none. So its
 * read threads rest for a tenth of their time while those have work. Any more would deepen an overload, unless slow code is
 * its cause. So if it lasts, and the compiler is waiting, they rest for a third. A thread that is full but sheds nothing, as
 * one that works off a hiccup, rests later and less, since its rests would be what overloads it. Each network thread has its own instance.
 */
final class Rests {
    private static final long WINDOW_NANOS = 250_000_000;
    private static final double FULL_SHARE = 0.95;
    private static final long TURN_NANOS = 2_000_000;
    // The kernel adds about 50 microseconds to each.
    private static final long SHORT_REST_NANOS = 50_000;
    private static final long REST_NANOS = 150_000;
    private static final long COMPILER_REST_NANOS = 600_000;
    private static final int MOST_TURNS_OWED = 10;
    private static final int WINDOWS_BEFORE_REST = 2;
    private static final int WINDOWS_BEFORE_COMPILER_REST = 4;
    private static final int WINDOWS_BEFORE_SHORT_REST = 8;

    private final Supplier<List<KernelThread>> threads;
    private final List<Rests> ofAllThreads;
    private final int cores;
    private volatile long windowStartNanos;
    private long workedBeforeNanos;
    private int queuedMinusUnqueued;
    private int shedMinusOthers;
    private volatile int fullWindows;
    private int overloadedWindows;
    private long restNanos;
    private long lastRestNanos;

    Rests(Supplier<List<KernelThread>> threads, List<Rests> ofAllThreads, int cores, long nowNanos) {
        this.ofAllThreads = ofAllThreads;
        this.cores = cores;
        this.threads = threads;
        windowStartNanos = nowNanos;
        lastRestNanos = nowNanos;
    }

    static GetService between(GetService reads, BooleanSupplier queueAtDisk) {
        Supplier<List<KernelThread>> threads =
                Suppliers.memoizeWithExpiration(KernelThread::all, Duration.ofNanos(WINDOW_NANOS / 2));
        List<Rests> all = new CopyOnWriteArrayList<>();
        int cores = Runtime.getRuntime().availableProcessors();
        FastThreadLocal<Rests> ofThread = new FastThreadLocal<>() {
            @Override
            protected Rests initialValue() {
                Rests rests =
                        new Rests(threads, all, cores, Turns.ofThisThread().nowNanos());
                all.add(rests);
                return rests;
            }
        };
        return new GetService() {
            @Override
            public void serve(ByteBuf request, Exchange exchange) {
                Turns turns = Turns.ofThisThread();
                LockSupport.parkNanos(ofThread.get()
                        .dueNanos(
                                turns.nowNanos(), turns.workedNanos(), turns.isShedding(), queueAtDisk.getAsBoolean()));
                reads.serve(request, exchange);
            }

            @Override
            public void flush() {
                reads.flush();
            }
        };
    }

    /**
     * How long to rest before the next get.
     *
     * @param workedNanos the time for which the thread has had gets to answer, in all
     * @param shedding whether clients are told to keep reads back
     * @param queueAtDisk whether reads are waiting for their turn at the disk
     */
    long dueNanos(long nowNanos, long workedNanos, boolean shedding, boolean queueAtDisk) {
        shedMinusOthers += queueAtDisk || shedding ? 1 : -1;
        queuedMinusUnqueued += queueAtDisk ? 1 : -1;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            endWindow(nowNanos, workedNanos);
        }
        if (nowNanos - lastRestNanos < TURN_NANOS) {
            return 0;
        }
        // Reads from the disk keep a thread from its sockets for several turns.
        long turns = Math.min(MOST_TURNS_OWED, (nowNanos - lastRestNanos) / TURN_NANOS);
        lastRestNanos = nowNanos;
        return turns * restNanos;
    }

    private void endWindow(long nowNanos, long workedNanos) {
        boolean diskIsFull = queuedMinusUnqueued > 0;
        boolean full = diskIsFull || workedNanos - workedBeforeNanos > FULL_SHARE * (nowNanos - windowStartNanos);
        queuedMinusUnqueued = 0;
        fullWindows = full ? Math.min(fullWindows + 1, WINDOWS_BEFORE_SHORT_REST) : 0;
        overloadedWindows =
                full && shedMinusOthers > 0 ? Math.min(overloadedWindows + 1, WINDOWS_BEFORE_COMPILER_REST) : 0;
        shedMinusOthers = 0;
        windowStartNanos = nowNanos;
        workedBeforeNanos = workedNanos;
        boolean lasted = overloadedWindows >= WINDOWS_BEFORE_REST || fullWindows == WINDOWS_BEFORE_SHORT_REST;
        restNanos = !lasted || (!diskIsFull && anotherCorePauses())
                ? 0
                : threads.get().stream()
                        .filter(KernelThread::isWaitingSpare)
                        .mapToLong(this::restFor)
                        .max()
                        .orElse(0);
    }

    private boolean anotherCorePauses() {
        return ofAllThreads.stream()
                        .filter(other ->
                                other.fullWindows > 0 && windowStartNanos - other.windowStartNanos < 2 * WINDOW_NANOS)
                        .count()
                < cores;
    }

    private long restFor(KernelThread waiting) {
        if (overloadedWindows == 0) {
            return SHORT_REST_NANOS;
        }
        return waiting.isOptimisingCompiler() && overloadedWindows == WINDOWS_BEFORE_COMPILER_REST
                ? COMPILER_REST_NANOS
                : REST_NANOS;
    }
}
