package dev.tarn.net;

import dev.tarn.protocol.runtime.Loop;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A loop on a real thread. All loops of a process share one clock. Tasks given after it is closed are dropped. */
public final class ThreadLoop implements Loop, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadLoop.class);

    private final ScheduledThreadPoolExecutor thread;
    private final Consumer<Throwable> onFailure;
    /** Only that thread itself needs to see it. */
    private @Nullable Thread runner;

    /** For a loop in someone else's process, which is not Tarn's to end. */
    public ThreadLoop(String name) {
        this(name, cause -> LOG.error("A task failed", cause));
    }

    /** {@code onFailure} gets whatever a task throws. */
    public ThreadLoop(String name, Consumer<Throwable> onFailure) {
        this.onFailure = onFailure;
        thread = new ScheduledThreadPoolExecutor(1, new DaemonThreads(name), new ThreadPoolExecutor.DiscardPolicy());
        thread.setRemoveOnCancelPolicy(true);
    }

    static long clockMs() {
        return ElapsedClock.nowNanos() / 1_000_000;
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
        thread.execute(() -> run(task));
    }

    @Override
    public Timer schedule(long delayMs, Runnable task) {
        Future<?> scheduled = thread.schedule(() -> run(task), delayMs, TimeUnit.MILLISECONDS);
        return () -> scheduled.cancel(false);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean isCurrent() {
        return Thread.currentThread() == runner;
    }

    private void run(Runnable task) {
        runner = Thread.currentThread();
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            onFailure.accept(e);
        }
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
