package dev.tarn.client;

import dev.tarn.proto.Dataset;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

final class Writer {
    CompletableFuture<WriteResult> write(String name, Function<Dataset, List<Write>> writes, @Nullable Session session) {
        throw new UnsupportedOperationException();
    }
}
