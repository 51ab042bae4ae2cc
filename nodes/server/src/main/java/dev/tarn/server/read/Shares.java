package dev.tarn.server.read;

import com.google.common.math.DoubleMath;
import dev.tarn.protocol.get.Priority;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares an overloaded thread evenly among its tenants, which are the datasets and the popular prefixes. The one that asks for most
 * gets the whole cutoff. One that asks for half as much is halved once less, so a quiet one loses nothing. Each thread has its own
 * instance. See journal/overload.md.
 */
final class Shares {
    private static final long HALF_LIFE_MS = 500;
    /** What a get costs beside its keys. */
    private static final int KEYS_PER_GET = 10;

    /** The keys that each has lately asked for, with those that its clients kept back. */
    private final Map<Long, Double> demands = new HashMap<>();

    private double largest;
    private long halvedMs;

    /** By how much the tenant's cutoff is below the thread's. It counts the get too. */
    int relief(long tenant, int keys, int priority, int cutoff, long nowMs) {
        if (cutoff == 0) {
            return 0;
        }
        fade(nowMs);
        int cost = keys + KEYS_PER_GET;
        double demand = demands.getOrDefault(tenant, 0.0);
        int relief = Math.min(cutoff, Priority.cutoff(DoubleMath.log2((largest + cost) / (demand + cost))));
        if (priority == Priority.NONE || priority + relief >= cutoff) {
            // A client that sends no priority keeps nothing back.
            demand += priority == Priority.NONE
                    ? cost
                    : cost * Math.pow(2, (double) (cutoff - relief) / Priority.HALVING);
            demands.put(tenant, demand);
            largest = Math.max(largest, demand);
        }
        return relief;
    }

    private void fade(long nowMs) {
        long halvings = Math.abs(nowMs - halvedMs) / HALF_LIFE_MS;
        if (halvings > 0) {
            double kept = Math.pow(0.5, (double) halvings);
            demands.replaceAll((_, demand) -> demand * kept);
            demands.values().removeIf(demand -> demand < 1);
            largest *= kept;
            halvedMs = nowMs;
        }
    }
}
