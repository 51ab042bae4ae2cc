package dev.tarn.client.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.Log;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A client's plain writes, or one sequence, and its connection to the log. A sequence's connection stops at its first
 * failure, so it keeps the promises of any other way too, and may carry their writes as guests. Thread-safe.
 */
public final class Way {
    final Log log;
    /** Null for the plain writes. */
    final @Nullable WindowOrder order;

    /** The oldest sequence has the lowest. */
    private final long rank;

    /** The way that carried this sequence's last batch. {@link KeyTurns} owns it. */
    @Nullable
    Way host;

    private volatile boolean closed;
    private volatile boolean failed;
    private long guests;

    private Way(Log log, @Nullable WindowOrder order, long rank) {
        this.log = log;
        this.order = order;
        this.rank = rank;
    }

    static Way plain(Log log) {
        return new Way(log, null, Long.MAX_VALUE);
    }

    static Way sequence(Log halting, WindowOrder order, long number) {
        return new Way(halting, order, number);
    }

    /**
     * All prefer the same, so ways that keep meeting end up on one connection.
     *
     * @param lingers whether a closed sequence's connection counts, for as long as guests keep it open
     */
    synchronized boolean isBetterHostThan(Way other, boolean lingers) {
        return rank < other.rank && !failed && (!closed || (lingers && guests > 0));
    }

    /** If this succeeds, the connection stays open until each of the writes has left. */
    synchronized boolean admitGuests(int writes) {
        boolean open = !closed || guests > 0;
        guests += open ? writes : 0;
        return open;
    }

    synchronized void onGuestLeft() {
        if (--guests == 0 && closed) {
            log.closeSoon();
        }
    }

    /** For each append to this way's connection, whoever made it. */
    <T> CompletableFuture<T> watch(CompletableFuture<T> append) {
        return order == null ? append : append.whenComplete((saved, failure) -> onEnded(failure));
    }

    private void onEnded(@Nullable Throwable failure) {
        if (failure != null) {
            failed = true;
        }
    }

    /** Completes once the writes that this way holds back now have reached a connection, or never will. */
    public CompletableFuture<Void> released() {
        return order == null ? completedFuture(null) : order.sent();
    }

    boolean isClosed() {
        return closed;
    }

    public void close() {
        synchronized (this) {
            closed = true;
            if (guests > 0) {
                return;
            }
        }
        log.close();
    }
}
