package dev.tarn.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.status.DatasetRows;
import java.util.TreeMap;

/** The tables of datasets, versions and pushes. */
final class DatasetReport {
    private DatasetReport() {}

    static Listing listing(ClusterState state) {
        return listing(new TreeMap<>(state.getDatasetsMap())
                .values().stream().map(DatasetRows::summary).toList());
    }

    static Listing listing(Iterable<? extends JsonNode> summaries) {
        return new Listing("datasets", "name", "key", "partitions", "version", "keys", "bytes").addAll(summaries);
    }

    static Listing versions(Dataset dataset) {
        return new Listing("versions", "version", "current", "keys", "bytes", "as_of", "rollback", "push")
                .addAll(DatasetRows.versions(dataset));
    }

    static Listing pushes(Dataset dataset) {
        return new Listing("pushes", "push", "stage", "keys", "bytes", "failure").addAll(DatasetRows.pushes(dataset));
    }
}
