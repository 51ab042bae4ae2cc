package dev.tarn.net;

import dev.tarn.protocol.runtime.HeapShortages;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.netty.util.internal.PlatformDependent;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that a caller can borrow while it is idle. Waking the loop's thread for a request, and the caller's for
 * its reply, costs more than all the rest of a small read. Netty's own loops are each tied to one thread.
 *
 * <p>One thread at a time is the runner, and only it touches the channels. The loop's own thread is that while replies are
 * awaited, and is parked otherwise. A borrower hands the loop back as soon as anyone else gives it a task.
 */
final class LendableEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
    /** How often idle connections are looked at, to notice one that was closed. */
    private static final long IDLE_POLL_NANOS = 100_000_000;

    private static final long LONG_TURN_NANOS = 1_000_000;
    private static final int TASKS_PER_TURN = 1024;
    private static final long NEVER = Long.MAX_VALUE;

    /** Requests that await a reply. Raise it before the task that sends one. */
    final AtomicInteger awaited = new AtomicInteger();

    private final IoHandler handler;
    private final Thread thread;
    private final AtomicReference<@Nullable Thread> runner = new AtomicReference<>();
    private final Queue<Runnable> tasks = PlatformDependent.newMpscQueue();
    private final Promise<Void> terminated = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);
    private final Polling polling = new Polling();

    private volatile boolean wantedBack;
    private volatile boolean stopping;
    /** When the loop next needs a runner, as the last one left it. */
    private volatile long dueNanos;

    private volatile long parkedUntilNanos = NEVER;
    private volatile long turnStartNanos = NEVER;
    private long polledNanos;

    LendableEventLoop(ThreadFactory threads, IoHandlerFactory handlers) {
        handler = handlers.newHandler(this);
        thread = threads.newThread(ThreadExecutorMap.apply((Runnable) this::runOwnThread, this));
        runner.set(thread);
        thread.start();
    }

    boolean isInLongTurn() {
        long startNanos = turnStartNanos;
        return startNanos != NEVER && ticker().nanoTime() - startNanos > LONG_TURN_NANOS;
    }

    /** Runs the task and then the loop on this thread, until done or wanted back. False if the loop isn't idle. */
    boolean borrow(Runnable task, BooleanSupplier done) {
        Thread borrower = Thread.currentThread();
        if (awaited.get() > 0 || !runner.compareAndSet(null, borrower)) {
            return false;
        }
        try {
            wantedBack = false;
            if (stopping || awaited.get() > 0 || !tasks.isEmpty()) {
                return false;
            }
            tasks.add(task);
            runTasks();
            while (!done.getAsBoolean() && !wantedBack && !borrower.isInterrupted()) {
                poll(true);
                if (!wantedBack) {
                    runTasks();
                }
            }
            return true;
        } finally {
            leave();
            if (hasWork() || dueNanos < parkedUntilNanos) {
                LockSupport.unpark(thread);
            }
        }
    }

    private void runOwnThread() {
        handler.initialize();
        HeapShortages.outlast(this::runUntilStopped);
        runTasks();
        handler.prepareToDestroy();
        cancelScheduledTasks();
        runTasks();
        handler.destroy();
        terminated.setSuccess(null);
    }

    private void runUntilStopped() {
        while (!stopping) {
            runTasks();
            if (hasWork()) {
                poll(true);
            } else if (ticker().nanoTime() - polledNanos >= IDLE_POLL_NANOS) {
                poll(false);
            } else {
                rest();
            }
        }
    }

    /** Leaves the loop to borrowers, and returns as its runner. */
    private void rest() {
        turnStartNanos = NEVER;
        leave();
        while (true) {
            // Left set by a caller's callback, it would keep this thread from parking.
            Thread.interrupted();
            long nowNanos = ticker().nanoTime();
            long seenDueNanos = dueNanos;
            if ((hasWork() || nowNanos >= seenDueNanos) && runner.compareAndSet(null, thread)) {
                turnStartNanos = nowNanos;
                return;
            }
            // A borrower runs what falls due meanwhile. As it leaves, it wakes this thread if that would sleep too
            // long.
            long untilNanos = seenDueNanos > nowNanos ? seenDueNanos : nowNanos + IDLE_POLL_NANOS;
            parkedUntilNanos = untilNanos;
            if (runner.get() != null || !(hasWork() || dueNanos < untilNanos)) {
                LockSupport.parkNanos(this, untilNanos - nowNanos);
            }
        }
    }

    private void leave() {
        dueNanos = Math.min(nextDueNanos(), polledNanos + IDLE_POLL_NANOS);
        runner.set(null);
    }

    private boolean hasWork() {
        return awaited.get() > 0 || !tasks.isEmpty() || stopping;
    }

    private long nextDueNanos() {
        long deadlineNanos = nextScheduledTaskDeadlineNanos();
        return deadlineNanos == -1 ? NEVER : deadlineNanos;
    }

    private void poll(boolean mayWait) {
        polling.mayWait = mayWait;
        turnStartNanos = NEVER;
        handler.run(polling);
        polledNanos = ticker().nanoTime();
    }

    private void runTasks() {
        fetchFromScheduledTaskQueue(tasks);
        Runnable task;
        for (int left = TASKS_PER_TURN; left > 0 && (task = tasks.poll()) != null; left--) {
            safeExecute(task);
        }
    }

    /** Called as a reply arrives, so that the time spent waiting for it is not taken for work. */
    void noteWork() {
        if (turnStartNanos == NEVER && Thread.currentThread().equals(thread)) {
            turnStartNanos = ticker().nanoTime();
        }
    }

    private final class Polling implements IoHandlerContext {
        boolean mayWait;

        @Override
        public boolean canBlock() {
            return mayWait && tasks.isEmpty() && !stopping;
        }

        @Override
        public long delayNanos(long nowNanos) {
            return Math.max(0, Math.min(IDLE_POLL_NANOS, deadlineNanos() - ticker().nanoTime()));
        }

        @Override
        public long deadlineNanos() {
            return Math.min(nextDueNanos(), ticker().nanoTime() + IDLE_POLL_NANOS);
        }
    }

    @Override
    public void execute(Runnable task) {
        if (inEventLoop()) {
            tasks.add(task);
            return;
        }
        if (stopping) {
            throw new RejectedExecutionException("The loop has stopped");
        }
        tasks.add(task);
        wake();
    }

    private void wake() {
        if (!wantedBack) {
            wantedBack = true;
        }
        if (runner.get() == null) {
            LockSupport.unpark(thread);
        } else {
            handler.wakeup();
        }
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean inEventLoop(Thread candidate) {
        return runner.get() == candidate;
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        if (!inEventLoop()) {
            return submit(() -> handler.register(handle));
        }
        try {
            return newSucceededFuture(handler.register(handle));
        } catch (Exception e) {
            return newFailedFuture(e);
        }
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return handler.isCompatible(handleType);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> handlerType) {
        return handler.getClass().equals(handlerType);
    }

    @Override
    public LendableEventLoop next() {
        return this;
    }

    @Override
    public IoEventLoopGroup parent() {
        return this;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        stopping = true;
        wake();
        return terminated;
    }

    @Override
    @SuppressWarnings("deprecation")
    public void shutdown() {
        var unused = shutdownGracefully();
    }

    @Override
    public Future<?> terminationFuture() {
        return terminated;
    }

    @Override
    public boolean isShuttingDown() {
        return stopping;
    }

    @Override
    public boolean isShutdown() {
        return stopping;
    }

    @Override
    public boolean isTerminated() {
        return terminated.isDone();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return terminated.await(timeout, unit);
    }
}
