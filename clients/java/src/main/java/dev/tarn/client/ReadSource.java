package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What answers the batch-gets of a {@link RawDataset} or a {@link RecordDataset}: the servers, or an embedded reader. */
public interface ReadSource {
    /**
     * One batch-get.
     *
     * @param keys encodes the keys, and may be called more than once
     * @param view what to return in place of whole values
     */
    CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options);

    /** The same, with values that need not be copied. The shape gives them the form that the caller wants. */
    default <R> CompletableFuture<R> read(
            String dataset,
            Function<Dataset, List<byte[]>> keys,
            @Nullable View view,
            ReadOptions options,
            Function<ValueViews, R> shape) {
        return read(dataset, keys, view, options).thenApply(result -> shape.apply(ValueViews.of(result)));
    }

    /** Lets the session shorten its next token, as a read from here would. */
    @Internal
    default void offerHorizon(Session session, Dataset dataset) {}

    /** Whether the current thread is one that reads need, and so must not wait for one. */
    boolean isOwnThread();

    /** Waits for the result. A source may put the waiting thread to work. */
    default ReadResult<byte[]> readBlocking(
            String dataset, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return TarnClient.await(read(dataset, keys, view, options));
    }

    default ValueViews viewsBlocking(String dataset, Function<Dataset, List<byte[]>> keys, ReadOptions options) {
        return TarnClient.await(read(dataset, keys, null, options, Function.identity()));
    }
}
