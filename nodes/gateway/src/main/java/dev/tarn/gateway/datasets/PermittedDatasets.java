package dev.tarn.gateway.datasets;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.client.write.WriteCounter;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.Login;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import dev.tarn.security.Keyring;
import dev.tarn.security.Keys;
import dev.tarn.security.Right;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds a caller to its rights. The gateway itself is a node, which the cluster lets do anything. A read may wait, so its caller must still
 * have the right when it is answered.
 *
 * @param login the one that a call begins with counts until its end
 */
public record PermittedDatasets(Datasets datasets, Keyring keyring, Supplier<Login> login) implements Datasets {
    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<KeyCodec, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return reading(dataset, () -> datasets.read(dataset, keys, view, options));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> write(
            String dataset, Function<DatasetCodec, List<Write>> writes, Session session, CallerSocket peer) {
        return require(login.get(), Right.WRITE, dataset)
                .thenCompose(_ -> datasets.write(dataset, writes, session, peer));
    }

    @Override
    public CompletableFuture<WriteCounter.Watch> watch(
            String dataset, Function<Dataset, List<WriteCounter.Planned>> keys, Session session) {
        return require(login.get(), Right.WRITE, dataset).thenCompose(_ -> datasets.watch(dataset, keys, session));
    }

    @Override
    public CompletableFuture<Changes> changes(String dataset, ChangeOptions options) {
        return reading(dataset, () -> datasets.changes(dataset, options));
    }

    @Override
    public Dataset known(String dataset) {
        return datasets.known(dataset);
    }

    @Override
    public CompletableFuture<?> catchUp(long ageMs) {
        return datasets.catchUp(ageMs);
    }

    private <T> CompletableFuture<T> reading(String dataset, Supplier<CompletableFuture<T>> read) {
        Login given = login.get();
        Keys checkedWith = keyring.keys();
        return require(given, Right.READ, dataset).thenCompose(_ -> read.get()).thenApply(result -> {
            if (!keyring.keys().equals(checkedWith)) {
                given.identify(keyring).require(Right.READ, dataset);
            }
            return result;
        });
    }

    private CompletableFuture<Void> require(Login given, Right right, String dataset) {
        return completedFuture(dataset)
                .thenAccept(name -> given.identify(keyring).require(right, name));
    }
}
