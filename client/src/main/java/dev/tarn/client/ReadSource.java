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
     * @param keys encodes the keys, and may be called more than once
     * @param view what to return in place of whole values
     */
    CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<Dataset, List<byte[]>> keys, @Nullable View view, ReadOptions options);
}
