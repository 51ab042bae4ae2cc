package dev.tarn.broker.supervisor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Deposes a leader under which a partition saves nothing, though its other copies could, whatever the cause. A push's
 * partition doesn't count, since a push can wait, and the cure costs the node all its streams too. It does no
 * I/O, and is for one thread in one epoch of the quorum.
 */
final class Stalls {
    /** Several times what a copy that is back takes to fall in. */
    private static final long FIRST_PATIENCE_MS = 5_000;

    private static final long MOST_PATIENCE_MS = 80_000;
    private static final long CALM_MS = 10_000;
    private static final long HOLD_MS = 10_000;

    /** A process that was paused has observed nothing meanwhile. */
    private static final long LONGEST_STEP_MS = 1_000;

    /**
     * How the brokers stand.
     *
     * @param stuck those that say that they save nothing
     * @param fit those that are up, have room, and are neither stuck nor refusing
     */
    record Brokers(Set<Integer> stuck, Set<Integer> fit, Partition.Links links) {}

    private record Wait(int partitions, long ms) {}

    private final Map<Integer, Wait> waits = new HashMap<>();
    private final Map<Integer, Sign> holds = new HashMap<>();
    private final Map<Integer, Long> longerPatienceMs = new HashMap<>();
    private Set<Integer> deposed = Set.of();
    private long observedMs;
    private long troubleMs;

    Stalls(long nowMs) {
        observedMs = nowMs;
        troubleMs = nowMs;
    }

    /** Returns the broker that must give up its lead now. One at a time, as each may be the other's successor. */
    Optional<Integer> observe(List<Partition> partitions, Brokers brokers, long nowMs) {
        long stepMs = Math.min(LONGEST_STEP_MS, nowMs - observedMs);
        Multiset<Integer> stalled = HashMultiset.create();
        List<Partition> heldUp = partitions.stream()
                .filter(partition -> isHeldUp(partition, brokers))
                .toList();
        heldUp.forEach(partition -> stalled.add(partition.leader()));
        waits.keySet().retainAll(stalled.elementSet());
        // Fewer than before is progress, as while copies fall in after a restart.
        stalled.forEachEntry((leader, count) -> waits.compute(
                leader,
                (_, before) -> new Wait(count, before == null || count < before.partitions ? 0 : before.ms + stepMs)));
        if (!stalled.isEmpty()) {
            troubleMs = nowMs;
        } else if (nowMs - troubleMs > CALM_MS) {
            longerPatienceMs.clear();
        }
        Optional<Integer> due = waits.entrySet().stream()
                .filter(wait -> wait.getValue().ms >= patienceMs(wait.getKey()))
                .map(Map.Entry::getKey)
                .findFirst();
        due.ifPresent(leader -> {
            holds.computeIfAbsent(leader, _ -> new Sign(1, HOLD_MS, observedMs));
            // If that doesn't help, the copies may only need more time, and each change of leader would cost them some.
            long longerMs = Math.min(2 * patienceMs(leader), MOST_PATIENCE_MS);
            heldUp.stream()
                    .filter(partition -> partition.leader() == leader)
                    .flatMapToInt(partition -> IntStream.of(partition.replicas()))
                    .forEach(copy -> {
                        waits.remove(copy);
                        longerPatienceMs.merge(copy, longerMs, Math::max);
                    });
        });
        deposed = holds.entrySet().stream()
                .filter(hold -> hold.getValue().observe(due.equals(Optional.of(hold.getKey())), nowMs))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        observedMs = nowMs;
        return due;
    }

    private long patienceMs(int leader) {
        return longerPatienceMs.getOrDefault(leader, FIRST_PATIENCE_MS);
    }

    /** Those that should sit out, so that they aren't given the lead again at once. */
    Set<Integer> deposed() {
        return deposed;
    }

    private static boolean isHeldUp(Partition partition, Brokers brokers) {
        int leader = partition.leader();
        return leader >= 0
                && !partition.isPush()
                && (!partition.need().isMetBy(partition.inSync()) || brokers.stuck.contains(leader))
                && partition.couldSaveOn(copy -> copy != leader && brokers.fit.contains(copy), brokers.links);
    }
}
