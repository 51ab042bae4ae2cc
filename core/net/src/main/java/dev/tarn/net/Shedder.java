package dev.tarn.net;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.concurrent.Executor;

/**
 * Sheds the gets that one event loop can't finish in time. Its queue is in the sockets, and it empties them in each
 * turn, so a long turn means a long wait for the requests of the next. Once every turn has been long for a while, what
 * is left of a turn after its budget is refused unread. A burst is thus worked off, and only a standing queue is cut.
 *
 * <p>This is the last resort, as one shed part wastes the rest of its batch-get. Clients keep the queue shorter than
 * this by themselves, unless there are so many that a few reads from each are too much.
 */
public final class Shedder {
    private static final long TURN_BUDGET_NANOS = 250_000_000;
    /** Long enough for a cold server to work off what piled up during a stall. A shed read may fail; a late one doesn't. */
    private static final long TOLERANCE_NANOS = 4_000_000_000L;
    /** A turn with fewer is long because the process is starved or paused, which shedding doesn't help. */
    private static final int MIN_QUEUE = 32;

    private static final FastThreadLocal<Shedder> OF_THREAD = new FastThreadLocal<>() {
        @Override
        protected Shedder initialValue() {
            return new Shedder();
        }
    };

    private final Runnable endTurn = this::endTurn;
    private int requestsInTurn;
    private long turnStartNanos;
    private long queueSinceNanos;
    private long lastTurnNanos;
    private boolean turnIsLong;
    private boolean lastTurnWasLong;

    static Shedder ofThisLoop() {
        return OF_THREAD.get();
    }

    /** About how long the gets that this thread now serves have waited for it. */
    public static long queueNanos() {
        return ofThisLoop().lastTurnNanos;
    }

    /** @param loop runs its tasks after each turn over the sockets */
    boolean admit(Executor loop, long nowNanos) {
        if (requestsInTurn++ == 0) {
            if (!lastTurnWasLong) {
                queueSinceNanos = nowNanos;
            }
            turnStartNanos = nowNanos;
            loop.execute(endTurn);
        }
        turnIsLong = requestsInTurn > MIN_QUEUE && nowNanos - turnStartNanos > TURN_BUDGET_NANOS;
        return !turnIsLong || nowNanos - queueSinceNanos < TOLERANCE_NANOS;
    }

    private void endTurn() {
        lastTurnNanos = System.nanoTime() - turnStartNanos;
        lastTurnWasLong = turnIsLong;
        requestsInTurn = 0;
    }
}
