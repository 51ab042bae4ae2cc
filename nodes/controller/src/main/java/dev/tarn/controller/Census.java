package dev.tarn.controller;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushProgress;
import dev.tarn.proto.Rebuild;
import dev.tarn.proto.RegionReport;
import dev.tarn.proto.RegionSample;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.ServerReport;
import dev.tarn.proto.ServerVitals;
import dev.tarn.proto.Trouble;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Sums up the servers' reports for people and metrics. It runs at a fixed pace, so onlookers cost servers nothing. */
final class Census {
    private static final long PERIOD_MS = 2_000;
    private static final int SAMPLES = 300;
    private static final int LISTED_REBUILDS = 10;
    private static final int LISTED_TROUBLES = 20;

    private final String region;
    private final Membership membership;
    private final Queue<RegionSample> history = EvictingQueue.create(SAMPLES);
    private final DatasetCensus datasets = new DatasetCensus();
    private RegionReport latest = RegionReport.getDefaultInstance();
    private long nextMs = Long.MIN_VALUE;

    Census(String region, Membership membership) {
        this.region = region;
        this.membership = membership;
    }

    RegionReport latest() {
        return latest;
    }

    void tick(ClusterState state, long nowMs, boolean logSilent) {
        if (nowMs < nextMs || !membership.complete()) {
            return;
        }
        nextMs = nowMs + PERIOD_MS;
        List<ServerVitals> servers = membership.reports().map(Census::vitals).toList();
        history.add(sample(servers, nowMs));
        RegionReport.Builder report = RegionReport.newBuilder()
                .addAllServers(servers)
                .addAllHistory(history)
                .setLogSilent(logSilent);
        Collection<Dataset> all = new TreeMap<>(state.getDatasetsMap()).values();
        report.addAllDatasets(datasets.take(all, membership.reports(), nowMs));
        for (Dataset dataset : all) {
            for (int partition = 0; partition < Partitions.read(dataset); partition++) {
                count(dataset, partition, report);
            }
        }
        addTroubles(state, nowMs, report);
        latest = report.build();
    }

    private void addTroubles(ClusterState state, long nowMs, RegionReport.Builder report) {
        Map<Long, String> names = new HashMap<>();
        state.getDatasetsMap().forEach((name, dataset) -> names.put(dataset.getId(), name));
        List<Trouble> troubles = new ArrayList<>();
        membership.reports().forEach(server -> {
            String name = server.getServer().getName();
            Stream<String> namesake = membership.namesake(name, nowMs).stream()
                    .map(address -> "A second server, at " + address + ", has the same name and is refused");
            Stream.concat(namesake, server.getTroublesList().stream())
                    .forEach(cause -> troubles.add(
                            Trouble.newBuilder().setServer(name).setCause(cause).build()));
            server.getReplicasList().stream()
                    .filter(replica -> !replica.getTrouble().isEmpty())
                    .forEach(replica -> troubles.add(Trouble.newBuilder()
                            .setServer(name)
                            .setDataset(names.getOrDefault(replica.getDatasetId(), ""))
                            .setPartition(replica.getPartition())
                            .setHalted(replica.getHalted())
                            .setCause(replica.getTrouble())
                            .build()));
        });
        troubles.sort(
                Comparator.comparing((Trouble trouble) -> !trouble.getHalted()).thenComparing(Trouble::getDataset));
        report.setTroubleCount(troubles.size());
        // Each dataset's worst is listed in any case, or its own status would show it as healthy.
        Set<String> listed = new HashSet<>();
        for (Trouble trouble : troubles) {
            if (listed.add(trouble.getDataset()) || report.getTroublesCount() < LISTED_TROUBLES) {
                report.addTroubles(trouble);
            }
        }
    }

