package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.control.States;
import java.time.Duration;

/** The settings of a dataset that can change after its creation. */
public final class DatasetSettings {
    private static final long DEFAULT_CHECKPOINT_MS = Duration.ofDays(7).toMillis();

    private DatasetSettings() {}

    /** About 2.5 intervals of the stream are kept, and with them the writes of erased keys. */
    public static long checkpointMs(DatasetOrBuilder dataset) {
        long chosen = dataset.getSpec().getCheckpointMs();
        return Math.min(chosen > 0 ? chosen : DEFAULT_CHECKPOINT_MS, ErasureRules.purgeMs(dataset) / 4);
    }

    public static DatasetSpec.Builder apply(SetSettings given, DatasetSpec.Builder spec) {
        if (given.hasKeep()) {
            spec.setKeep(given.getKeep());
        }
        if (given.hasCheckpointMs()) {
            spec.setCheckpointMs(given.getCheckpointMs());
        }
        if (given.hasRetireMs()) {
            spec.setRetireMs(given.getRetireMs());
        }
        if (given.hasPurgeMs()) {
            spec.setPurgeMs(given.getPurgeMs());
        }
        if (given.hasHomeRegion()) {
            spec.setHomeRegion(given.getHomeRegion());
        }
        return spec;
    }

    static void set(ClusterState.Builder state, Dataset.Builder dataset, SetSettings given) {
        States.requireFormat(state, 4, "Changing a dataset's settings");
        DatasetSpec spec = apply(given, dataset.getSpecBuilder()).build();
        DatasetRules.checkSpec(spec);
        DatasetRules.checkKept(state, spec);
        DatasetRules.checkHome(state, given.getHomeRegion());
        Revisions.renew(state, dataset);
        if (given.hasKeep()) {
            VersionRules.evict(state, dataset);
            VersionRules.dropUnneeded(dataset);
        }
    }
}
