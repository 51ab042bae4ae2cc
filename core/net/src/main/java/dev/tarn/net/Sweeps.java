package dev.tarn.net;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One timer for the deadlines of some connections of an event loop. With a timer each, hundreds of connections would wake the
 * loop about once for every get. Only the loop may use it.
 */
final class Sweeps {
    static final long NEVER = Long.MAX_VALUE;

    private static final int SHORTEST_PERIOD_MS = 25;

    private final EventLoop loop;
    private final Queue<Connection> listed = new ArrayDeque<>();
    private @Nullable Future<?> timer;
    private long atMs = NEVER;

    Sweeps(EventLoop loop) {
        this.loop = loop;
    }

    /** The connection is in the next sweep, and in no later one unless it is added again. */
    void add(Connection connection) {
        listed.add(connection);
    }

    /** Makes sure of a sweep by that time, or else in one period. */
    void needBy(long dueMs) {
        if (dueMs >= atMs) {
            return;
        }
        long nowMs = ThreadLoop.clockMs();
        long nextMs = Math.max(dueMs, nowMs + SHORTEST_PERIOD_MS);
        if (nextMs < atMs) {
            cancel();
            atMs = nextMs;
            timer = loop.schedule(this::sweep, nextMs - nowMs, TimeUnit.MILLISECONDS);
        }
    }

    /** For a listed connection that has nothing left to wait for. If it is alone, the loop needn't wake. */
    void spare() {
        if (listed.size() == 1) {
            cancel();
        }
    }

    /** Drops the timer. The next {@link #needBy} sets a new one. */
    void cancel() {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = null;
        atMs = NEVER;
    }

    private void sweep() {
        timer = null;
        atMs = NEVER;
        long nowMs = ThreadLoop.clockMs();
        int left = listed.size();
        try {
            for (; left > 0; left--) {
                listed.remove().sweep(nowMs);
            }
        } finally {
            // One connection's failure must not leave the others without deadlines.
            needBy(left > 0 ? nowMs : NEVER);
        }
    }
}
