package dev.tarn.client;

import dev.tarn.proto.AbortPush;
import dev.tarn.proto.BeginPush;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.CreateDataset;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Quota;
import dev.tarn.proto.SealPush;
import dev.tarn.proto.SetDrained;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes and inspects the cluster. No method blocks; {@link TarnClient#await} waits for a result. A change completes
 * once this client's state includes it. One that fails with OUTCOME_UNKNOWN may still take effect.
 */
public final class Admin {
    private static final Nothing NOTHING = Nothing.getDefaultInstance();

    Admin() {}

    /** The control state as this client last saw it. */
    public ClusterState state() {
        throw new UnsupportedOperationException();
    }

    /** Completes with the first state that meets the condition. Fails with UNAVAILABLE on timeout, or with what the condition throws. */
    public CompletableFuture<ClusterState> awaitState(Predicate<ClusterState> condition, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    /** Brings the state up to date, and returns the dataset. */
    public CompletableFuture<Dataset> describe(String dataset) {
        throw new UnsupportedOperationException();
    }

    /** Sends any command, and completes with a state that includes it. */
    public CompletableFuture<ClusterState> submit(Command command) {
        throw new UnsupportedOperationException();
    }

    /** A random id that is never 0, for a dataset, a push or an attempt. */
    public long newId() {
        throw new UnsupportedOperationException();
    }

    /** Completes once the healthy regions serve the new dataset. The schema is Avro's JSON for the whole row. */
    public CompletableFuture<Dataset> createDataset(DatasetSpec spec, @Nullable String schema) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Void> deleteDataset(String dataset) {
        throw new UnsupportedOperationException();
    }

    /** Registers a schema, unless the dataset has it already. An incompatible one is refused. */
    public CompletableFuture<Dataset> addSchema(String dataset, String schema) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Dataset> beginPush(String dataset, BeginPush push) {
        throw new UnsupportedOperationException();
    }

    /** Shows that the pusher is alive. */
    public CompletableFuture<Dataset> touchPush(String dataset, long pushId) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Dataset> sealPush(String dataset, SealPush seal) {
        throw new UnsupportedOperationException();
    }

    /** Lets a held push be activated. */
    public CompletableFuture<Dataset> releasePush(String dataset, long pushId) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Dataset> abortPush(String dataset, long pushId, String reason) {
        throw new UnsupportedOperationException();
    }

    /** Serves the previous base again, and completes with its new number once the healthy regions serve it. */
    public CompletableFuture<Long> rollBack(String dataset) {
        throw new UnsupportedOperationException();
    }

    /** Completes once all healthy regions serve the version or a later one. */
    public CompletableFuture<Dataset> awaitServed(String dataset, long version, Duration timeout) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<Dataset> setQuota(String dataset, Quota quota) {
        throw new UnsupportedOperationException();
    }

    /** Moves clients away from a region, or back. */
    public CompletableFuture<ClusterState> setRegionDrained(String region, boolean drained) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<ClusterState> setServerDrained(String server, boolean drained) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<ClusterState> removeServer(String server) {
        throw new UnsupportedOperationException();
    }

    public CompletableFuture<DatasetStatus> status(String dataset) {
        throw new UnsupportedOperationException();
    }

    /** Compares all live replicas in all regions at one position per partition. Writes may go on meanwhile. */
    public CompletableFuture<VerifyReport> verify(String dataset) {
        throw new UnsupportedOperationException();
    }
}
