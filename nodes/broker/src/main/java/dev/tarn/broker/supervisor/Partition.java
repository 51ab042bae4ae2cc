package dev.tarn.broker.supervisor;

import com.google.common.primitives.Ints;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One partition's copies, by their brokers.
 *
 * @param eligible those that are out of sync, but have every saved record and so could lead
 */
record Partition(int leader, int[] replicas, int[] inSync, int[] eligible, Need need, boolean isPush) {
    Partition(int leader, int[] replicas, int[] inSync, int[] eligible, Need need) {
        this(leader, replicas, inSync, eligible, need, false);
    }

    /** How many copies must be in sync for it to save, and in how many regions. */
    record Need(int copies, long regions, IntFunction<String> regionOf) {
        boolean isMetBy(int[] brokers) {
            return brokers.length >= copies
                    && IntStream.of(brokers).mapToObj(regionOf).distinct().count() >= regions;
        }
    }

    /** Whether two brokers can reach each other, however slowly. */
    interface Links {
        boolean join(int one, int other);
    }

    /** Whether the fit copies that are in sync save by themselves. */
    boolean savesOn(IntPredicate fit, Links links) {
        return canSave(inSync, inSync, fit, links);
    }

    /** Whether the fit copies would save under a leader from among them, once they had caught up with it. */
    boolean couldSaveOn(IntPredicate fit, Links links) {
        // Kafka elects an eligible copy only if the leader is the last in sync.
        return canSave(inSync.length > 1 ? inSync : Ints.concat(inSync, eligible), replicas, fit, links);
    }

    private boolean canSave(int[] leaders, int[] copies, IntPredicate fit, Links links) {
        return IntStream.of(leaders)
                .filter(fit)
                .anyMatch(next -> need.isMetBy(IntStream.of(copies)
                        .filter(copy -> fit.test(copy) && links.join(next, copy))
                        .toArray()));
    }
}
