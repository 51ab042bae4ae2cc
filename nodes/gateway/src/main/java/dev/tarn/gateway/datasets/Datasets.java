package dev.tarn.gateway.datasets;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.Together;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The reads and writes of a gateway's callers. Both protocols go through it. */
public interface Datasets {
    CompletableFuture<ReadResult<byte[]>> read(
            String dataset, Function<KeyCodec, List<byte[]>> keys, @Nullable View view, ReadOptions options);

    /**
     * Gives the offset of each write, by its index.
     * Fails with OUTCOME_UNKNOWN if some write may have been saved, and with another code if none was. None is sent to the log
     * once the peer has gone.
     */
    CompletableFuture<Map<Integer, Long>> write(
            String dataset, Function<DatasetCodec, List<Write>> writes, Session session, CallerSocket peer);

    CompletableFuture<Changes> changes(String dataset, ChangeOptions options);

    /** See {@link WriteCounter#watch}. */
    CompletableFuture<WriteCounter.Watch> watch(
            String dataset, Function<Dataset, List<WriteCounter.Planned>> keys, Session session);

    /** The dataset that is known to have this name now, or else the default instance. */
    Dataset known(String dataset);

    default Together together() {
        return new Together(this::known, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    }

    /** Completes once {@link #known} and new reads lack no change that is older than this. Or fails: UNAVAILABLE. */
    CompletableFuture<?> catchUp(long ageMs);
}
