package dev.tarn.client;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

final class Reader {
    CompletableFuture<ReadResult<byte[]>> read(String name, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        throw new UnsupportedOperationException();
    }
}
