package dev.tarn.client;

import dev.tarn.client.Route.Replica;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Server;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.StateFollower;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Route} for each dataset that has been read. Looking one up takes no lock. */
final class Router {
    private final String region;
    private final Peers peers;
    private final StateFollower follower;
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private volatile ClusterState state = ClusterState.getDefaultInstance();
    private volatile long freshAsOfMs = Freshness.NEVER;

    Router(String region, Peers peers, StateFollower follower) {
        this.follower = follower;
        this.region = region;
        this.peers = peers;
    }

    @SuppressWarnings("ReferenceEquality") // Each change makes a new state, and comparing contents is slow.
    @Nullable
    Route find(String name) {
        if (follower.state() != state) {
            update();
        }
        Route route = routes.get(name);
        return route != null ? route : open(name);
    }

    private synchronized @Nullable Route open(String name) {
        Dataset dataset = state.getDatasetsMap().get(name);
        return dataset == null ? null : routes.computeIfAbsent(name, unused -> build(state, dataset, Map.of()));
    }

    /** The last time at which the route's version is known to have been current, or Freshness.NEVER. */
    long currentAsOfMs(Route route, long version) {
        // Read first: it then can't belong to a newer state than the route that is checked below.
        long stateAsOfMs = freshAsOfMs;
        Route latest = routes.get(route.dataset.getSpec().getName());
        if (latest == null || latest.dataset.getId() != route.dataset.getId()) {
            return Freshness.NEVER;
        }
        return States.currentVersion(latest.dataset).getNumber() == version
                ? stateAsOfMs
                : latest.currentAsOfMs.getOrDefault(version, Freshness.NEVER);
    }

    synchronized void update() {
        long nextFreshAsOfMs = follower.freshness().asOfMs();
        ClusterState next = follower.state();
        ClusterState previous = state;
        boolean serversChanged = !next.getServersMap().equals(previous.getServersMap());
        if (serversChanged) {
            peers.update(next);
        }
        for (String name : routes.keySet().stream().sorted().toList()) {
            Route route = routes.get(name);
            Dataset dataset = next.getDatasetsMap().get(name);
            if (route == null || dataset == null || dataset.getId() != route.dataset.getId()) {
                routes.remove(name);
            } else if (serversChanged
                    || !dataset.equals(route.dataset)
                    || !Placements.servingRegions(next, dataset).equals(Placements.servingRegions(previous, dataset))) {
                routes.put(name, build(next, dataset, history(route, dataset)));
            }
        }
        freshAsOfMs = nextFreshAsOfMs;
        state = next;
    }

    private Map<Long, Long> history(Route old, Dataset dataset) {
        Map<Long, Long> history = new HashMap<>(old.currentAsOfMs);
        history.put(States.currentVersion(old.dataset).getNumber(), freshAsOfMs);
        history.keySet()
                .retainAll(dataset.getVersionsList().stream()
                        .map(Version::getNumber)
                        .toList());
        return history;
    }

    private Route build(ClusterState state, Dataset dataset, Map<Long, Long> history) {
        List<String> serving = Placements.servingRegions(state, dataset);
        Map<String, Replica> byServer = new HashMap<>();
        Replica[][] replicas = new Replica[dataset.getSpec().getPartitions()][];
        for (int partition = 0; partition < replicas.length; partition++) {
            replicas[partition] = Placements.replicas(state, dataset, partition).stream()
                    .map(server -> byServer.computeIfAbsent(server.getName(), name -> replica(server, serving)))
                    .sorted(Comparator.comparingInt(Replica::penalty))
                    .limit(Route.MAX_REPLICAS)
                    .toArray(Replica[]::new);
        }
        return new Route(dataset, replicas, byServer.size(), history);
    }

    private Replica replica(Server server, List<String> servingRegions) {
        boolean remote = !server.getRegion().equals(region);
        boolean avoided = server.getDrained() || !servingRegions.contains(server.getRegion());
        int penalty = (remote ? Penalty.REMOTE : Penalty.NONE)
                + (avoided ? Penalty.AVOIDED : Penalty.NONE)
                + (server.getUp() ? Penalty.NONE : Penalty.DOWN);
        return new Replica(peers.of(server), penalty, remote);
    }
}
