package dev.tarn.cli.dataset;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.cli.Listing;
import dev.tarn.client.Admin;
import dev.tarn.client.StreamedKeyCounts;
import dev.tarn.client.TarnClient;
import dev.tarn.proto.Dataset;
import dev.tarn.status.DatasetRows;
import java.util.Collection;
import java.util.TreeMap;

/** The tables of datasets, versions and pushes. */
public final class DatasetReport {
    private DatasetReport() {}

    public static Listing listing(Admin admin) {
        Collection<Dataset> datasets = new TreeMap<>(admin.state().getDatasetsMap()).values();
        StreamedKeyCounts streamed = TarnClient.await(admin.streamedKeys(datasets));
        return listing(datasets.stream()
                .map(dataset -> DatasetRows.summary(dataset, streamed.of(dataset)))
                .toList());
    }

    public static Listing listing(Iterable<? extends JsonNode> summaries) {
        return new Listing("datasets", "name", "key", "partitions", "version", "keys", "bytes", "streamed_keys")
                .addAll(summaries);
    }

    static Listing versions(Dataset dataset) {
        return new Listing(
                        "versions",
                        "version",
                        "current",
                        "keys",
                        "bytes",
                        "as_of",
                        "rollback",
                        "canary",
                        "push",
                        "patches",
                        "label")
                .addAll(DatasetRows.versions(dataset));
    }

    static Listing pushes(Dataset dataset) {
        return new Listing("pushes", "push", "stage", "keys", "bytes", "kind", "label", "failure")
                .addAll(DatasetRows.pushes(dataset));
    }
}
