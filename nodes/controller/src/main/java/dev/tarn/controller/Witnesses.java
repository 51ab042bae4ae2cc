package dev.tarn.controller;

import static java.util.stream.Collectors.averagingInt;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Maps;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.LogPosition;
import dev.tarn.proto.Reply;
import dev.tarn.proto.Server;
import dev.tarn.proto.StateUpdate;
import dev.tarn.proto.SyncState;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.Role;
import dev.tarn.protocol.control.Lineage;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.runtime.Transport;
import dev.tarn.protocol.state.Snapshots;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What is known of the control log outside the log itself, by which a controller tells a lost log from a new one, and
 * finds what it has lost.
 *
 * @param lastSeen how far this controller had followed the log before it started, or nowhere
 * @param servers those to ask
 */
public record Witnesses(
        LogPosition lastSeen,
        List<Server> servers,
        @Nullable Transport transport) {
    static final Witnesses NONE = new Witnesses(LogPosition.getDefaultInstance(), List.of(), null);

    private static final int SERVERS_PER_REGION = 16;
    private static final long TIMEOUT_MS = 2_000;
    private static final long FETCH_TIMEOUT_MS = 20_000;

    /** A server that holds a control state, and where that stands. */
    record Witness(Server server, StateUpdate standing) {}

    static Witnesses of(LogPosition lastSeen, ClusterConfig cluster, Transport transport) {
        return new Witnesses(
                lastSeen,
                cluster.regions().stream()
                        .flatMap(region ->
                                cluster.nodes(Role.SERVER, region).stream().limit(SERVERS_PER_REGION))
                        .map(node -> Server.newBuilder()
                                .setName(node.name())
                                .setRegion(node.region())
                                .setAddress(node.address())
                                .build())
                        .toList(),
                transport);
    }

    /** With the state's servers too. Any of them may have read the furthest, and a cluster file needn't list them. */
    Witnesses with(ClusterState state) {
        if (transport == null) {
            return this;
        }
        Map<String, Server> all = new TreeMap<>(Maps.uniqueIndex(servers, Server::getName));
        all.putAll(Servers.of(state));
        return new Witnesses(lastSeen, List.copyOf(all.values()), transport);
    }

    /** @param answered for each server that was asked, whether it has */
    record Survey(List<Witness> holders, Map<Server, Boolean> answered) {
        /** Whether half of the servers in most regions have answered, less those that the state has removed. Silence proves nothing. */
        boolean isConclusive(ClusterState state) {
            Collection<Double> shares = answered.entrySet().stream()
                    .filter(asked -> !States.removed(state, asked.getKey().getName()))
                    .collect(groupingBy(
                            asked -> asked.getKey().getRegion(), averagingInt(asked -> asked.getValue() ? 1 : 0)))
                    .values();
            return shares.isEmpty()
                    || 2 * shares.stream().filter(share -> share >= 0.5).count() > shares.size();
        }
    }

    CompletableFuture<Survey> ask() {
        Map<Server, CompletableFuture<Optional<Witness>>> answers = Maps.toMap(servers, this::ask);
        return StreamMarks.all(List.copyOf(answers.values()))
                .thenApply(all -> new Survey(
                        all.stream()
                                .flatMap(Optional::stream)
                                .filter(witness -> witness.standing().getNextOffset() > 0)
                                .toList(),
                        Maps.transformValues(answers, answer -> answer.join().isPresent())));
    }

    private CompletableFuture<Optional<Witness>> ask(Server server) {
        return sync(server, Long.MAX_VALUE, TIMEOUT_MS)
                .handle((standing, failure) ->
                        failure == null ? Optional.of(new Witness(server, standing)) : Optional.empty());
    }

    CompletableFuture<ClusterState> stateOf(Witness witness) {
        return sync(witness.server(), 0, FETCH_TIMEOUT_MS).thenApply(Snapshots::stateAfter);
    }

    private CompletableFuture<StateUpdate> sync(Server server, long from, long timeoutMs) {
        // The position of one who holds no state fits every history.
        Call call = Call.newBuilder()
                .setSyncState(
                        SyncState.newBuilder().setNextOffset(from).setPosition(Lineage.position(ControlFold.EMPTY)))
                .build();
        return Objects.requireNonNull(transport)
                .call(server.getAddress(), call, timeoutMs)
                .thenApply(Reply::getStateUpdate);
    }
}
