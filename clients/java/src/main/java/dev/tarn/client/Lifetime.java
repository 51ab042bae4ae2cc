package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Fails whatever is waiting when the client closes, since its timers then never fire. */
@SuppressWarnings("UndefinedEquals") // Futures are meant to be compared by identity.
public final class Lifetime {
    private final Set<CompletableFuture<?>> waiting = new LinkedHashSet<>();
    private volatile boolean closed;

    public boolean closed() {
        return closed;
    }

    public static TarnException closedError() {
        return new TarnException(ErrorCode.UNAVAILABLE, "The client is closed");
    }

    public <T> CompletableFuture<T> bound(CompletableFuture<T> future) {
        synchronized (waiting) {
            waiting.add(future);
        }
        var unused = future.whenComplete((value, failure) -> {
            synchronized (waiting) {
                waiting.remove(future);
            }
        });
        if (closed) {
            future.completeExceptionally(closedError());
        }
        return future;
    }

    public void close() {
        closed = true;
        List<CompletableFuture<?>> futures;
        synchronized (waiting) {
            futures = List.copyOf(waiting);
        }
        futures.forEach(future -> future.completeExceptionally(closedError()));
    }
}
