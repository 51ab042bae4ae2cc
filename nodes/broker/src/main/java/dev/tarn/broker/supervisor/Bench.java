package dev.tarn.broker.supervisor;

import com.google.common.primitives.Ints;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Chooses which suspects sit out. A slow copy is better than none, so each partition keeps enough others that
 * are in sync and reach each other.
 */
final class Bench {
    /** A benched broker that is needed for less is left alone, as while another's copy of a new topic falls in. */
    private static final long NEEDED_MS = 500;

    private final Map<Integer, Long> spareMs = new HashMap<>();
    private Set<Integer> benched = Set.of();

    /** @param gone those that have fallen silent, though Kafka may not have noticed yet */
    Set<Integer> choose(
            Collection<Integer> suspects,
            List<Partition> partitions,
            Set<Integer> gone,
            Partition.Links links,
            long nowMs) {
        Set<Integer> chosen = new HashSet<>();
        // Those that sit out already go first, so that two suspects never take turns.
        for (int broker : suspects.stream()
                .sorted(Comparator.comparing(suspect -> !benched.contains(suspect)))
                .toList()) {
            IntPredicate plays = other -> other != broker && !gone.contains(other) && !chosen.contains(other);
            if (partitions.stream()
                    .filter(partition -> Ints.contains(partition.replicas(), broker))
                    .allMatch(partition -> partition.savesOn(plays, links))) {
                spareMs.put(broker, nowMs);
                chosen.add(broker);
            } else if (benched.contains(broker) && nowMs - spareMs.getOrDefault(broker, nowMs) < NEEDED_MS) {
                chosen.add(broker);
            }
        }
        benched = Set.copyOf(chosen);
        return benched;
    }
}
