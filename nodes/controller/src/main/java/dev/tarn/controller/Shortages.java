package dev.tarn.controller;

import dev.tarn.proto.AbortCause;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.RegionProgress;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds what a region's servers have no room for. One server that is short only loses its replicas to others, so a
 * shortage counts once it affects most of a partition's live replicas.
 */
final class Shortages {
    private Shortages() {}

    /** Adds what follows from the reports of one partition's live replicas. */
    static void add(Dataset dataset, List<ReplicaReport> live, RegionProgress.Builder progress) {
        if (most(live, replica -> !replica.getOutgrown().isEmpty()) && !progress.containsOutgrown(dataset.getId())) {
            live.stream()
                    .map(ReplicaReport::getOutgrown)
                    .filter(what -> !what.isEmpty())
                    .findFirst()
                    .ifPresent(what -> progress.putOutgrown(dataset.getId(), what));
        }
        if (!most(live, ReplicaReport::getOutOfRoom)) {
            return;
        }
        progress.setOutOfRoom(true);
        for (Push push : dataset.getPushesList()) {
            Predicate<ReplicaReport> stalled = replica ->
                    replica.getOutOfRoom() && !replica.getReadyPushesList().contains(push.getId());
            if (States.running(push)
                    && most(live, stalled)
                    && !progress.getStalledPushesList().contains(push.getId())) {
                progress.addStalledPushes(push.getId());
            }
        }
    }

    /** The pushes that too few regions have room for to ever be activated. Ending them frees what they hold. */
    static List<AbortCause> hopelessPushes(ClusterState state) {
        List<AbortCause> hopeless = new ArrayList<>();
        if (state.getRegionsMap().values().stream()
                .allMatch(region -> region.getProgress().getStalledPushesCount() == 0)) {
            return hopeless;
        }
        for (Dataset dataset : state.getDatasetsMap().values()) {
            for (Push push : dataset.getPushesList()) {
                List<String> full = regionsTooFullFor(state, push);
                if (state.getRegionsCount() - full.size() < Math.min(2, state.getRegionsCount())) {
                    hopeless.add(AbortCause.newBuilder()
                            .setDatasetId(dataset.getId())
                            .setPushId(push.getId())
                            .setFailure(PushFailure.newBuilder()
                                    .setMessage("The servers' disks in " + String.join(", ", full)
                                            + " have no room for it. Add servers, or delete a dataset"))
                            .build());
                }
            }
        }
        return hopeless;
    }

    private static List<String> regionsTooFullFor(ClusterState state, Push push) {
        return new TreeMap<>(state.getRegionsMap())
                .entrySet().stream()
                        .filter(region -> region.getValue()
                                .getProgress()
                                .getStalledPushesList()
                                .contains(push.getId()))
                        .map(region -> region.getKey())
                        .toList();
    }

    private static boolean most(List<ReplicaReport> live, Predicate<ReplicaReport> test) {
        return 2 * live.stream().filter(test).count() > live.size();
    }
}
