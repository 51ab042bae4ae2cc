package dev.tarn.broker.supervisor;

import com.google.common.primitives.Ints;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Chooses which suspects sit out. A slow copy is better than none, so each partition keeps enough others in sync. */
final class Bench {
    /** A benched broker that is needed for less is left alone, as while another's copy of a new topic falls in. */
    private static final long NEEDED_MS = 500;

    /** @param needed how many copies must be in sync for it to save */
    record Partition(int[] replicas, int[] inSync, int needed) {}

    private final Map<Integer, Long> spareMs = new HashMap<>();
    private Set<Integer> benched = Set.of();

    Set<Integer> choose(Collection<Integer> suspects, List<Partition> partitions, long nowMs) {
        Set<Integer> chosen = new HashSet<>();
        // Those that sit out already go first, so that two suspects never take turns.
        for (int broker : suspects.stream()
                .sorted(Comparator.comparing(suspect -> !benched.contains(suspect)))
                .toList()) {
            if (partitions.stream().allMatch(partition -> canSpare(partition, broker, chosen))) {
                spareMs.put(broker, nowMs);
                chosen.add(broker);
            } else if (benched.contains(broker) && nowMs - spareMs.getOrDefault(broker, nowMs) < NEEDED_MS) {
                chosen.add(broker);
            }
        }
        benched = Set.copyOf(chosen);
        return benched;
    }

    private static boolean canSpare(Partition partition, int broker, Set<Integer> gone) {
        return !Ints.contains(partition.replicas, broker)
                || IntStream.of(partition.inSync)
                                .filter(other -> other != broker && !gone.contains(other))
                                .count()
                        >= partition.needed;
    }
}
