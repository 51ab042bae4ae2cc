package dev.tarn.controller;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.Patches;
import dev.tarn.protocol.rules.Rewrites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Sums up the servers' reports into what the region can serve. */
final class Progress {
    /** Once every partition has enough ready replicas, the other live ones get this long to join them. */
    private static final long STRAGGLER_MS = 3_000;

    /** Clients take an answer with more lag for stale. */
    private static final long LAGGING_MS = 5_000;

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

    /** The ready pushes, the datasets that are behind, what the servers have no room for, and whether hung disks impair the region. */
    RegionProgress.Builder assess(ClusterState state, long nowMs) {
        RegionProgress.Builder progress = RegionProgress.newBuilder();
        Map<Long, Long> stillEnough = new HashMap<>();
        waitingForStragglers = false;
        for (Dataset dataset : new TreeMap<>(state.getDatasetsMap()).values()) {
            assessPartitions(dataset, progress);
            if (dataset.hasGrowth() && hasGrown(dataset)) {
                progress.addReadyPushes(dataset.getGrowth().getId());
            }
            for (Push push : dataset.getPushesList()) {
                Coverage coverage = push.getStage() == Push.Stage.SEALED
                        ? coverage(dataset, States.sealId(push))
                        : Coverage.TOO_FEW;
                if (coverage != Coverage.TOO_FEW) {
                    long sinceMs = enoughSinceMs.getOrDefault(States.sealId(push), nowMs);
                    stillEnough.put(States.sealId(push), sinceMs);
                    if (coverage == Coverage.ALL_LIVE || nowMs - sinceMs >= STRAGGLER_MS) {
                        progress.addAllReadyPushes(States.readyIds(push));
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

    private void assessPartitions(Dataset dataset, RegionProgress.Builder progress) {
        boolean behind = false;
        boolean lagging = false;
        boolean lost = false;
        for (int partition = 0; partition < Partitions.placed(dataset); partition++) {
            List<ReplicaReport> live = new ArrayList<>();
            List<String> replicas = States.placement(dataset, region, partition).getReplicasList();
            int hung = 0;
            for (String server : replicas) {
                if (membership.up(server)) {
                    live.add(membership.replica(server, dataset.getId(), partition));
                    hung += membership.diskHangs(server) ? 1 : 0;
                }
            }
            // No push could get ready here, and the other regions must not wait for that.
            if (hung > 0 && live.size() - hung < needed(replicas)) {
                progress.setImpaired(true);
            }
            // A halted replica still answers, but clients should prefer any region that moves on.
            boolean read = partition < Partitions.read(dataset);
            behind |= read && live.stream().noneMatch(replica -> replica.getServing() && !replica.getHalted());
            lagging |= read
                    && live.stream()
                            .filter(ReplicaReport::getServing)
                            .allMatch(replica -> replica.getLagMs() > LAGGING_MS);
            lost |= live.stream().anyMatch(ReplicaReport::getLogLost);
            Shortages.add(dataset, live, progress);
        }
        if (behind) {
            progress.addBehindDatasets(dataset.getId());
        } else if (lagging) {
            progress.addLaggingDatasets(dataset.getId());
        }
        if (lost) {
            progress.addLostDatasets(dataset.getId());
        }
    }

    /** The new partitions need the earlier versions too, or a rollback would not be instant. */
    private boolean hasGrown(Dataset dataset) {
        List<Long> served = Stream.concat(dataset.getVersionsList().stream(), Stream.of(dataset.getCanary()))
                .flatMap(version -> Stream.concat(
                        Stream.of(version.getPushId()),
                        Patches.of(dataset, version).stream()
                                // A replica reports a covered patch as a part of its checkpoint.
                                .map(patch -> Patches.streamStart(dataset, version, patch)
                                        .getId())))
                .filter(id -> id != 0)
                .distinct()
                .map(id -> Rewrites.storedId(dataset, id))
                .toList();
        return coverage(dataset, Partitions.placed(dataset), (server, partition) -> {
                    ReplicaReport replica = membership.replica(server, dataset.getId(), partition);
                    return replica.getServing()
                            && replica.getLagMs() <= LAGGING_MS
                            && Set.copyOf(replica.getReadyPushesList()).containsAll(served);
                })
                != Coverage.TOO_FEW;
    }

    private Coverage coverage(Dataset dataset, long pushId) {
        return coverage(
                dataset,
                Partitions.read(dataset),
                (server, partition) -> membership.holds(server, dataset.getId(), partition, pushId));
    }

    private Coverage coverage(Dataset dataset, int partitions, BiPredicate<String, Integer> isReady) {
        Coverage coverage = Coverage.ALL_LIVE;
        for (int partition = 0; partition < partitions; partition++) {
            List<String> replicas = States.placement(dataset, region, partition).getReplicasList();
            int live = 0;
            int ready = 0;
            for (String server : replicas) {
                if (membership.up(server)) {
                    live++;
                    ready += isReady.test(server, partition) ? 1 : 0;
                }
            }
            if (ready < needed(replicas)) {
                return Coverage.TOO_FEW;
            }
            if (ready < live) {
                coverage = Coverage.ENOUGH;
            }
        }
        return coverage;
    }

    /** How many of a partition's replicas must hold a push. */
    private static int needed(List<String> replicas) {
        int mayLack = Math.max(1, replicas.size() / States.FEWEST_REPLICAS);
        return Math.max(1, replicas.size() - mayLack);
    }
}
