package dev.tarn.protocol.control;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.rules.Rejections;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Questions about the erasures of other datasets, live or deleted, which may apply to rows that a dataset loads. */
public final class OtherLedgers {
    private OtherLedgers() {}

    /** The settings of every dataset that has or had erasures, by its id. */
    public static Map<Long, DatasetSpec> all(ClusterStateOrBuilder state) {
        Map<Long, DatasetSpec> all = new TreeMap<>(state.getLeftLedgersMap());
        state.getDatasetsMap().values().stream()
                .filter(Dataset::hasLedger)
                .forEach(dataset -> all.put(dataset.getId(), dataset.getSpec()));
        return all;
    }

    /** The name by which rights on a ledger are checked, which a deleted dataset keeps. */
    public static Optional<String> nameOf(ClusterState state, long datasetId) {
        return States.dataset(state, datasetId)
                .map(Dataset::getSpec)
                .or(() -> Optional.ofNullable(state.getLeftLedgersMap().get(datasetId)))
                .map(DatasetSpec::getName);
    }

    public static Set<Long> named(ClusterStateOrBuilder state, String name) {
        return Maps.filterValues(all(state), spec -> spec.getName().equals(name))
                .keySet();
    }

    /** The deleted datasets that this one may or may not continue. That is decided before it gets its first rows. */
    public static Set<Long> predecessors(ClusterStateOrBuilder state, Dataset dataset) {
        return dataset.getStreamed() || States.hasPushedRows(dataset, States.currentVersion(dataset))
                ? Set.of()
                : Sets.difference(named(state, dataset.getSpec().getName()), Set.of(dataset.getId()));
    }

    /** Whether a key has the same print in both. */
    public static boolean fit(DatasetSpec first, DatasetSpec second) {
        return spellKeysAlike(first, second) && first.getPlacingColumns() == second.getPlacingColumns();
    }

    public static boolean spellKeysAlike(DatasetSpec first, DatasetSpec second) {
        return first.getKeyColumnsList().equals(second.getKeyColumnsList())
                && first.getCountsDurations() == second.getCountsDurations();
    }

    public static void requireFit(DatasetSpec from, DatasetSpec to) {
        if (!fit(from, to)) {
            throw Rejections.conflict(misfit(from, to));
        }
    }

    public static String misfit(DatasetSpec from, DatasetSpec to) {
        return "The erasures of " + from.getName() + " don't fit " + to.getName()
                + ", which has another --key or --place-by";
    }

    /** The id of the dataset that an export is of, or 0 if it doesn't say. */
    public static long sourceOf(Exported export) {
        return export.getDatasetId() != 0
                ? export.getDatasetId()
                : export.getWrites().getDatasetId();
    }

    /** As the options of {@code tarn erase} take it. */
    public static String spell(long id) {
        return HexFormat.of().toHexDigits(id);
    }
}
