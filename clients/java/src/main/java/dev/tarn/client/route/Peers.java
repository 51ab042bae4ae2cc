package dev.tarn.client.route;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Server;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.runtime.Lane;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The servers that this client knows. It probes those under suspicion, so that no request has to find them well. */
public final class Peers {
    public static final long PROBE_PERIOD_MS = 20;
    private static final long PROBE_TIMEOUT_MS = 1000;
    /** A get of no keys from no dataset. It takes the same path as a real one, and any answer shows life. */
    private static final GetRequest PROBE = new GetRequest(0, 0, new byte[0][], new long[0], 0, null);

    private final String region;
    private final Loop loop;
    private final List<Lane> lanes;
    private final Map<String, Peer> byAddress = new LinkedHashMap<>();
    private final Map<String, Latency> latencies = new HashMap<>();
    private Set<String> inService = Set.of();
    private int nextId;

    public Peers(String region, Loop loop, List<Lane> lanes) {
        this.region = region;
        this.loop = loop;
        this.lanes = lanes;
    }

    synchronized Peer of(Server server) {
        Latency latency = latencies.computeIfAbsent(server.getRegion(), name -> new Latency(name.equals(region)));
        return byAddress.computeIfAbsent(server.getAddress(), address -> new Peer(nextId++, address, latency));
    }

    /** Forgets servers that have left, and starts afresh with those of our region that enter service. */
    synchronized void update(ClusterState state) {
        byAddress
                .keySet()
                .retainAll(Servers.of(state).values().stream()
                        .map(Server::getAddress)
                        .collect(Collectors.toSet()));
        Set<String> wasInService = inService;
        inService = new HashSet<>();
        for (Server server : localServers(state)) {
            if (!server.getDrained()) {
                inService.add(server.getAddress());
                if (!wasInService.contains(server.getAddress())) {
                    of(server).enterService();
                }
            }
        }
        loop.execute(this::probeSuspects);
    }

    /** Completes once each server of our region has answered a probe or failed to. */
    public CompletableFuture<Void> greet(ClusterState state) {
        return CompletableFuture.allOf(
                localServers(state).stream().map(server -> probe(of(server))).toArray(CompletableFuture<?>[]::new));
    }

    public void probeSuspects() {
        List<Peer> due = new ArrayList<>();
        long nowMs = loop.nowMs();
        synchronized (this) {
            for (Peer peer : byAddress.values()) {
                peer.suspectIfSilent(nowMs);
                if (peer.startProbe(nowMs)) {
                    due.add(peer);
                }
            }
        }
        due.forEach(this::probe);
    }

    /** On every lane, since each may have a connection of its own to open. */
    private CompletableFuture<?> probe(Peer peer) {
        long sentMs = loop.nowMs();
        List<CompletableFuture<Boolean>> answers = lanes.stream()
                .map(lane -> lane.get(peer.address, PROBE, PROBE_TIMEOUT_MS)
                        .handle((reply, failure) ->
                                failure == null || TarnException.from(failure).code() != ErrorCode.UNAVAILABLE))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> peer.probed(answers.stream().allMatch(CompletableFuture::join), sentMs, loop.nowMs()));
    }

    private List<Server> localServers(ClusterState state) {
        return States.servers(state, region).stream().filter(Server::getUp).toList();
    }
}
