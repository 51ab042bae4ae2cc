package dev.tarn.gateway;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.security.Caller;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What HTTP callers can do to the cluster beyond reading and writing. It checks no rights. */
interface Catalog {
    /** The datasets by name, as the gateway knew them at or before a time of its monotonic clock. */
    record Snapshot(Map<String, Dataset> datasets, long atMs) {
        Dataset get(String name) {
            return datasets.getOrDefault(name, Dataset.getDefaultInstance());
        }
    }

    Snapshot snapshot();

    /**
     * Creates the dataset, or gives the one that exists the schemas.
     *
     * @param stillWanted is asked once it is settled what a change applies to, and fails to stop that
     */
    CompletableFuture<?> define(DatasetSpec spec, List<String> schemas, Supplier<CompletableFuture<?>> stillWanted);

    /** Asks as {@link #define} does. */
    CompletableFuture<?> delete(String dataset, Supplier<CompletableFuture<?>> stillWanted);

    /** Where the dataset's stream ends now, as a push takes it for its as-of time. */
    CompletableFuture<String> cut(String dataset);

    /** The JSON that the status page shows. It names every node and dataset. Don't change the array. */
    CompletableFuture<byte[]> overview(Caller viewer);
}
