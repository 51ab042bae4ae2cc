package dev.tarn.client.route;

import dev.tarn.client.cache.PopularKeys;
import dev.tarn.client.overload.DatasetLoad;
import dev.tarn.client.session.Horizons;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Freshness;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Where one dataset's partitions can be read, as one state of that dataset has it. */
public final class Route {
    /** A read marks the replicas that it has tried in the bits of a long. */
    static final int MAX_REPLICAS = Long.SIZE;

    public final Dataset dataset;
    // These outlast the route, for as long as the dataset does.
    public final VersionChoice versions;
    public final Horizons horizons;
    final KnownReplicas known;

    /** The control state's own object, of which {@link #dataset} is our region's view. */
    public final Dataset recorded;
    /** For older versions: the last time at which each is known to have been current. */
    final Map<Long, Long> currentAsOfMs;

    /** The latest state that has this very dataset, and its freshness. */
    volatile @Nullable ClusterState checked;

    volatile long checkedAsOfMs = Freshness.NEVER;
    volatile @Nullable CompletableFuture<Void> connected;

    private final AtomicReferenceArray<KnownReplica[]> byPartition;

    /** @param alike a route with the same placement */
    Route(
            Dataset recorded,
            Dataset dataset,
            KnownReplicas known,
            Map<Long, Long> currentAsOfMs,
            VersionChoice versions,
            Horizons horizons,
            @Nullable Route alike) {
        this.recorded = recorded;
        this.dataset = dataset;
        this.known = known;
        this.currentAsOfMs = currentAsOfMs;
        this.versions = versions;
        this.horizons = horizons;
        byPartition = alike != null ? alike.byPartition : new AtomicReferenceArray<>(Partitions.placed(dataset));
        connected = alike != null ? alike.connected : null;
    }

    /** Those of our region come first. */
    public KnownReplica[] replicas(int partition) {
        if (byPartition.get(partition) == null) {
            byPartition.compareAndSet(partition, null, known.of(dataset, partition));
        }
        return byPartition.get(partition);
    }

    /** The same, best first. */
    public List<KnownReplica> ranked(int partition, long nowMs) {
        // Ranks are taken once, since they may change during the sort.
        return Arrays.stream(replicas(partition))
                .map(replica -> Map.entry(replica.rank(partition, 0, nowMs), replica))
                .sorted(Map.Entry.comparingByKey())
                .map(Map.Entry::getValue)
                .toList();
    }

    public DatasetLoad load() {
        return known.load;
    }

    public PopularKeys popularKeys() {
        return known.popularKeys;
    }

    /**
     * The version to read where replicas lack this one, or -1. There is none for a rollback, whose predecessor is the
     * push that it rejected, nor for a version that the route doesn't list yet, which may be a rollback.
     */
    public long fallbackFrom(long version) {
        if (States.version(dataset, version).filter(kept -> !kept.getRollback()).isEmpty()) {
            return -1;
        }
        // One further back may be a push that a rollback rejected.
        return States.version(dataset, version - 1).map(Version::getNumber).orElse(-1L);
    }

    public boolean hasPush(long version) {
        return States.version(dataset, version)
                .filter(kept -> kept.getPushId() != 0 || kept.getPatchesCount() > 0)
                .isPresent();
    }
}
