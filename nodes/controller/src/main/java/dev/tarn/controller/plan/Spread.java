package dev.tarn.controller.plan;

import dev.tarn.protocol.control.States;

/**
 * Chooses in how many ways a dataset groups a region's servers into lines. One way gives slices, whose servers hold the same
 * partitions. With more, a dead server's reads and its rebuild fall to many neighbours. See journal/scattered-placement.md.
 *
 * @param fewestServers a smaller region has slices
 * @param mostWays each gives a server two more neighbours
 */
public record Spread(int fewestServers, int mostWays) {
    /** Eight ways saved no more messages than six, and cost the feed more. With six, each server leads just two blocks. */
    public static final Spread DEFAULT = new Spread(12, 6);

    public static final Spread SLICES = new Spread(0, 1);

    int ways(int servers, int partitions, int copies) {
        // More replicas are bought for fewer messages, and share a dead server's reads well enough as slices.
        if (servers < Math.max(fewestServers, copies) || copies > States.FEWEST_REPLICAS) {
            return 1;
        }
        int onEach = partitions * copies / servers;
        return Math.max(1, Math.min(mostWays, Math.min(onEach, servers / copies)));
    }
}
