package dev.tarn.gateway;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Drops the writes of a caller that has gone. It looks once they are encoded, the last step before they are sent. */
record AwaitedDatasets(Datasets datasets, Peer peer) implements Datasets {
    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<KeyCodec, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return datasets.read(dataset, keys, view, options);
    }

    @Override
    public CompletableFuture<Void> write(String dataset, Function<DatasetCodec, List<Write>> writes, Session session) {
        return datasets.write(
                dataset,
                writes.andThen(encoded -> {
                    peer.requireWaiting();
                    return encoded;
                }),
                session);
    }

    @Override
    public CompletableFuture<Dataset> reachEnd(String dataset, Function<Dataset, List<byte[]>> keys, Session session) {
        return datasets.reachEnd(dataset, keys, session);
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
