package dev.tarn.gateway.datasets;

import dev.tarn.client.ErasureAdmin;
import dev.tarn.client.GroupAdmin;
import dev.tarn.client.VersionAdmin;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.security.Caller;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What HTTP callers can do to the cluster beyond reading and writing. It checks no rights. */
public interface Management {
    /** For one request. Nothing is sent to a controller once the peer has gone, or the request's deadline has passed. */
    Management onBehalfOf(CallerSocket peer);

    /** It has every change from before the call. */
    CompletableFuture<ClusterState> currentState();

    /** See {@link HeardDeletions#offsetAt}. */
    long offsetAt(long nanos);

    /** Whether the name may have lost a dataset since that {@link System#nanoTime}. */
    boolean mayHaveBeenDeleted(String dataset, long nanos);

    /** See {@link dev.tarn.client.Admin#defineDataset(DatasetSpec, String, String)}. */
    CompletableFuture<Dataset> define(DatasetSpec spec, @Nullable String schema, String revision);

    /** See {@link dev.tarn.client.Admin#deleteDataset(String, String)}. */
    CompletableFuture<?> delete(String dataset, String revision);

    /** The same for its settings. */
    CompletableFuture<?> set(String dataset, SetSettings settings, String revision);

    /** Where the dataset's stream ends now, as a push takes it for its as-of time. */
    CompletableFuture<String> cut(String dataset);

    VersionAdmin versions(String dataset);

    GroupAdmin group(String name);

    ErasureAdmin erasures(String dataset);

    /** The JSON that the status page shows. It names every node and dataset. Don't change the array. */
    CompletableFuture<byte[]> overview(Caller viewer);
}
