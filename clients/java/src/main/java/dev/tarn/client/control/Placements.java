package dev.tarn.client.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import java.util.List;

/** Where the control state says that a dataset can be read. */
public final class Placements {
    private Placements() {}

    /** The servers that hold a partition in a region, in line. */
    public static List<Server> replicas(ClusterState state, Dataset dataset, String region, int partition) {
        return States.placement(dataset, region, partition).getReplicasList().stream()
                .filter(Servers.of(state)::containsKey)
                .map(name -> Servers.named(state, name))
                .toList();
    }

    /** The servers that hold a partition in any region. */
    public static List<Server> replicas(ClusterState state, Dataset dataset, int partition) {
        return dataset.getPlacementsMap().keySet().stream()
                .sorted()
                .flatMap(region -> replicas(state, dataset, region, partition).stream())
                .toList();
    }
}
