package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import java.util.List;

/** Finds the datasets that may hold a copy of an erased key. Tarn can't follow rows through a job, so only the columns' names tell. */
public final class SameKeys {
    private SameKeys() {}

    /** The columns that an erasure of keys, or of prefixes, names. */
    public static List<String> columns(DatasetSpec spec, boolean prefix) {
        return spec.getKeyColumnsList().subList(0, prefix ? spec.getPlacingColumns() : spec.getKeyColumnsCount());
    }

    /** The other datasets whose keys or prefixes have the same columns as this one's keys, or its prefixes, by name. */
    public static List<String> others(ClusterStateOrBuilder state, DatasetSpec spec, boolean prefix) {
        List<String> named = columns(spec, prefix);
        return state.getDatasetsMap().values().stream()
                .map(Dataset::getSpec)
                .filter(other -> !other.getName().equals(spec.getName()))
                .filter(other -> columns(other, false).equals(named)
                        || (other.getPlacingColumns() > 0
                                && columns(other, true).equals(named)))
                .map(DatasetSpec::getName)
                .sorted()
                .toList();
    }
}
