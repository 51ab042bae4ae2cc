package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A batch-get as the caller asked for it. */
record ReadRequest(
        String dataset,
        Function<Dataset, List<byte[]>> keys,
        @Nullable View view,
        @Nullable Session session,
        long deadlineMs,
        CompletableFuture<ReadResult<byte[]>> result) {}
