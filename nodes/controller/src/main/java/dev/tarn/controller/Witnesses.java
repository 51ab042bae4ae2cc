package dev.tarn.controller;

import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.runtime.Transport;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * What is known of the control log outside the log itself, by which a controller tells a lost log from a new one.
 *
 * @param lastSeen how far this controller had followed the log before it started, or nowhere
 * @param serverWithState finds the name of a server that holds a control state, if one answers soon. Silence proves nothing, so it
 *     fails with UNAVAILABLE if too few answer
 */
public record Witnesses(LogPosition lastSeen, Supplier<CompletableFuture<Optional<String>>> serverWithState) {
    static final Witnesses NONE =
            new Witnesses(LogPosition.getDefaultInstance(), () -> CompletableFuture.completedFuture(Optional.empty()));

    private static final int SERVERS_PER_REGION = 16;
    private static final long TIMEOUT_MS = 2_000;

    static Witnesses of(LogPosition lastSeen, ClusterConfig cluster, Transport transport) {
        return new Witnesses(lastSeen, () -> askServers(cluster, transport));
    }

    private static CompletableFuture<Optional<String>> askServers(ClusterConfig cluster, Transport transport) {
        Call call = Call.newBuilder()
                .setSyncState(SyncState.newBuilder().setNextOffset(Long.MAX_VALUE))
                .build();
        CompletableFuture<Optional<String>> first = new CompletableFuture<>();
        List<CompletableFuture<Boolean>> regionsHeard = cluster.regions().stream()
                .map(region -> cluster.nodes(Role.SERVER, region).stream()
                        .limit(SERVERS_PER_REGION)
                        .map(server -> transport
                                .call(server.address(), call, TIMEOUT_MS)
                                .handle((reply, failure) -> {
                                    if (failure == null
                                            && reply.getStateUpdate().getNextOffset() > 0) {
                                        first.complete(Optional.of(server.name()));
                                    }
                                    return failure == null;
                                }))
                        .toList())
                .filter(answers -> !answers.isEmpty())
                .map(answers -> StreamMarks.all(answers)
                        .thenApply(heard -> 2 * Collections.frequency(heard, true) >= heard.size()))
                .toList();
        StreamMarks.all(regionsHeard).thenAccept(heard -> {
            if (heard.isEmpty() || 2 * Collections.frequency(heard, true) > heard.size()) {
                first.complete(Optional.empty());
            } else {
                first.completeExceptionally(new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "There is none yet. It is founded once half of the servers in most regions say that they know"
                                + " of no earlier one"));
            }
        });
        return first;
    }
}
