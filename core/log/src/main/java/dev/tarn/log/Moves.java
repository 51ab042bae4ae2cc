package dev.tarn.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.admin.PartitionReassignment;

/**
 * Takes a partition's copies to where they belong, in steps that each outlast the loss of any region. A step adds one
 * copy. Kafka ends it, and drops the copy that it replaces, at the moment when the new one is in sync. It does no I/O.
 */
record Moves(Brokers brokers) {
    /** The replicas after the next step, if one can be taken now. */
    Optional<List<Integer>> next(List<Integer> now, Collection<Integer> inSync, List<Integer> wanted) {
        if (now.containsAll(wanted)) {
            return Optional.of(wanted).filter(kept -> brokers.safe(kept) && inSync.containsAll(kept));
        }
        return wanted.stream()
                .filter(id -> !now.contains(id) && brokers.up().contains(id))
                .findFirst()
                .map(added -> withCopyOn(added, now, wanted));
    }

    private List<Integer> withCopyOn(int added, List<Integer> now, List<Integer> wanted) {
        List<Integer> next = new ArrayList<>(now);
        now.stream()
                .filter(id -> !wanted.contains(id)
                        && brokers.regionOf(added).equals(brokers.racks().get(id)))
                .findFirst()
                .ifPresentOrElse(replaced -> next.set(now.indexOf(replaced), added), () -> next.add(added));
        return next;
    }

    /** Whether it waits for a broker that has been retired since, and so may never end. */
    boolean isAbandoned(PartitionReassignment move) {
        return !awaited(move).stream().allMatch(brokers::contains);
    }

    /** One that waits for a broker which is down copies nothing, and so holds up no other. */
    boolean isCopying(PartitionReassignment move) {
        return brokers.up().containsAll(awaited(move));
    }

    private static List<Integer> awaited(PartitionReassignment move) {
        return move.addingReplicas().isEmpty()
                ? without(move.replicas(), move.removingReplicas())
                : move.addingReplicas();
    }

    static List<Integer> without(List<Integer> ids, List<Integer> others) {
        return ids.stream().filter(id -> !others.contains(id)).toList();
    }
}
