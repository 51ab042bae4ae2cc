package dev.tarn.bench.control;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Placement;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionPlacement;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.protocol.control.States;
import java.util.List;

/** What each server would report under one control state, worked out once for all of them. */
record Holdings(
        ClusterState state,
        long awaitedOffset,
        ListMultimap<String, ReplicaReport> serving,
        ListMultimap<String, ReplicaReport> joining) {

    static Holdings of(ClusterState state, long awaitedOffset) {
        Holdings all = new Holdings(state, awaitedOffset, ArrayListMultimap.create(), ArrayListMultimap.create());
        state.getDatasetsMap().values().forEach(all::add);
        return all;
    }

    private void add(Dataset dataset) {
        List<Long> ready = States.neededPushes(dataset).stream()
                .filter(Push::hasManifest)
                .map(Push::getId)
                .toList();
        for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
            ReplicaReport report = ReplicaReport.newBuilder()
                    .setDatasetId(dataset.getId())
                    .setPartition(partition)
                    .setServing(true)
                    .addAllReadyPushes(ready)
                    .setPosition(Datasets.STREAM_POSITION)
                    .setLagMs(500)
                    .setDiskBytes(Datasets.PARTITION_BYTES)
                    .build();
            for (RegionPlacement placed : dataset.getPlacementsMap().values()) {
                Placement line = placed.getPartitions(partition);
                line.getReplicasList().forEach(server -> serving.put(server, report));
                line.getJoiningList().forEach(server -> joining.put(server, report));
            }
        }
    }
}
