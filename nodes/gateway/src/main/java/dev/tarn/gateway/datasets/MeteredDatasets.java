package dev.tarn.gateway.datasets;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.client.write.WriteCounter;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports the size of each read's values on the thread that received them, before they wait in any queue. A tiny request
 * can fetch a great deal, and its size isn't known sooner.
 *
 * @param fetched throws to drop the values
 */
public record MeteredDatasets(Datasets datasets, LongConsumer fetched) implements Datasets {
    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<KeyCodec, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return datasets.read(dataset, keys, view, options).thenApply(result -> {
            long bytes = 0;
            for (byte[] value : result.values()) {
                bytes += value == null ? 0 : value.length;
            }
            fetched.accept(bytes);
            return result;
        });
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> write(
            String dataset, Function<DatasetCodec, List<Write>> writes, Session session, CallerSocket peer) {
        return datasets.write(dataset, writes, session, peer);
    }

    @Override
    public CompletableFuture<WriteCounter.Watch> watch(
            String dataset, Function<Dataset, List<WriteCounter.Planned>> keys, Session session) {
        return datasets.watch(dataset, keys, session);
    }

    @Override
    public CompletableFuture<Changes> changes(String dataset, ChangeOptions options) {
        return datasets.changes(dataset, options).thenApply(changes -> {
            fetched.accept(changes.sizeBytes());
            return changes;
        });
    }

    @Override
    public Dataset known(String dataset) {
        return datasets.known(dataset);
    }

    @Override
    public CompletableFuture<?> catchUp(long ageMs) {
        return datasets.catchUp(ageMs);
    }
}
