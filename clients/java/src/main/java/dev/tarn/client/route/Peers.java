package dev.tarn.client.route;

import com.google.common.collect.Maps;
import dev.tarn.client.Lifetime;
import dev.tarn.client.control.ControlView;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Server;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.runtime.Lane;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The servers that this client has had a use for. Any thread may look one up, and never waits for a change of the state. */
public final class Peers {
    /** In a region with no more servers, connecting to all costs less than a first read's handshake. */
    private static final int SMALL_REGION = 16;

    /** So that a command that reads once connects to no other region. */
    private static final long FIRST_SURVEY_MS = 500;

    private static final long SURVEY_PERIOD_MS = 30_000;
    private static final double CLEARLY_FARTHER = 1.2;
    private static final long DISTANCE_NOISE_MS = 2;

    private final String region;
    private final Loop loop;
    private final Supplier<ClusterState> state;
    private final Lifetime lifetime;
    private final Prober prober;
    private final int salt;
    private final Map<String, Peer> byName = new ConcurrentHashMap<>();
    private final Map<String, Latency> latencies = new ConcurrentHashMap<>();
    private final AtomicInteger ids = new AtomicInteger();

    // These belong to the loop.
    private final Set<Peer> inUse = new HashSet<>();
    private Map<String, Server> servers = Map.of();
    private boolean surveying;
    private int surveyFailures;

    /** The salt spreads clients over the servers. */
    public Peers(String region, Loop loop, List<Lane> lanes, ControlView control, Lifetime lifetime, int salt) {
        this.region = region;
        this.loop = loop;
        state = control::state;
        this.lifetime = lifetime;
        this.salt = salt;
        Latency home = new Latency(true);
        latencies.put(region, home);
        prober = new Prober(
                loop,
                lanes,
                peer -> !lifetime.closed() && peer.equals(byName.get(peer.name)),
                home.silence,
                control::callNearestServer);
    }

    /** Null if the cluster has no such server. */
    @Nullable
    Peer named(String name) {
        Peer peer = byName.get(name);
        if (peer != null) {
            return peer;
        }
        Server server = newest(name);
        if (server.getName().isEmpty()) {
            return null;
        }
        boolean remote = !server.getRegion().equals(region);
        Latency latency = latencies.computeIfAbsent(server.getRegion(), unused -> new Latency(false));
        Peer made = new Peer(
                ids.getAndIncrement(), server, remote, latency, suspect -> loop.execute(() -> prober.watch(suspect)));
        made.update(this::newest, loop.nowMs());
        peer = byName.computeIfAbsent(name, unused -> made);
        // Again, in case a change has just passed it by.
        peer.update(this::newest, loop.nowMs());
        return peer;
    }

    private Server newest(String name) {
        return Servers.named(state.get(), name);
    }

    /** Call it on the loop when the state has changed. */
    public void update() {
        Map<String, Server> before = servers;
        servers = Servers.of(state.get());
        if (servers.equals(before)) {
            return;
        }
        for (Peer peer : byName.values()) {
            if (peer.update(this::newest, loop.nowMs()) && inUse.contains(peer)) {
                var unused = prober.connect(peer);
            }
        }
        byName.keySet().retainAll(servers.keySet());
        inUse.removeIf(peer -> !servers.containsKey(peer.name));
        var unused = connectIfSmall();
    }

    public boolean isRegionSmall() {
        return namesIn(region).size() <= SMALL_REGION;
    }

    /** Call it on the loop. */
    public CompletableFuture<Void> connectIfSmall() {
        return connect(isRegionSmall() ? namesIn(region) : List.of());
    }

    /** For a dataset that is read. Call it on the loop. */
    CompletableFuture<Void> use(Collection<String> names) {
        if (!surveying) {
            surveying = true;
            loop.schedule(FIRST_SURVEY_MS, this::survey);
        }
        return connect(names);
    }

    /** Completes once each has answered or failed to. */
    private CompletableFuture<Void> connect(Collection<String> names) {
        List<Peer> peers = new ArrayList<>(
                names.stream().map(this::named).filter(Objects::nonNull).toList());
        Collections.rotate(peers, salt);
        inUse.addAll(peers);
        return CompletableFuture.allOf(peers.stream().map(prober::connect).toArray(CompletableFuture<?>[]::new));
    }

    private List<String> namesIn(String wanted) {
        return Servers.of(state.get()).values().stream()
                .filter(server -> server.getRegion().equals(wanted))
                .map(Server::getName)
                .toList();
    }

    /** Measures the way to each other region, at one of its servers. */
    private void survey() {
        if (lifetime.closed()) {
            return;
        }
        loop.schedule(SURVEY_PERIOD_MS, this::survey);
        for (String other : state.get().getRegionsMap().keySet()) {
            List<String> live =
                    namesIn(other).stream().filter(name -> newest(name).getUp()).toList();
            Peer peer = live.isEmpty() ? null : named(live.get(Math.floorMod(salt + surveyFailures, live.size())));
            if (peer != null && peer.remote) {
                var unused = prober.roundTripMs(peer).thenAcceptAsync(ms -> onSurveyed(peer.latency, ms), loop);
            }
        }
    }

    private void onSurveyed(Latency surveyed, OptionalLong roundTripMs) {
        roundTripMs.ifPresentOrElse(surveyed::setDistance, () -> surveyFailures++);
        Collection<Latency> abroad =
                Maps.filterKeys(latencies, name -> !name.equals(region)).values();
        long nearestMs = abroad.stream().mapToLong(Latency::distanceMs).min().orElseThrow();
        abroad.forEach(way -> way.far = way.distanceMs() > CLEARLY_FARTHER * nearestMs + DISTANCE_NOISE_MS);
    }
}
