package dev.tarn.client.route;

/**
 * A server that holds a partition, with what the control state says of it.
 *
 * @param avoided whether it is warming up, it or its region is drained, or the region is unhealthy or behind on the dataset
 */
public record Replica(Peer peer, boolean up, boolean avoided, boolean remote) {
    private static final int HEALTH_BITS = 3;

    public boolean isDown() {
        return !up || peer.health() == Health.DOWN;
    }

    /** Whether it is in our region, and nothing says that its answer would be late in coming or stale. */
    public boolean isFreshNeighbour() {
        return !remote && !avoided && !isDown() && peer.health() != Health.STALE;
    }

    /** No {@link #rank} is lower. */
    public int bestRank() {
        return rank(!up, false, Health.WELL);
    }

    public int rank() {
        return rank(false);
    }

    /**
     * Orders replicas, best first, and rules none out. Each question counts for more than all later ones: is it down, out
     * of this read's reach, avoided, remote, and how healthy is it? So only a server that is down sends reads abroad.
     */
    public int rank(boolean outOfReach) {
        Health health = peer.health();
        return rank(!up || health == Health.DOWN, outOfReach, health);
    }

    @SuppressWarnings("EnumOrdinal")
    private int rank(boolean down, boolean outOfReach, Health health) {
        int place = (down ? 8 : 0) | (outOfReach ? 4 : 0) | (avoided ? 2 : 0) | (remote ? 1 : 0);
        return place << HEALTH_BITS | health.ordinal();
    }
}
