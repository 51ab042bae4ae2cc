package dev.tarn.client;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * A read's result, or a stage chained to it. A network thread may not wait for one: it could be the thread that has to
 * receive the reply and to notice the timeout, and would wait for ever.
 */
public final class ReadFuture<T> extends CompletableFuture<T> {
    private final BooleanSupplier onOwnThread;

    /** @param onOwnThread whether the current thread is one that the read may need */
    public ReadFuture(BooleanSupplier onOwnThread) {
        this.onOwnThread = onOwnThread;
    }

    @Internal
    public static TarnException waitRefused() {
        return new TarnException(
                ErrorCode.INVALID,
                "Can't wait for a read or a write in what is chained to another call, which runs on the client's network thread."
                        + " Chain its Async form with thenCompose, or wait on a thread of your own");
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new ReadFuture<>(onOwnThread);
    }

    @Override
    public T join() {
        checkMayWait();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkMayWait();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkMayWait();
        return super.get(timeout, unit);
    }

    private void checkMayWait() {
        if (!isDone() && onOwnThread.getAsBoolean()) {
            throw waitRefused();
        }
    }
}
