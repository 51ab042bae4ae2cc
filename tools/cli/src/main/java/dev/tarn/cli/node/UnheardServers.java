package dev.tarn.cli.node;

import com.google.common.collect.Maps;
import dev.tarn.proto.Call;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Reply;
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
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the servers that can't show how far they have read the control log. It needs neither the log nor a controller. */
final class UnheardServers {
    private static final long TIMEOUT_MS = 3_000;

    private UnheardServers() {}

    /** Of those in the cluster file, and in the furthest state that one of those holds. */
    static List<String> of(ClusterConfig cluster, Transport transport) {
        Map<String, String> addresses = new HashMap<>();
        cluster.nodes(Role.SERVER).forEach(server -> addresses.put(server.name(), server.address()));
        Map<String, CompletableFuture<Optional<StateUpdate>>> answers =
                new HashMap<>(Maps.transformValues(addresses, address -> sync(transport, address, Long.MAX_VALUE)));
        ClusterState furthest = answers.entrySet().stream()
                .filter(answer -> answer.getValue()
                        .join()
                        .filter(held -> held.getNextOffset() > 0)
                        .isPresent())
                .max(Comparator.comparingLong(
                        answer -> answer.getValue().join().orElseThrow().getNextOffset()))
                .map(answer -> addresses.get(answer.getKey()))
                .flatMap(address -> sync(transport, address, 0).join())
                .map(Snapshots::stateAfter)
                .orElse(ControlFold.EMPTY);
        Servers.of(furthest).forEach((name, server) -> {
            var _ = answers.computeIfAbsent(name, _ -> sync(transport, server.getAddress(), Long.MAX_VALUE));
        });
        return Maps.filterValues(answers, answer -> answer.join().isEmpty()).keySet().stream()
                .filter(name -> !States.removed(furthest, name))
                .sorted()
                .toList();
    }

    private static CompletableFuture<Optional<StateUpdate>> sync(Transport transport, String address, long from) {
        Call call = Call.newBuilder()
                .setSyncState(
                        SyncState.newBuilder().setNextOffset(from).setPosition(Lineage.position(ControlFold.EMPTY)))
                .build();
        return transport
                .call(address, call, TIMEOUT_MS)
                .handle((reply, _) -> Optional.ofNullable(reply).map(Reply::getStateUpdate));
    }
}
