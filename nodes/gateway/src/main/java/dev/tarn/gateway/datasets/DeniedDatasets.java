package dev.tarn.gateway.datasets;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Write;
import dev.tarn.client.write.WriteCounter;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.redis.RedisCommand;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.KeyCodec;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proving that a dataset is missing takes about a second. Here one proof serves all the commands that a connection had
 * received by then, so that a pipeline doesn't take a second for each.
 */
public final class DeniedDatasets implements Datasets {
    private final Datasets datasets;

    /** {@link #known} has every dataset that was made before this. */
    private volatile @Nullable Long provenNanos;

    private volatile long arrivalNanos = System.nanoTime();

    public DeniedDatasets(Datasets datasets) {
        this.datasets = datasets;
    }

    /** The calls that follow are for this command, or for earlier ones. */
    public void answersUpTo(RedisCommand command) {
        // A transaction's write counts from its EXEC.
        if (command.arrivalNanos() - arrivalNanos > 0) {
            arrivalNanos = command.arrivalNanos();
        }
    }

    @Override
    public CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<KeyCodec, List<byte[]>> keys, @Nullable View view, ReadOptions options) {
        return unlessDenied(dataset, () -> datasets.read(dataset, keys, view, options));
    }

    @Override
    public CompletableFuture<Map<Integer, Long>> write(
            String dataset, Function<DatasetCodec, List<Write>> writes, Session session, CallerSocket peer) {
        return unlessDenied(dataset, () -> datasets.write(dataset, writes, session, peer));
    }

    @Override
    public CompletableFuture<WriteCounter.Watch> watch(
            String dataset, Function<Dataset, List<WriteCounter.Planned>> keys, Session session) {
        return unlessDenied(dataset, () -> datasets.watch(dataset, keys, session));
    }

    @Override
    public CompletableFuture<Changes> changes(String dataset, ChangeOptions options) {
        return unlessDenied(dataset, () -> datasets.changes(dataset, options));
    }

    @Override
    public Dataset known(String dataset) {
        return datasets.known(dataset);
    }

    @Override
    public CompletableFuture<?> catchUp(long ageMs) {
        return datasets.catchUp(ageMs);
    }

    private <T> CompletableFuture<T> unlessDenied(String dataset, Supplier<CompletableFuture<T>> call) {
        Long proven = provenNanos;
        if (known(dataset).getId() != 0) {
            return call.get();
        }
        if (proven != null && proven - arrivalNanos > 0) {
            return CompletableFuture.failedFuture(
                    TarnException.remote(ErrorCode.NOT_FOUND, "There is no dataset named " + dataset));
        }
        long askedNanos = System.nanoTime();
        return call.get().whenComplete((_, failure) -> {
            if (failure != null && TarnException.from(failure).code() == ErrorCode.NOT_FOUND) {
                provenNanos = askedNanos;
            }
        });
    }
}
