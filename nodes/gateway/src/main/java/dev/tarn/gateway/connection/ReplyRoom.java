package dev.tarn.gateway.connection;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.MeteredDatasets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Finds memory for the reply that one connection is making, or for the rows that it writes.
 * A tiny request can fetch a great deal, and the size isn't
 * known until the values are here. If there is no room then, they are dropped, and the read runs again once there is.
 */
public final class ReplyRoom {
    /** More than this takes too long to encode on an event loop, which other connections share. */
    private static final long LARGE_BYTES = 1 << 20;

    private static final class NoRoom extends TarnException {
        private static final long serialVersionUID = 1;

        NoRoom() {
            super(ErrorCode.OVERLOADED, "No room for the reply");
        }
    }

    private final BufferBudget.Account account;
    private final Executor eventLoop;
    private final Executor largeReplies;
    private long fetchedBytes;
    private long neededBytes;

    public ReplyRoom(BufferBudget.Account account, Executor eventLoop, Executor largeReplies) {
        this.account = account;
        this.eventLoop = eventLoop;
        this.largeReplies = largeReplies;
    }

    /** Runs a read on the event loop, once so many bytes are held for it. It must pass on what {@link #reserve} throws. */
    public <T> CompletableFuture<T> run(long expectedBytes, Supplier<CompletableFuture<T>> read) {
        synchronized (this) {
            fetchedBytes = 0;
            neededBytes = 0;
        }
        account.hold(0);
        CompletableFuture<T> attempt = account.tryHold(expectedBytes)
                ? completedFuture(read).thenCompose(Supplier::get)
                : account.awaitHold(expectedBytes).thenComposeAsync(granted -> read.get(), eventLoop);
        return attempt.exceptionallyComposeAsync(
                thrown ->
                        TarnException.from(thrown) instanceof NoRoom ? run(neededBytes(), read) : failedFuture(thrown),
                eventLoop);
    }

    public void release() {
        account.hold(0);
    }

    /** Counts what is read through these against the budget. */
    public Datasets metered(Datasets datasets) {
        return new MeteredDatasets(datasets, this::addFetched);
    }

    /** Where to encode what has been fetched. */
    public Executor encoder() {
        return task -> (fetchedBytes() > LARGE_BYTES ? largeReplies : eventLoop).execute(task);
    }

    /** Throws unless a reply of this size can be held. */
    public synchronized void reserve(long bytes) {
        neededBytes = Math.max(neededBytes, bytes);
        if (bytes > account.bytes() && !account.tryHold(bytes)) {
            throw new NoRoom();
        }
    }

    /** The same before each step of something that grows. It waits for twice as much, so that it begins again only a few times. */
    public synchronized void reserveSoFar(long bytes) {
        neededBytes = Math.max(neededBytes, bytes);
        if (bytes > Math.max(account.bytes(), BufferBudget.OWN_BYTES) && !account.tryHold(bytes + bytes / 8)) {
            neededBytes = 2 * bytes;
            throw new NoRoom();
        }
    }

    /** For code within {@link #run} that catches failures. */
    public static void passOnShortage(RuntimeException failure) {
        if (failure instanceof NoRoom) {
            throw failure;
        }
    }

    /** The most that the latest read has needed. */
    public synchronized long neededBytes() {
        return neededBytes;
    }

    private synchronized long fetchedBytes() {
        return fetchedBytes;
    }

    private synchronized void addFetched(long bytes) {
        fetchedBytes += bytes;
        Limits.check("The size in bytes of a request's values", fetchedBytes, Limits.REQUEST_BYTES);
        reserve(fetchedBytes);
    }
}
