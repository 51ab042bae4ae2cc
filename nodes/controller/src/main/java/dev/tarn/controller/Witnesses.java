package dev.tarn.controller;

import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Reply;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.ControlFold;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Snapshots;
import dev.tarn.protocol.runtime.Transport;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the control log outside the log itself, by which a controller tells a lost log from a new one, and
 * finds what it has lost.
 *
 * @param lastSeen how far this controller had followed the log before it started, or nowhere
 * @param servers those to ask, by region
 */
public record Witnesses(
        LogPosition lastSeen,
        List<List<NodeConfig>> servers,
        @Nullable Transport transport) {
    static final Witnesses NONE = new Witnesses(LogPosition.getDefaultInstance(), List.of(), null);

    private static final int SERVERS_PER_REGION = 16;
    private static final long TIMEOUT_MS = 2_000;
    private static final long FETCH_TIMEOUT_MS = 20_000;

    /** A server that holds a control state, and where that stands. */
    record Witness(NodeConfig server, StateUpdate standing) {}

    static Witnesses of(LogPosition lastSeen, ClusterConfig cluster, Transport transport) {
        return new Witnesses(
                lastSeen,
                cluster.regions().stream()
                        .map(region -> cluster.nodes(Role.SERVER, region).stream()
                                .limit(SERVERS_PER_REGION)
                                .toList())
                        .filter(inRegion -> !inRegion.isEmpty())
                        .toList(),
                transport);
    }

    /** @param conclusive half of the servers in most regions have answered. Silence proves nothing */
    record Survey(List<Witness> holders, boolean conclusive) {}

    CompletableFuture<Survey> ask() {
        return StreamMarks.all(servers.stream()
                        .map(region ->
                                StreamMarks.all(region.stream().map(this::ask).toList()))
                        .toList())
                .thenApply(regions -> {
                    List<Witness> holders = regions.stream()
                            .flatMap(List::stream)
                            .flatMap(Optional::stream)
                            .filter(witness -> witness.standing().getNextOffset() > 0)
                            .toList();
                    long heard = regions.stream()
                            .filter(answers -> 2
                                            * answers.stream()
                                                    .filter(Optional::isPresent)
                                                    .count()
                                    >= answers.size())
                            .count();
                    return new Survey(holders, regions.isEmpty() || 2 * heard > regions.size());
                });
    }

    private CompletableFuture<Optional<Witness>> ask(NodeConfig server) {
        return sync(server, Long.MAX_VALUE, TIMEOUT_MS)
                .handle((standing, failure) ->
                        failure == null ? Optional.of(new Witness(server, standing)) : Optional.empty());
    }

    CompletableFuture<ClusterState> stateOf(Witness witness) {
        return sync(witness.server(), 0, FETCH_TIMEOUT_MS).thenApply(Snapshots::stateAfter);
    }

    private CompletableFuture<StateUpdate> sync(NodeConfig server, long from, long timeoutMs) {
        // The position of one who holds no state fits every history.
        Call call = Call.newBuilder()
                .setSyncState(
                        SyncState.newBuilder().setNextOffset(from).setPosition(Lineage.position(ControlFold.EMPTY)))
                .build();
        return Objects.requireNonNull(transport)
                .call(server.address(), call, timeoutMs)
                .thenApply(Reply::getStateUpdate);
    }
}
