package dev.tarn.controller;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.tarn.log.Log;
import dev.tarn.log.LogRecord;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Nothing;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.FeedRules;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out whether a loss has taken records that the feeds' marks {@linkplain FeedRules#neededBelow need}. The log's length can't show that
 * once heartbeats have filled their offsets. But those are of a later epoch than the last record of a replica that has halted over the loss.
 */
record LostMarks(Loop loop, Transport transport, Log log) {
    private static final long TIMEOUT_MS = 3_000;
    private static final Call DESCRIBE =
            Call.newBuilder().setDescribeServer(Nothing.getDefaultInstance()).build();

    /** Ask on the loop, before the acceptance makes the replicas forget what they had. The dataset is as it will be afterward. */
    CompletableFuture<Boolean> find(ClusterState state, Dataset dataset) {
        if (dataset.getFeedsCount() == 0) {
            return completedFuture(false);
        }
        return halted(state, dataset)
                .thenComposeAsync(
                        halted -> {
                            Map<Integer, Integer> epochs = halted.stream()
                                    .collect(toMap(
                                            ReplicaReport::getStreamPartition, ReplicaReport::getEpoch, Math::min));
                            if (epochs.isEmpty()) {
                                return completedFuture(States.lossReported(state, dataset.getId()));
                            }
                            return StreamMarks.all(epochs.entrySet().stream()
                                            .map(entry -> isReplaced(dataset, entry.getKey(), entry.getValue()))
                                            .toList())
                                    .thenApply(replaced -> replaced.contains(true));
                        },
                        loop);
    }

    private CompletableFuture<List<ReplicaReport>> halted(ClusterState state, Dataset dataset) {
        return StreamMarks.all(Servers.of(state).values().stream()
                        .filter(Server::getUp)
                        .map(Server::getAddress)
                        .map(address -> transport
                                .call(address, DESCRIBE, TIMEOUT_MS)
                                .exceptionally(_ -> Reply.getDefaultInstance()))
                        .toList())
                .thenApply(replies -> replies.stream()
                        .flatMap(reply -> reply.getServerReport().getReplicasList().stream())
                        .filter(replica -> replica.getDatasetId() == dataset.getId() && replica.getLogLost())
                        .toList());
    }

    /** Also true if the log doesn't give the record. */
    private CompletableFuture<Boolean> isReplaced(Dataset dataset, int partition, int lastEpoch) {
        long needed = FeedRules.neededBelow(dataset, partition);
        if (needed == 0) {
            return completedFuture(false);
        }
        Log.Cursor cursor = log.open(
                Topic.stream(dataset), partition, Math.max(needed - 1, dataset.getTrim(partition)), LogRecord.NO_EPOCH);
        CompletableFuture<Boolean> replaced = cursor.next()
                .handle((records, failure) ->
                        failure != null || records.getFirst().epoch() > lastEpoch);
        loop.schedule(TIMEOUT_MS, () -> replaced.complete(true));
        return replaced.whenComplete((_, _) -> cursor.close());
    }
}
