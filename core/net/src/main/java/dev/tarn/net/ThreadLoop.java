package dev.tarn.net;

import dev.tarn.protocol.runtime.Loop;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop on a real thread. All loops of a process share one clock. Tasks given after it is closed are dropped. */
public final class ThreadLoop implements Loop, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

    private static final long NANOS_PER_MS = 1_000_000;

    private final ScheduledExecutorService thread;
    private final Runnable stop;
    private final Consumer<Throwable> onFailure;
    /** Only that thread itself needs to see it. */
    private @Nullable Thread runner;

    private volatile boolean closed;

    /** For a loop in someone else's process, which is not Tarn's to end. */
    public ThreadLoop(String name) {
        this(name, cause -> LOG.error("A task failed", cause));
    }

    /** {@code onFailure} gets whatever a task throws. */
    public ThreadLoop(String name, Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        ScheduledThreadPoolExecutor own = new ScheduledThreadPoolExecutor(1, new DaemonThreads(name));
        own.setRemoveOnCancelPolicy(true);
        thread = own;
        stop = own::shutdownNow;
    }

    /** On a single thread that another owns, and ends. */
    ThreadLoop(ScheduledExecutorService thread, Consumer<Throwable> onFailure) {
        this.thread = thread;
        this.onFailure = onFailure;
        stop = () -> {};
    }

    /** Null unless it is {@linkplain NettyTransport#loopOnSockets on sockets' thread}. */
    @Nullable
    EventLoop sockets() {
        return thread instanceof EventLoop sockets ? sockets : null;
    }

    static long clockMs() {
        return ElapsedClock.nowNanos() / NANOS_PER_MS;
    }

    @Override
    public long nowMs() {
        return clockMs();
    }

    @Override
    public long nowNanos() {
        return ElapsedClock.nowNanos();
    }

    @Override
    public void execute(Runnable task) {
        try {
            thread.execute(() -> run(task));
        } catch (RejectedExecutionException ended) {
            closed = true;
        }
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        // Timers that are due in the same millisecond share a wake-up.
        long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMs) - nowNanos() % NANOS_PER_MS;
        try {
            Future<?> scheduled = thread.schedule(() -> run(task), delayNanos, TimeUnit.NANOSECONDS);
            return () -> scheduled.cancel(false);
        } catch (RejectedExecutionException ended) {
            closed = true;
            return () -> {};
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isCurrent() {
        return Thread.currentThread() == runner;
    }

    private void run(Runnable task) {
        if (closed) {
            return;
        }
        runner = Thread.currentThread();
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }

    @Override
    public void close() {
        closed = true;
        stop.run();
    }
}
