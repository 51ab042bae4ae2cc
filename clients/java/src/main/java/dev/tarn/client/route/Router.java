package dev.tarn.client.route;

import dev.tarn.client.control.ControlView;
import dev.tarn.client.control.Placements;
import dev.tarn.client.overload.ReadLimits;
import dev.tarn.client.session.Horizons;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Server;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Servers;
import dev.tarn.protocol.control.StateFollower;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Route} for each dataset that has been read. Looking one up takes no lock. */
public final class Router {
    private static final Comparator<Replica> BEST_FIRST = Comparator.comparingInt(Replica::bestRank);

    public final String region;

    private final long seed;
    private final Loop loop;
    private final Peers peers;
    private final StateFollower follower;
    private final Map<String, Route> routes = new ConcurrentHashMap<>();
    private volatile ClusterState state = ClusterState.getDefaultInstance();
    private volatile long freshAsOfMs = Freshness.NEVER;

    public Router(String region, Loop loop, Peers peers, ControlView control, long seed) {
        this.seed = seed;
        this.loop = loop;
        follower = control.follower;
        this.region = region;
        this.peers = peers;
    }

    @SuppressWarnings("ReferenceEquality") // Each change makes a new state, and comparing contents is slow.
    public @Nullable Route find(String name) {
        if (follower.state() != state) {
            update();
        }
        Route route = routes.get(name);
        return route != null ? route : open(name);
    }

    private @Nullable Dataset served(ClusterState from, String name) {
        return States.dataset(from, name)
                .map(dataset -> States.asServedIn(dataset, region))
                .orElse(null);
    }

    private synchronized @Nullable Route open(String name) {
        Dataset dataset = served(state, name);
        return dataset == null ? null : routes.computeIfAbsent(name, unused -> build(state, dataset, null, null));
    }

    /** The last time at which the route's version is known to have been current, or Freshness.NEVER. */
    public long currentAsOfMs(Route route, long version) {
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

    public synchronized void update() {
        long nextFreshAsOfMs = follower.freshness().asOfMs();
        ClusterState next = follower.state();
        ClusterState previous = state;
        boolean serversChanged = !Servers.of(next).equals(Servers.of(previous));
        if (serversChanged) {
            peers.update(next);
        }
        for (String name : routes.keySet().stream().sorted().toList()) {
            Route route = routes.get(name);
            Dataset dataset = served(next, name);
            if (route == null || dataset == null || dataset.getId() != route.dataset.getId()) {
                routes.remove(name);
            } else if (serversChanged
                    || !Placements.servingRegions(next, dataset).equals(Placements.servingRegions(previous, dataset))) {
                routes.put(name, build(next, dataset, route, null));
            } else if (!dataset.equals(route.dataset)) {
                routes.put(name, build(next, dataset, route, route));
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

    /**
     * Reads wait for this, so it is kept short even for thousands of partitions.
     *
     * @param before the route that it replaces
     * @param reusable a route that is still right where the placement hasn't changed
     */
    private Route build(ClusterState state, Dataset dataset, @Nullable Route before, @Nullable Route reusable) {
        List<String> serving = Placements.servingRegions(state, dataset);
        List<String> regions =
                dataset.getPlacementsMap().keySet().stream().sorted().toList();
        Map<String, Replica> byServer = new HashMap<>();
        Function<String, @Nullable Replica> find =
                name -> Servers.has(state, name) ? replica(Servers.named(state, name), serving) : null;
        Replica[][] replicas =
                reusable == null ? new Replica[dataset.getSpec().getPartitions()][] : reusable.replicas.clone();
        List<Replica> line = new ArrayList<>();
        for (int partition = 0; partition < replicas.length; partition++) {
            if (reusable != null && samePlaces(reusable.dataset, dataset, regions, partition)) {
                continue;
            }
            line.clear();
            for (String placedIn : regions) {
                for (String name :
                        States.placement(dataset, placedIn, partition).getReplicasList()) {
                    Replica replica = byServer.computeIfAbsent(name, find);
                    if (replica != null) {
                        line.add(replica);
                    }
                }
            }
            line.sort(BEST_FIRST);
            replicas[partition] =
                    line.subList(0, Math.min(line.size(), Route.MAX_REPLICAS)).toArray(new Replica[0]);
        }
        int atMost = byServer.size() + (reusable == null ? 0 : reusable.servers);
        return new Route(
                dataset,
                replicas,
                Math.min(atMost, state.getServersCount()),
                before == null ? Map.of() : history(before, dataset),
                versions(before, dataset),
                before == null ? new ReadLimits(loop) : before.limits,
                before == null ? new Horizons() : before.horizons);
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

    private static boolean samePlaces(Dataset before, Dataset after, List<String> regions, int partition) {
        for (String region : regions) {
            if (!States.placement(before, region, partition).equals(States.placement(after, region, partition))) {
                return false;
            }
        }
        return true;
    }

    private Replica replica(Server server, List<String> servingRegions) {
        boolean remote = !server.getRegion().equals(region);
        boolean avoided = server.getDrained() || server.getWarming() || !servingRegions.contains(server.getRegion());
        return new Replica(peers.of(server), server.getUp(), avoided, remote);
    }
}
