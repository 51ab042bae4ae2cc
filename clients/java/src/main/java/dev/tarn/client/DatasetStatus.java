package dev.tarn.client;

import dev.tarn.client.control.Placements;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A dataset's current version, and where its partitions are. */
public record DatasetStatus(long version, List<Partition> partitions) {
    public record Partition(int id, Map<String, Replicas> regions) {}

    /** The leader is the first replica in line whose server is up. */
    public record Replicas(@Nullable String leader, List<String> replicas) {}

    static DatasetStatus of(ClusterState state, Dataset dataset) {
        List<Partition> partitions = new ArrayList<>();
        for (int id = 0; id < Partitions.placed(dataset); id++) {
            Map<String, Replicas> regions = new TreeMap<>();
            for (String region : dataset.getPlacementsMap().keySet()) {
                List<Server> line = Placements.replicas(state, dataset, region, id);
                String leader = line.stream()
                        .filter(Server::getUp)
                        .map(Server::getName)
                        .findFirst()
                        .orElse(null);
                regions.put(
                        region,
                        new Replicas(leader, line.stream().map(Server::getName).toList()));
            }
            partitions.add(new Partition(id, regions));
        }
        return new DatasetStatus(States.currentVersion(dataset).getNumber(), partitions);
    }
}
