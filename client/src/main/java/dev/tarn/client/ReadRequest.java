package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A batch-get, as its caller asked for it.
 *
 * @param shape gives the values the form that the caller wants
 */
record ReadRequest<R>(
        String dataset,
        Function<Dataset, List<byte[]>> keys,
        @Nullable View view,
        ReadOptions options,
        long deadlineMs,
        Function<ValueViews, R> shape,
        CompletableFuture<R> result) {

    void complete(ValueViews values) {
        result.complete(shape.apply(values));
    }

    void fail(Throwable failure) {
        result.completeExceptionally(TarnException.from(failure));
    }

    /** Goes on after a step that may fail the request. */
    void after(CompletableFuture<?> step, Runnable next) {
        var unused = step.thenRun(next).exceptionally(failure -> {
            fail(failure);
            return null;
        });
    }
}
