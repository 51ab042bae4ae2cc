package dev.tarn.net;

import dev.tarn.protocol.get.Turn;
import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times one event loop's turns. In each it empties its sockets, and then works for a moment on the gets that it has queued. So a
 * get has waited in its socket for about as long as the last turn took, or as the present one has taken so far.
 */
public final class Turns implements Turn {
    private static final FastThreadLocal<Turns> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected Turns initialValue() {
            return new Turns();
        }
    };

    @SuppressWarnings("UnnecessaryLambda") // A method reference would be made anew in each turn.
    private final Runnable end = this::workAndEnd;

    private final Queue<Runnable> unsent = new ArrayDeque<>();
    private @Nullable Runnable work;
    private boolean working;
    private boolean underWay;
    private int cutoff;
    private long backlogNanos;
    private long startNanos;
    private long nowNanos;
    private long lastTurnNanos;
    private long endedTurnsNanos;

    public static Turns ofThisThread() {
        return OF_THREAD.get();
    }

    /** @param loop runs its tasks after each turn over the sockets */
    void onGet(Executor loop, long readNanos) {
        if (!underWay) {
            underWay = true;
            // What passed between the turns was spent waiting for gets.
            lastTurnNanos = Math.max(0, lastTurnNanos - (readNanos - nowNanos));
            startNanos = readNanos;
            loop.execute(end);
        }
        nowNanos = readNanos;
    }

    /** Call it while a get is served, or from the last such task. */
    @Override
    public void afterSockets(Runnable task, long backlogNanos) {
        work = task;
        this.backlogNanos = backlogNanos;
    }

    @Override
    public void noteCutoff(int cutoff) {
        this.cutoff = cutoff;
    }

    public int cutoff() {
        return cutoff;
    }

    /** Whether a connection is to hold its replies. If so, the task will be run to write them. */
    boolean gathers(Runnable send) {
        return working && unsent.add(send);
    }

    @Override
    public void sendReplies() {
        for (Runnable send; (send = unsent.poll()) != null; ) {
            send.run();
        }
    }

    private void workAndEnd() {
        Runnable task = work;
        work = null;
        backlogNanos = 0;
        try {
            if (task != null) {
                working = true;
                task.run();
            }
        } finally {
            working = false;
            sendReplies();
            end(System.nanoTime());
            if (work != null) {
                underWay = true;
                // Netty would run a plain task at once, and runs one that is due only after it has polled the sockets.
                var unused = ThreadExecutorMap.currentExecutor().schedule(end, 0, TimeUnit.NANOSECONDS);
            }
        }
    }

    void end(long endNanos) {
        lastTurnNanos = endNanos - startNanos;
        endedTurnsNanos += lastTurnNanos;
        underWay = false;
        startNanos = endNanos;
        nowNanos = endNanos;
    }

    /** Whether gets are queued. */
    boolean hasWork() {
        return work != null;
    }

    /** When the latest get was read from its socket. */
    public long nowNanos() {
        return nowNanos;
    }

    @Override
    public long waitedNanos(long atNanos) {
        return Math.max(lastTurnNanos, atNanos - startNanos);
    }

    /** About how long that get waits for this thread, in its socket and in the queue. */
    public long waitedNanos() {
        return waitedNanos(nowNanos) + backlogNanos;
    }

    /** The time that all turns have taken. */
    public long workedNanos() {
        return endedTurnsNanos + nowNanos - startNanos;
    }

    /** The same in the middle of a turn. */
    long workedNanos(long atNanos) {
        return endedTurnsNanos + (underWay ? atNanos - startNanos : 0);
    }
}
