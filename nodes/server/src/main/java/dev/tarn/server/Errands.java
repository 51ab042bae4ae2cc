package dev.tarn.server;

import dev.tarn.proto.AbortPush;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.PushFailure;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.server.work.Resources;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * How a server works on a push that has no pusher. The server that leads partition 0 in the first healthy region is in charge,
 * and a replica of each partition does a task. A task that fails is tried again by itself, on the next replica.
 */
record Errands(NodeConfig node, Resources resources, Supplier<ClusterState> states) {
    private static final long COMMAND_TIMEOUT_MS = 30_000;
    static final int TRIES_PER_PARTITION = 3;

    interface Task<T> {
        CompletableFuture<T> run(String address, int partition, int turn);
    }

    ClusterState state() {
        return states.get();
    }

    boolean inCharge(Dataset dataset) {
        return States.healthyRegions(state()).indexOf(node.region()) == 0
                && replica(dataset, 0, 0).equals(Optional.of(node.name()));
    }

    /** Completes with the results by partition. */
    <T> CompletableFuture<List<T>> inEachPartition(Dataset dataset, long pushId, int atOnce, Task<T> task) {
        return inPartitions(dataset, Partitions.count(dataset), pushId, atOnce, task);
    }

    /** The same in the first so many. */
    <T> CompletableFuture<List<T>> inPartitions(Dataset dataset, int count, long pushId, int atOnce, Task<T> task) {
        List<CompletableFuture<T>> parts = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            int partition = i;
            CompletableFuture<?> turn = i < atOnce ? CompletableFuture.completedFuture(true) : parts.get(i - atOnce);
            parts.add(turn.thenCompose(_ -> attempt(dataset.getId(), pushId, partition, 0, task)));
        }
        return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> parts.stream().map(CompletableFuture::join).toList());
    }

    private <T> CompletableFuture<T> attempt(long datasetId, long pushId, int partition, int turn, Task<T> task) {
        ClusterState latest = state();
        String server = States.dataset(latest, datasetId)
                .flatMap(now -> replica(now, partition, turn))
                .orElseThrow(() -> new TarnException(ErrorCode.UNAVAILABLE, "A partition has no replica"));
        return task.run(Servers.named(latest, server).getAddress(), partition, turn)
                .exceptionallyCompose(failure -> turn + 1 < TRIES_PER_PARTITION && isRunning(datasetId, pushId)
                        ? attempt(datasetId, pushId, partition, turn + 1, task)
                        : CompletableFuture.failedFuture(failure));
    }

    private boolean isRunning(long datasetId, long pushId) {
        return States.dataset(state(), datasetId)
                .flatMap(now -> States.push(now, pushId))
                .map(States::running)
                .orElse(true);
    }

    /** The leader for turn 0, and then round the others. */
    private Optional<String> replica(Dataset dataset, int partition, int turn) {
        List<String> line = States.placement(dataset, node.region(), partition).getReplicasList();
        return line.isEmpty() ? Optional.empty() : Optional.of(line.get(turn % line.size()));
    }

    CompletableFuture<Reply> call(String address, Call.Builder call, long timeoutMs) {
        return resources.live().transport().call(address, call.build(), timeoutMs);
    }

    CompletableFuture<Reply> send(Dataset dataset, Command.Builder command) {
        command.setDataset(dataset.getSpec().getName()).setDatasetId(dataset.getId());
        String controller = state().getRegionsOrThrow(node.region()).getControllerAddress();
        return call(controller, Call.newBuilder().setCommand(command), COMMAND_TIMEOUT_MS);
    }

    CompletableFuture<Reply> abort(Dataset dataset, long pushId, String reason) {
        PushFailure.Builder failure = PushFailure.newBuilder().setMessage(reason);
        return send(
                dataset,
                Command.newBuilder()
                        .setAbortPush(AbortPush.newBuilder().setPushId(pushId).setFailure(failure)));
    }
}
