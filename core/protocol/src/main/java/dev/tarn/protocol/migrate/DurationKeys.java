package dev.tarn.protocol.migrate;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Found;
import dev.tarn.protocol.control.States;

/**
 * Release 0.1.0 spelled a duration in a key as its count, and 0.2.0 as ISO-8601. The spelling decides a key's hash and
 * partition, so a dataset keeps the one that it has. The state of 0.1.0 doesn't say so, and is marked wherever it turns up.
 */
public final class DurationKeys {

    private DurationKeys() {}

    /** The state itself, unless it is in format 1 and lacks a mark. */
    public static ClusterState marked(ClusterState state) {
        if (States.upgraded(state)
                || state.getDatasetsMap().values().stream()
                        .allMatch(dataset -> dataset.getSpec().getCountsDurations() || !mayHaveOne(dataset))) {
            return state;
        }
        ClusterState.Builder marked = state.toBuilder();
        mark(marked, true);
        return marked.build();
    }

    /** For the record that ends format 1. If release 0.2.0 wrote it, that release's spelling has taken over. */
    public static void settle(ClusterState.Builder state, Found found) {
        mark(state, found.getKnownFormat() >= 3);
    }

    private static void mark(ClusterState.Builder state, boolean counts) {
        state.build().getDatasetsMap().forEach((name, dataset) -> {
            Dataset.Builder changed = dataset.toBuilder();
            changed.getSpecBuilder().setCountsDurations(counts && mayHaveOne(dataset));
            state.putDatasets(name, changed.build());
        });
    }

    /** The mark means nothing to a dataset whose key has none. */
    private static boolean mayHaveOne(Dataset dataset) {
        return dataset.getSchemasList().stream().anyMatch(DurationKeys::mentionsOne);
    }

    /** By Tarn's logical types or Spark's. */
    private static boolean mentionsOne(String schema) {
        return schema.contains("\"duration-") || schema.contains("\"interval ");
    }
}
