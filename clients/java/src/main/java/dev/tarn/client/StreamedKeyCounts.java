package dev.tarn.client;

import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How many keys some datasets' streams have, as their partitions' leaders say. */
public final class StreamedKeyCounts {
    private static final long TIMEOUT_MS = 2_000;

    private record Partition(long datasetId, int number) {}

    /** Of each partition, the report of the replica that is furthest. */
    private final Map<Partition, ReplicaReport> reports = new ConcurrentHashMap<>();

    private StreamedKeyCounts() {}

    /** Never fails. A server that doesn't answer is left out. */
    static CompletableFuture<StreamedKeyCounts> ask(
            Transport transport, ClusterState state, Collection<Dataset> datasets) {
        StreamedKeyCounts keys = new StreamedKeyCounts();
        Call call = Call.newBuilder()
                .setDescribeServer(Nothing.getDefaultInstance())
                .build();
        CompletableFuture<?>[] calls = datasets.stream()
                .filter(Dataset::getStreamed)
                .flatMap(dataset -> leaders(state, dataset))
                .distinct()
                .map(address -> transport
                        .call(address, call, TIMEOUT_MS)
                        .thenAccept(reply ->
                                reply.getServerReport().getReplicasList().forEach(keys::add)))
                .toArray(CompletableFuture<?>[]::new);
        return CompletableFuture.allOf(calls).handle((done, failure) -> keys);
    }

    private static Stream<String> leaders(ClusterState state, Dataset dataset) {
        return States.healthyRegions(state).stream()
                .flatMap(region -> IntStream.range(0, Partitions.count(dataset))
                        .mapToObj(partition -> States.placement(dataset, region, partition)))
                .flatMap(placement -> placement.getReplicasList().stream().limit(1))
                .map(name -> Servers.named(state, name))
                .filter(Server::getUp)
                .map(Server::getAddress);
    }

    private void add(ReplicaReport report) {
        reports.merge(
                new Partition(report.getDatasetId(), report.getPartition()),
                report,
                (one, other) -> one.getPosition() >= other.getPosition() ? one : other);
    }

    public long of(Dataset dataset) {
        return atMost(dataset, dataset.getTrimList());
    }

    /** Counts each record below the cut that no replica has applied yet as one more key. */
    public long atMost(Dataset dataset, List<Long> cut) {
        long keys = 0;
        for (int partition = 0; partition < Partitions.count(dataset); partition++) {
            ReplicaReport report =
                    reports.getOrDefault(new Partition(dataset.getId(), partition), ReplicaReport.getDefaultInstance());
            int inStream = Partitions.inStream(dataset, partition);
            long applied = Math.max(report.getPosition(), Partitions.at(dataset.getTrimList(), partition));
            keys += report.getStreamedKeys()
                    + Math.max(
                            0,
                            Generations.offset(dataset, inStream, cut.get(inStream))
                                    - Generations.offset(dataset, inStream, applied));
        }
        return keys;
    }
}
