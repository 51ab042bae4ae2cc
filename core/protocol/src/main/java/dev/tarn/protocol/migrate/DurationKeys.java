package dev.tarn.protocol.migrate;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Found;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.PushSchemas;
import java.util.Set;

/**
 * Release 0.1.0 spelled a duration in a key as its count, and 0.2.0 as ISO-8601. The spelling decides a key's hash and
 * partition, so a dataset keeps the one that it has. The state of 0.1.0 doesn't say so, and is marked wherever it turns up.
 */
public final class DurationKeys {

    private static final ObjectMapper JSON = new ObjectMapper();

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

    /**
     * For the record that starts format 4, in a log that began in format 1. Where release 0.2.0's spelling has taken over,
     * any data so far may have rows under the older one. Nothing tells which of them were deleted since.
     */
    public static void markDoubtful(ClusterState.Builder state) {
        state.build().getDatasetsMap().forEach((name, dataset) -> {
            if (speltAsText(dataset)) {
                Dataset.Builder marked = dataset.toBuilder();
                dataset.getPushesList().forEach(push -> marked.addDoubtfulBases(push.getId()));
                state.putDatasets(name, (dataset.getStreamed() ? marked.addDoubtfulBases(0) : marked).build());
            }
        });
    }

    /** The numbers of the readable versions in which a key that isn't found may have a row all the same. */
    public static Set<Long> doubtfulVersions(Dataset dataset) {
        return States.readableVersions(dataset).stream()
                .filter(version -> {
                    Push base = States.pushBeneath(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
                    return dataset.getDoubtfulBasesList().contains(base.getId())
                            || base.getManifest().getDoubtfulKeys();
                })
                .map(Version::getNumber)
                .collect(toUnmodifiableSet());
    }

    /** In place of "absent". Clients try no other replica after an INVALID. */
    public static TarnException doubt(Dataset dataset) {
        return new TarnException(
                ErrorCode.INVALID,
                "A key of " + dataset.getSpec().getName() + " isn't found, but may have a row from release 0.1.0, which"
                        + " spelled durations otherwise. Push the dataset again, from its source or from an export to .avro");
    }

    /** Whether its key has a duration that is spelled as by release 0.2.0. */
    public static boolean speltAsText(Dataset dataset) {
        int shown = PushSchemas.newestShown(dataset);
        int id = shown > 0 ? shown : dataset.getSchemasCount();
        if (dataset.getSpec().getCountsDurations() || id == 0 || !mentionsOne(dataset.getSchemas(id - 1))) {
            return false;
        }
        try {
            return Streams.stream(JSON.readTree(dataset.getSchemas(id - 1)).path("fields"))
                    .filter(field -> dataset.getSpec()
                            .getKeyColumnsList()
                            .contains(field.path("name").asText()))
                    .anyMatch(field -> mentionsOne(field.path("type").toString()));
        } catch (JsonProcessingException onlyAvroReadsIt) {
            return true;
        }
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
