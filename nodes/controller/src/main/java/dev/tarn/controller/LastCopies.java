package dev.tarn.controller;

import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LogFault;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lets no command give up a replica that may have the last copy of what the log has lost. The log holds such a partition
 * back, so a heartbeat that it saves shows that the replica can be spared.
 */
record LastCopies(Loop loop, Log log) {
    private static final long MARK_TIMEOUT_MS = 8_000;

    /** Fails with CONFLICT unless each replica that the change gives up can be spared. Call it on the loop. */
    CompletableFuture<?> requireKept(ClusterState before, ClusterState after) {
        return StreamMarks.all(before.getDatasetsMap().values().stream()
                // A stream that is gone takes no heartbeat, and no acceptance either.
                .filter(dataset ->
                        dataset.getStreamed() && dataset.getLogFault().getKind() != LogFault.Kind.STREAM_LOST)
                .map(dataset -> requireWhole(before, dataset, reduced(before, after, dataset)))
                .toList());
    }

    /** The partitions that lose a replica. */
    private static List<Integer> reduced(ClusterState before, ClusterState after, Dataset dataset) {
        Dataset changed = after.getDatasetsOrThrow(dataset.getSpec().getName());
        boolean fewer = States.replicas(changed.getSpec()) < States.replicas(dataset.getSpec());
        return IntStream.range(0, Partitions.placed(dataset))
                .filter(partition -> fewer
                        || dataset.getPlacementsMap().keySet().stream()
                                .map(region -> States.placement(dataset, region, partition))
                                .flatMap(line ->
                                        Stream.concat(line.getReplicasList().stream(), line.getJoiningList().stream()))
                                .anyMatch(server -> Servers.has(before, server) && !Servers.has(after, server)))
                .map(partition -> Partitions.inStream(dataset, partition))
                .distinct()
                .boxed()
                .toList();
    }

    private CompletableFuture<Boolean> requireWhole(ClusterState state, Dataset dataset, List<Integer> partitions) {
        if (!partitions.isEmpty() && States.lossReported(state, dataset.getId())) {
            return CompletableFuture.failedFuture(
                    refusal(dataset, "Its log has lost records. Export it, and then use `tarn dataset accept-loss`"));
        }
        byte[] heartbeat = StreamMarks.heartbeat(dataset);
        CompletableFuture<List<Long>> saved = StreamMarks.all(partitions.stream()
                .map(partition -> log.append(Topic.stream(dataset), partition, heartbeat))
                .toList());
        Loop.Timer timer = loop.schedule(
                MARK_TIMEOUT_MS,
                () -> saved.completeExceptionally(new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "Its stream saves nothing now, so the log can't show that it has them. See `tarn status`")));
        return saved.handleAsync(
                (_, failure) -> {
                    timer.cancel();
                    if (failure != null) {
                        throw refusal(dataset, TarnException.from(failure).getMessage());
                    }
                    return true;
                },
                loop);
    }

    private static TarnException refusal(Dataset dataset, String cause) {
        return new TarnException(
                ErrorCode.CONFLICT,
                "That would give up replicas of " + dataset.getSpec().getName()
                        + ", which may have the only copy of saved writes. " + cause);
    }
}
