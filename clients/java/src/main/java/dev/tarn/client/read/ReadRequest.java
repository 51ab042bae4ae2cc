package dev.tarn.client.read;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ValueViews;
import dev.tarn.client.overload.Patience;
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
        CompletableFuture<R> result,
        ReadCounters meters,
        long startNanos) {

    long startMs() {
        return deadlineMs - options.timeout().toMillis();
    }

    /** See {@link Patience}. */
    long patienceMs() {
        return options.timeout().toMillis() / 2;
    }

    /** Each end is counted first, so that a caller who has its result finds it in the metrics. */
    void complete(ValueViews values, int distinctKeys, long nowNanos) {
        R shaped = shape.apply(values);
        if (!result.isDone()) {
            meters.answered(distinctKeys, values.lagMs(), nowNanos - startNanos);
            result.complete(shaped);
        }
    }

    void fail(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        if (!result.isDone()) {
            meters.failures(cause.code()).increment();
            result.completeExceptionally(cause);
        }
    }

    /** Goes on after a step that may fail the request. */
    void after(CompletableFuture<?> step, Runnable next) {
        var unused = step.thenRun(next).exceptionally(failure -> {
            fail(failure);
            return null;
        });
    }
}