    private static ServerVitals vitals(ServerReport report) {
        List<ReplicaReport> serving = report.getReplicasList().stream()
                .filter(ReplicaReport::getServing)
                .toList();
        return ServerVitals.newBuilder()
                .setName(report.getServer().getName())
                .setReplicas(report.getReplicasCount())
                .setServing(serving.size())
                .setLagMs(serving.stream()
                        .mapToLong(ReplicaReport::getLagMs)
                        .max()
                        .orElse(0))
                .setReadP99Micros(report.getReadP99Micros())
                .setKeysPerSecond(report.getKeysPerSecond())
                .setFreeDiskBytes(report.getFreeDiskBytes())
                .build();
    }

    private static RegionSample sample(List<ServerVitals> servers, long nowMs) {
        RegionSample.Builder sample = RegionSample.newBuilder().setAtMs(nowMs);
        for (ServerVitals server : servers) {
            sample.setLagMs(Math.max(sample.getLagMs(), server.getLagMs()))
                    .setReadP99Micros(Math.max(sample.getReadP99Micros(), server.getReadP99Micros()))
                    .setKeysPerSecond(sample.getKeysPerSecond() + server.getKeysPerSecond());
        }
        return sample.build();
    }

    private void count(Dataset dataset, int partition, RegionReport.Builder report) {
        Placement placement = States.placement(dataset, region, partition);
        Map<String, ReplicaReport> live = new LinkedHashMap<>();
        for (String server : Iterables.concat(placement.getReplicasList(), placement.getJoiningList())) {
            if (membership.up(server)) {
                live.put(server, membership.replica(server, dataset.getId(), partition));
            }
        }
        List<ReplicaReport> serving =
                live.values().stream().filter(ReplicaReport::getServing).toList();
        long streamedKeys =
                serving.stream().mapToLong(ReplicaReport::getStreamedKeys).max().orElse(0);
        report.putStreamedKeys(dataset.getId(), report.getStreamedKeysOrDefault(dataset.getId(), 0) + streamedKeys);
        if (serving.isEmpty()) {
            report.setUnservedPartitions(report.getUnservedPartitions() + 1);
        } else if (serving.size() == 1 && placement.getReplicasCount() > 1) {
            report.setEndangeredPartitions(report.getEndangeredPartitions() + 1);
        }
        live.forEach((server, replica) -> {
            if (!replica.getHalted()
                    && (!replica.getServing() || placement.getJoiningList().contains(server))) {
                addRebuild(
                        Rebuild.newBuilder()
                                .setDataset(dataset.getSpec().getName())
                                .setPartition(partition)
                                .setServer(server)
                                .setBytes(replica.getDiskBytes())
                                .setExpectedBytes(serving.stream()
                                        .mapToLong(ReplicaReport::getDiskBytes)
                                        .max()
                                        .orElse(0)),
                        report);
            }
        });
        for (Push push : dataset.getPushesList()) {
            if (States.running(push)) {
                addToPush(push.getId(), live.values(), report);
            }
        }
    }

    private static void addRebuild(Rebuild.Builder rebuild, RegionReport.Builder report) {
        report.setRebuildCount(report.getRebuildCount() + 1);
        if (report.getRebuildsCount() < LISTED_REBUILDS) {
            report.addRebuilds(rebuild);
        }
    }

    private static void addToPush(long pushId, Iterable<ReplicaReport> partition, RegionReport.Builder report) {
        PushProgress.Builder progress =
                report.getPushesOrDefault(pushId, PushProgress.getDefaultInstance()).toBuilder();
        long furthest = 0;
        for (ReplicaReport replica : partition) {
            int ready = replica.getReadyPushesList().contains(pushId) ? 1 : 0;
            progress.setReplicas(progress.getReplicas() + 1).setReadyReplicas(progress.getReadyReplicas() + ready);
            furthest = Math.max(furthest, replica.getPushBytesOrDefault(pushId, 0));
        }
        report.putPushes(
                pushId, progress.setBytes(progress.getBytes() + furthest).build());
    }
}
