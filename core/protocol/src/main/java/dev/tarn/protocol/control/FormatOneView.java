package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.protocol.migrate.DurationKeys;

/** The state for a client that knows only format 1, without what it would misread. */
final class FormatOneView {
    private FormatOneView() {}

    /** The state itself if it has nothing of the kind, and otherwise one that is marked as partial. */
    static ClusterState of(ClusterState state) {
        ClusterState.Builder view = state.toBuilder();
        state.getDatasetsMap().forEach((name, dataset) -> {
            if (!dataset.getSpec().getOrderBy().isEmpty()
                    || dataset.getSpec().getPlacingColumns() != 0
                    || DurationKeys.speltAsText(dataset)) {
                view.setPartial(true).removeDatasets(name);
            } else if (dataset.getPushesList().stream().anyMatch(FormatOneView::isLayer)) {
                view.setPartial(true).putDatasets(name, withoutLayers(dataset));
            }
        });
        return view.getPartial() ? view.build() : state;
    }

    private static boolean isLayer(Push push) {
        return push.hasOver() && push.hasManifest();
    }

    /** Its export would take a checkpoint for all of the rows. It fails if no blocks have to give a checksum of 1. */
    private static Dataset withoutLayers(Dataset dataset) {
        Dataset.Builder changed = dataset.toBuilder();
        changed.getPushesBuilderList().stream()
                .filter(push -> isLayer(push.build()))
                .flatMap(push -> push.getManifestBuilder().getPartitionsBuilderList().stream())
                .forEach(partition -> partition.clearEndOffset().setChecksum(1));
        return changed.build();
    }
}
