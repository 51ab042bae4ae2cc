package dev.tarn.cli.erase;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.TarnClient;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Exported;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** An export may be older than some erasures, so the dataset that it is pushed into first takes those over. */
public final class InheritedErasures {
    private InheritedErasures() {}

    /**
     * Returns how many were new. It blocks.
     *
     * @param backup the exported dataset's settings if the export is a backup, which has the erasures up to its own time
     * @param confirmed whether to go on without those that don't fit, or that another cluster has
     */
    public static long apply(
            TarnClient client, String name, Exported export, Optional<DatasetSpec> backup, boolean confirmed) {
        long source = export.getWrites().getDatasetId();
        if (source == 0) {
            return 0;
        }
        Dataset target = await(client.admin().describe(name));
        Map<Long, DatasetSpec> ledgers = source == target.getId()
                ? Map.of()
                : ledgersSince(
                        client.admin().state(),
                        source,
                        List.of(name, backup.map(DatasetSpec::getName).orElse(name)));
        if (export.getHasErasures() && backup.isEmpty() && ledgers.isEmpty() && !target.hasLedger() && !confirmed) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "The exported dataset has erased keys, and this cluster doesn't know which. First run `tarn erase "
                            + name + " --ledger FILE` with its saved ledger, or add " + Check.MISSING_ERASURES.flag());
        }
        long added = 0;
        for (Map.Entry<Long, DatasetSpec> ledger : ledgers.entrySet()) {
            boolean fits = LedgerCopy.spelling(ledger.getValue()).equals(LedgerCopy.spelling(target.getSpec()));
            if (ledger.getKey() != target.getId() && (fits || !confirmed)) {
                added += copy(client, ledger.getKey(), ledger.getValue(), name);
            }
        }
        return added;
    }

    /** That of the exported dataset, and those of the datasets of these names that didn't end before it. */
    private static Map<Long, DatasetSpec> ledgersSince(ClusterState state, long source, List<String> names) {
        Map<Long, DatasetSpec> all = new TreeMap<>(state.getLeftLedgersMap());
        state.getDatasetsMap().values().stream()
                .filter(Dataset::hasLedger)
                .forEach(dataset -> all.put(dataset.getId(), dataset.getSpec()));
        List<Long> ended = state.getRetiredIdsList();
        Set<Long> earlier = Set.copyOf(ended.subList(0, Math.max(0, ended.indexOf(source))));
        Optional<String> liveName =
                States.dataset(state, source).map(dataset -> dataset.getSpec().getName());
        all.entrySet()
                .removeIf(ledger -> ledger.getKey() != source
                        && (!names.contains(ledger.getValue().getName())
                                || earlier.contains(ledger.getKey())
                                || liveName.equals(Optional.of(ledger.getValue().getName()))));
        return all;
    }

    private static long copy(TarnClient client, long id, DatasetSpec from, String name) {
        try {
            return LedgerCopy.fromLog(client, id, from).applyTo(client, name);
        } catch (TarnException e) {
            throw new TarnException(
                    e.code(),
                    name + " must take over the erasures of " + from.getName()
                            + ". That needs the admin right, and the read right on that dataset, or on all if it is deleted. "
                            + e.getMessage(),
                    e);
        }
    }
}
