package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A batch-get.
 *
 * @param keys no two are equal
 * @param cached set if these keys are only what a cache lacked of the caller's
 */
record ReadRequest(
        String dataset,
        Function<Dataset, List<byte[]>> keys,
        Repeats repeats,
        @Nullable View view,
        @Nullable Session session,
        long heldPush,
        @Nullable ReadCache cache,
        @Nullable CachedRead cached,
        long deadlineMs,
        CompletableFuture<ReadResult<byte[]>> result) {

    /** As the caller asked for it. */
    ReadRequest whole() {
        return cached == null ? this : cached.whole;
    }
}
