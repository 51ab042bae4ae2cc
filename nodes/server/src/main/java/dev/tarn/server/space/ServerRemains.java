package dev.tarn.server.space;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.log.StreamMarks;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.FindRemains;
import dev.tarn.protocol.control.PurgeGoals;
import dev.tarn.protocol.control.States;
import dev.tarn.server.host.Host;
import dev.tarn.server.host.HostedReplica;
import dev.tarn.server.host.HostedStream;
import dev.tarn.server.host.Replicas;
import dev.tarn.server.space.ServerDisk.Stored;
import dev.tarn.server.work.Activity;
import dev.tarn.store.io.Trash;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Looks through a server's folders for rows of a dataset that the control state no longer needs. Call it on the loop. */
public record ServerRemains(Host host, Activity activity, Replicas replicas, PurgeGoals goals) {
    /** Says what it found first, or "". */
    public CompletableFuture<String> find(FindRemains call) {
        ClusterState state = host.state().get();
        Optional<Dataset> dataset = States.dataset(state, call.getDatasetId());
        if (state.getNextOffset() < call.getControlOffset() || dataset.isEmpty()) {
            return completedFuture("its control state is behind");
        }
        return activity.call(host.resources().slowWork(), host.disk()::replicas)
                .thenComposeAsync(
                        found -> find(call, dataset.get(), found),
                        host.resources().loop())
                .thenApply(remains -> remains.stream()
                        .filter(what -> !what.isEmpty())
                        .findFirst()
                        .orElse(Trash.isEmpty() ? "" : "it is freeing deleted files"));
    }

    private CompletableFuture<List<String>> find(FindRemains call, Dataset dataset, List<Stored> all) {
        List<Stored> found = all.stream()
                .filter(stored -> stored.id().datasetId() == dataset.getId())
                .toList();
        PurgeGoals.Goal goal = goals.of(
                call,
                host.state().get(),
                dataset,
                found.stream()
                        .flatMap(stored -> Stream.concat(stored.pushes().stream(), stored.spares().stream()))
                        .toList(),
                all.stream().map(stored -> stored.id().datasetId()).toList());
        if (all.stream().anyMatch(stored -> goal.datasets().contains(stored.id().datasetId()))) {
            return completedFuture(List.of("it has yet to remove a deleted dataset's files"));
        }
        return StreamMarks.all(found.stream().map(stored -> find(goal, stored)).toList());
    }

    private CompletableFuture<String> find(PurgeGoals.Goal goal, Stored stored) {
        HostedReplica replica = replicas.get(stored.id()).orElse(null);
        HostedStream stream = replica == null ? null : replica.hostedStream().orElse(null);
        if (replica == null || stream == null || replica.halted()) {
            return completedFuture("it keeps a replica that it doesn't serve");
        }
        if (!Collections.disjoint(goal.pushes(), stored.pushes())
                || !stored.spares().stream()
                        .filter(goal.pushes()::contains)
                        .allMatch(push -> replicas.spares().isWiped(stored.id(), push))
                || !stream.deltas.isSettled()) {
            return completedFuture("it has yet to delete a version's files");
        }
        long trim = goal.trim().get(replica.streamPartition());
        return replica.jobs()
                .use(
                        replica.activity(),
                        host.resources().slowWork(),
                        () -> stream.store().keepsEntriesBelow(trim))
                .thenApply(keeps -> keeps ? "it has yet to delete trimmed writes" : "");
    }
}
