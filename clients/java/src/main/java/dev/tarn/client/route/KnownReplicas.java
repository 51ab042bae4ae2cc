package dev.tarn.client.route;

import dev.tarn.client.cache.PopularKeys;
import dev.tarn.client.overload.Cutoff;
import dev.tarn.client.overload.DatasetLoad;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What a client has learned about one dataset's servers. It outlasts each {@link Route}. Thread-safe. */
final class KnownReplicas {
    final DatasetLoad load;
    final PopularKeys popularKeys = new PopularKeys();

    private final Peers peers;
    private final String home;
    private final Map<String, KnownReplica> byServer = new ConcurrentHashMap<>();
    private final Map<String, Standing> regions = new ConcurrentHashMap<>();

    KnownReplicas(Peers peers, String home, long nowMs) {
        this.peers = peers;
        this.home = home;
        load = new DatasetLoad(nowMs);
    }

    void update(ClusterState state, long datasetId) {
        state.getRegionsMap().keySet().forEach(region -> standing(region).update(state, region, datasetId));
    }

    /** Those of our region come first. */
    KnownReplica[] of(Dataset dataset, int partition) {
        List<KnownReplica> line = new ArrayList<>();
        add(dataset, home, partition, line);
        for (String region : dataset.getPlacementsMap().keySet()) {
            if (!region.equals(home)) {
                add(dataset, region, partition, line);
            }
        }
        return line.toArray(new KnownReplica[0]);
    }

    private void add(Dataset dataset, String region, int partition, List<KnownReplica> line) {
        for (String server : States.placement(dataset, region, partition).getReplicasList()) {
            Peer peer = peers.named(server);
            if (peer != null && line.size() < Route.MAX_REPLICAS) {
                KnownReplica known = byServer.get(server);
                line.add(known != null && known.peer().equals(peer) ? known : replace(peer));
            }
        }
    }

    private KnownReplica replace(Peer peer) {
        KnownReplica made = new KnownReplica(peer, new Cutoff(load.common), standing(peer.region), standing(home));
        return byServer.merge(peer.name, made, (known, unused) -> known.peer().equals(peer) ? known : made);
    }

    private Standing standing(String region) {
        return regions.computeIfAbsent(region, unused -> new Standing());
    }
}
