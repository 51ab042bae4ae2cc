package dev.tarn.client;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.Server;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;

/** Look-ups in the control state. */
final class States {
    private States() {}

    static Dataset dataset(ClusterState state, String name) {
        Dataset dataset = state.getDatasetsMap().get(name);
        if (dataset == null) {
            throw noDataset(name);
        }
        return dataset;
    }

    static TarnException noDataset(String name) {
        return new TarnException(ErrorCode.NOT_FOUND, "There is no dataset named " + name);
    }

    static Version current(Dataset dataset) {
        return dataset.getVersions(dataset.getVersionsCount() - 1);
    }

    /** The servers that hold a partition in a region, in line. */
    static List<Server> replicas(ClusterState state, Dataset dataset, String region, int partition) {
        RegionPlacement placement = dataset.getPlacementsOrDefault(region, RegionPlacement.getDefaultInstance());
        if (partition >= placement.getPartitionsCount()) {
            return List.of();
        }
        return placement.getPartitions(partition).getReplicasList().stream()
                .filter(state::containsServers)
                .map(state::getServersOrThrow)
                .toList();
    }
}
