package dev.tarn.client.route;

import dev.tarn.client.overload.ReadLimits;
import dev.tarn.client.session.Horizons;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import java.util.Map;

/** Where one dataset's partitions can be read, worked out once for each change of the control state. */
public final class Route {
    /** A read marks the replicas that it has tried in the bits of a long. */
    static final int MAX_REPLICAS = Long.SIZE;

    public final Dataset dataset;
    /** By partition, best first. */
    public final Replica[][] replicas;

    /** No fewer than the servers that have a replica. */
    public final int servers;
    /** For older versions: the last time at which each is known to have been current. */
    final Map<Long, Long> currentAsOfMs;

    // These outlast the route, for as long as the dataset does.
    public final VersionChoice versions;
    public final ReadLimits limits;
    public final Horizons horizons;

    Route(
            Dataset dataset,
            Replica[][] replicas,
            int servers,
            Map<Long, Long> currentAsOfMs,
            VersionChoice versions,
            ReadLimits limits,
            Horizons horizons) {
        this.horizons = horizons;
        this.dataset = dataset;
        this.replicas = replicas;
        this.servers = servers;
        this.currentAsOfMs = currentAsOfMs;
        this.versions = versions;
        this.limits = limits;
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
                .filter(kept -> kept.getPushId() != 0)
                .isPresent();
    }
}
