package dev.tarn.controller;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.control.States;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Sums up the servers' reports into what the region can serve. */
final class Progress {
    /** Once every partition has enough ready replicas, the other live ones get this long to join them. */
    private static final long STRAGGLER_MS = 3_000;

    /** Leaves room for indexes and the stream. */
    private static final double USABLE_DISK = 0.9;

    private final String region;
    private final Membership membership;
    private Map<Long, Long> enoughSinceMs = new HashMap<>();
    private boolean waitingForStragglers;

    private enum Coverage {
        TOO_FEW,
        ENOUGH,
        ALL_LIVE
    }

    Progress(String region, Membership membership) {
        this.region = region;
        this.membership = membership;
    }

    /** Whether time alone will change the next assessment. */
    boolean waitingForStragglers() {
        return waitingForStragglers;
    }

    /** The ready pushes, and the datasets that are behind. */
    RegionProgress.Builder assess(ClusterState state, long nowMs) {
        RegionProgress.Builder progress = RegionProgress.newBuilder();
        Map<Long, Long> stillEnough = new HashMap<>();
        waitingForStragglers = false;
        for (Dataset dataset : new TreeMap<>(state.getDatasetsMap()).values()) {
            if (behind(dataset)) {
                progress.addBehindDatasets(dataset.getId());
            }
            for (Push push : dataset.getPushesList()) {
                Coverage coverage =
                        push.getStage() == Push.Stage.SEALED ? coverage(dataset, push.getId()) : Coverage.TOO_FEW;
                if (coverage != Coverage.TOO_FEW) {
                    long sinceMs = enoughSinceMs.getOrDefault(push.getId(), nowMs);
                    stillEnough.put(push.getId(), sinceMs);
                    if (coverage == Coverage.ALL_LIVE || nowMs - sinceMs >= STRAGGLER_MS) {
                        progress.addReadyPushes(push.getId());
                    } else {
                        waitingForStragglers = true;
                    }
                }
            }
        }
        enoughSinceMs = stillEnough;
        return progress;
    }

    /** How far all live servers have come. It stops at what is awaited, or each report of it would cause the next. */
    long appliedOffset(long awaitedOffset) {
        return membership.reports().mapToLong(ServerReport::getControlOffset).reduce(awaitedOffset, Math::min);
    }

    long roomBytes() {
        long free =
                membership.reports().mapToLong(ServerReport::getFreeDiskBytes).sum();
        return (long) (USABLE_DISK * free);
    }

    private boolean behind(Dataset dataset) {
        return IntStream.range(0, dataset.getSpec().getPartitions())
                .anyMatch(partition -> States.placement(dataset, region, partition).getReplicasList().stream()
                        .noneMatch(server ->
                                membership.serving(server, dataset.getId(), partition) && membership.up(server)));
    }

    private Coverage coverage(Dataset dataset, long pushId) {
        Coverage coverage = Coverage.ALL_LIVE;
        for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
            List<String> replicas = States.placement(dataset, region, partition).getReplicasList();
            int live = 0;
            int ready = 0;
            for (String server : replicas) {
                if (membership.up(server)) {
                    live++;
                    ready += membership.holds(server, dataset.getId(), partition, pushId) ? 1 : 0;
                }
            }
            int mayLack = Math.max(1, replicas.size() / States.FEWEST_REPLICAS);
            if (ready < Math.max(1, replicas.size() - mayLack)) {
                return Coverage.TOO_FEW;
            }
            if (ready < live) {
                coverage = Coverage.ENOUGH;
            }
        }
        return coverage;
    }
}
