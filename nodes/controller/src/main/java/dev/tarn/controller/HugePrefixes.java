package dev.tarn.controller;

import dev.tarn.proto.AbortCause;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Stops a push in which one prefix has so many rows that it would fill its partition's servers, and so stall every
 * dataset on them. Such a partition is far larger than the others, has grown, and takes more of the disk than it leaves.
 */
final class HugePrefixes {
    private static final int TIMES_THE_OTHERS = 4;
    private static final int TIMES_ITS_LAST_SIZE = 2;

    private final String region;
    private final Membership membership;

    HugePrefixes(String region, Membership membership) {
        this.region = region;
        this.membership = membership;
    }

    List<AbortCause> find(ClusterState state) {
        return state.getDatasetsMap().values().stream()
                .filter(dataset -> dataset.getSpec().getPlacingColumns() > 0)
                .flatMap(dataset -> dataset.getPushesList().stream()
                        // A checkpoint holds only what the servers have already.
                        .filter(push -> States.running(push) && !push.hasCheckpointOf())
                        .flatMap(push -> judge(dataset, push.getId()).stream()))
                .toList();
    }

    private Optional<AbortCause> judge(Dataset dataset, long pushId) {
        int partitions = Partitions.count(dataset);
        long[] sizes = IntStream.range(0, partitions)
                .mapToLong(partition -> liveReplicas(dataset, partition).stream()
                        .mapToLong(server -> arrived(server, dataset, partition, pushId))
                        .max()
                        .orElse(0))
                .toArray();
        long total = LongStream.of(sizes).sum();
        for (int partition = 0; partitions > 1 && partition < partitions; partition++) {
            long others = (total - sizes[partition]) / (partitions - 1);
            if (sizes[partition] > TIMES_THE_OTHERS * others
                    && sizes[partition] > TIMES_ITS_LAST_SIZE * servedBytes(dataset, partition)
                    && crowdsMostServers(dataset, partition, pushId)) {
                return Optional.of(AbortCause.newBuilder()
                        .setDatasetId(dataset.getId())
                        .setPushId(pushId)
                        .setFailure(failure(dataset.getSpec(), partition, sizes[partition], others))
                        .build());
            }
        }
        return Optional.empty();
    }

    private boolean crowdsMostServers(Dataset dataset, int partition, long pushId) {
        List<String> servers = liveReplicas(dataset, partition);
        long crowded = servers.stream()
                .filter(server -> arrived(server, dataset, partition, pushId) > membership.freeDiskBytes(server))
                .count();
        return 2 * crowded > servers.size();
    }

    private List<String> liveReplicas(Dataset dataset, int partition) {
        return States.placement(dataset, region, partition).getReplicasList().stream()
                .filter(membership::up)
                .toList();
    }

    private long arrived(String server, Dataset dataset, int partition, long pushId) {
        return membership.replica(server, dataset.getId(), partition).getPushBytesOrDefault(pushId, 0);
    }

    private static long servedBytes(Dataset dataset, int partition) {
        return States.push(dataset, States.currentVersion(dataset).getPushId())
                .map(push -> Partitions.at(push.getManifest().getPartitionsList(), partition)
                        .getBytes())
                .orElse(0L);
    }

    private PushFailure.Builder failure(DatasetSpec spec, int partition, long bytes, long othersBytes) {
        String columns = String.join(",", spec.getKeyColumnsList().subList(0, spec.getPlacingColumns()));
        return PushFailure.newBuilder()
                .setMessage("One value of " + columns + " has too many rows. Partition " + partition + " has reached "
                        + (bytes >> 20) + " MiB, beside " + (othersBytes >> 20) + " MiB for each of the others, and"
                        + " would fill its servers in " + region + ". Count the rows by " + columns
                        + ", and leave that value out or split it");
    }
}
