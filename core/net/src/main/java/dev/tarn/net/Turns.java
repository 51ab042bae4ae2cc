package dev.tarn.net;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.Executor;

/**
 * Estimates one event loop's queue of gets. That queue is in the sockets, where it can't be seen. But the loop empties them
 * in each turn, so a get has waited for about as long as the last turn took, or as the present one has taken so far.
 */
public final class Turns {
    /** A turn with fewer gets is long because the process is starved or paused, which shedding doesn't help. */
    private static final int FEWEST_QUEUED = 16;

    private static final FastThreadLocal<Turns> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected Turns initialValue() {
            return new Turns();
        }
    };

    @SuppressWarnings("UnnecessaryLambda") // A method reference would be made anew in each turn.
    private final Runnable end = () -> end(System.nanoTime());

    private int gets;
    private int lastGets;
    private long startNanos;
    private long nowNanos;
    private long lastTurnNanos;
    private long endedTurnsNanos;

    public static Turns ofThisThread() {
        return OF_THREAD.get();
    }

    /** @param loop runs its tasks after each turn over the sockets */
    void onGet(Executor loop, long readNanos) {
        if (gets++ == 0) {
            // What passed between the turns was spent waiting for gets.
            lastTurnNanos = Math.max(0, lastTurnNanos - (readNanos - nowNanos));
            startNanos = readNanos;
            loop.execute(end);
        }
        nowNanos = readNanos;
    }

    void end(long endNanos) {
        lastTurnNanos = endNanos - startNanos;
        endedTurnsNanos += lastTurnNanos;
        lastGets = gets;
        gets = 0;
        startNanos = endNanos;
        nowNanos = endNanos;
    }

    /** When the latest get was read from its socket. */
    public long nowNanos() {
        return nowNanos;
    }

    /** About how long that get has waited for this thread. */
    public long waitedNanos() {
        return Math.max(lastTurnNanos, nowNanos - startNanos);
    }

    /** The same, or 0 if other gets are not why it waited. */
    public long queuedNanos() {
        return Math.max(gets, lastGets) < FEWEST_QUEUED ? 0 : waitedNanos();
    }

    /** The time that all turns have taken. */
    public long workedNanos() {
        return endedTurnsNanos + nowNanos - startNanos;
    }
}
