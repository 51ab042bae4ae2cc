package dev.tarn.verify.chaos;

import static dev.tarn.local.Layout.REGIONS;

import dev.tarn.local.LocalNode;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.verify.chaos.bed.Testbed;
import java.util.Optional;

/** Tells whether a cluster has recovered. */
final class Health {
    private Health() {}

    /** Empty when every node is ready, and every replica serves with less than this lag. */
    static Optional<String> firstProblem(Testbed bed, ClusterState state, long lagMs) {
        for (LocalNode node : bed.nodes()) {
            if (!node.isReady()) {
                return Optional.of(node.name() + " is not ready");
            }
        }
        for (String region : REGIONS) {
            if (!States.healthy(state, region)) {
                return Optional.of(region + " is not healthy");
            }
        }
        for (LocalNode server : bed.nodes(Role.SERVER)) {
            if (!Servers.named(state, server.name()).getUp()) {
                return Optional.of(server.name() + " counts as down");
            }
        }
        return firstReplicaProblem(bed, state, lagMs);
    }

    static Optional<String> firstReplicaProblem(Testbed bed, ClusterState state, long lagMs) {
        return state.getDatasetsMap().values().stream()
                .flatMap(dataset -> replicaProblem(bed, dataset, lagMs).stream())
                .findFirst();
    }

    private static Optional<String> replicaProblem(Testbed bed, Dataset dataset, long lagMs) {
        for (String region : REGIONS) {
            for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
                Placement placement = States.placement(dataset, region, partition);
                if (placement.getJoiningCount() > 0) {
                    return Optional.of("Partition " + partition + " is being rebuilt in " + region);
                }
                for (String server : placement.getReplicasList()) {
                    Optional<ReplicaReport> report = report(bed, server, dataset, partition);
                    if (report.filter(found -> found.getServing() && found.getLagMs() < lagMs)
                            .isEmpty()) {
                        return Optional.of("Partition " + partition + " on " + server + " has not caught up: "
                                + report.map(found -> found.toString().replace('\n', ' '))
                                        .orElse("no report"));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<ReplicaReport> report(Testbed bed, String server, Dataset dataset, int partition) {
        return bed.describe(bed.node(server)).stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getDatasetId() == dataset.getId() && replica.getPartition() == partition)
                .findFirst();
    }
}
