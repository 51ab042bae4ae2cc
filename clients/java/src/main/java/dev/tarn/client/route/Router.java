package dev.tarn.client.route;

import dev.tarn.client.Session;
import dev.tarn.client.control.ControlView;
import dev.tarn.client.session.Horizons;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import dev.tarn.protocol.state.StateFollower;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link Route} for each dataset that has been used. A change of the control state costs the next read the same few
 * steps in a cluster of any size: servers' flags are in their {@link Peer}, and a route finds its partitions' replicas one by one.
 */
@SuppressWarnings("ReferenceEquality") // States share what hasn't changed, and comparing contents is slow.
public final class Router {
    public final String region;

    private final long seed;
    private final Loop loop;
    private final Peers peers;
    private final StateFollower follower;
    private final Map<String, Route> routes = new ConcurrentHashMap<>();

    public Router(String region, Loop loop, Peers peers, ControlView control, long seed) {
        this.seed = seed;
        this.loop = loop;
        follower = control.follower;
        this.region = region;
        this.peers = peers;
    }

    public @Nullable Route find(String name) {
        Route route = routes.get(name);
        return route != null && route.checked == follower.state() ? route : refresh(name);
    }

    public Route require(String name) {
        Route route = find(name);
        if (route == null) {
            throw new TarnException(ErrorCode.NOT_FOUND, "There is no dataset named " + name);
        }
        return route;
    }

    /** As a read from the servers does, or the token of a session that makes none would never be shortened. */
    public void offerHorizon(Session session, Dataset dataset) {
        Route route = dataset.hasHorizon() ? find(dataset.getSpec().getName()) : null;
        if (route != null) {
            route.horizons.offerTo(session, route.dataset, loop.nowMs());
        }
    }

    /** Completes once each of the dataset's servers in our region has answered or failed to. */
    public CompletableFuture<Void> connect(Route route) {
        CompletableFuture<Void> connected = route.connected;
        if (connected == null) {
            connected = CompletableFuture.completedFuture(route).thenComposeAsync(this::connectOnLoop, loop);
            route.connected = connected;
        }
        return connected;
    }

    private CompletableFuture<Void> connectOnLoop(Route route) {
        Set<String> servers = new LinkedHashSet<>();
        for (int partition = 0; partition < Partitions.read(route.dataset); partition++) {
            // Not through the route, which would find every partition's replicas again after each change.
            servers.addAll(States.placement(route.dataset, region, partition).getReplicasList());
        }
        route.load()
                .setServers(
                        servers.size(),
                        States.placement(route.dataset, region, 0).getReplicasCount());
        return peers.use(servers);
    }

    /** The last time at which the route's version is known to have been current, or Freshness.NEVER. */
    public long currentAsOfMs(Route route, long version) {
        Route latest = find(route.dataset.getSpec().getName());
        if (latest == null || latest.dataset.getId() != route.dataset.getId()) {
            return Freshness.NEVER;
        }
        return States.currentVersion(latest.dataset).getNumber() == version
                ? latest.checkedAsOfMs
                : latest.currentAsOfMs.getOrDefault(version, Freshness.NEVER);
    }

    /** The last time at which something that is true of the route's dataset is known to have been so. */
    public long lastTrueMs(Route route, Predicate<Dataset> fact) {
        // Read first, so that it can't belong to a newer state.
        long asOfMs = follower.freshness().asOfMs();
        Route latest = find(route.dataset.getSpec().getName());
        return latest != null && latest.dataset.getId() == route.dataset.getId() && fact.test(latest.dataset)
                ? asOfMs
                : route.checkedAsOfMs;
    }

    /** Call it on the loop when the state has changed. */
    public void update() {
        routes.keySet().stream().sorted().forEach(this::find);
        peers.update();
    }

    private synchronized @Nullable Route refresh(String name) {
        // Read first, so that it can't belong to a newer state.
        long asOfMs = follower.freshness().asOfMs();
        ClusterState state = follower.state();
        Dataset recorded = States.dataset(state, name).orElse(null);
        if (recorded == null) {
            routes.remove(name);
            return null;
        }
        Route route = routes.get(name);
        if (route == null || route.recorded != recorded) {
            route = build(recorded, route != null && route.dataset.getId() == recorded.getId() ? route : null);
        }
        route.known.update(state, recorded.getId());
        route.checkedAsOfMs = asOfMs;
        route.checked = state;
        routes.put(name, route);
        return route;
    }

    private Route build(Dataset recorded, @Nullable Route before) {
        Dataset dataset = States.asServedIn(recorded, region);
        if (before == null) {
            return new Route(
                    recorded,
                    dataset,
                    new KnownReplicas(peers, region, loop.nowMs()),
                    Map.of(),
                    versions(null, dataset),
                    new Horizons(),
                    null);
        }
        boolean samePlaces = dataset.getPlacementsCount() == before.dataset.getPlacementsCount()
                && Partitions.placed(dataset) == Partitions.placed(before.dataset)
                && Partitions.read(dataset) == Partitions.read(before.dataset)
                && dataset.getPlacementsMap().entrySet().stream()
                        .allMatch(placed -> placed.getValue()
                                == before.dataset.getPlacementsMap().get(placed.getKey()));
        return new Route(
                recorded,
                dataset,
                before.known,
                history(before, dataset),
                versions(before, dataset),
                before.horizons,
                samePlaces ? before : null);
    }

    private static Map<Long, Long> history(Route old, Dataset dataset) {
        Map<Long, Long> history = new HashMap<>(old.currentAsOfMs);
        history.put(States.currentVersion(old.dataset).getNumber(), old.checkedAsOfMs);
        history.keySet()
                .retainAll(dataset.getVersionsList().stream()
                        .map(Version::getNumber)
                        .toList());
        return history;
    }

    private VersionChoice versions(@Nullable Route before, Dataset dataset) {
        long current = States.currentVersion(dataset).getNumber();
        if (before == null || current < States.currentVersion(before.dataset).getNumber()) {
            return new VersionChoice(current, seed + dataset.getId());
        }
        VersionChoice versions = before.versions;
        versions.learn(current, loop.nowMs());
        if (States.currentVersion(dataset).getRollback()) {
            versions.dropSpread(loop.nowMs());
        }
        long named = versions.named(loop.nowMs());
        if (named < current && States.version(dataset, named).isEmpty()) {
            versions.nameNewest();
        }
        return versions;
    }
}
