package dev.tarn.client.read;

import dev.tarn.client.route.KnownReplica;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.ToDoubleFunction;

/**
 * Shares a read's groups of keys out among few servers, whatever the placement. It is the greedy cover: the server that can take the
 * most open groups for its cost takes them, until none is left. See journal/replica-choice.md. Use it once.
 */
final class Cover {
    private static final float NEARLY = 0.7f;

    private static final class Candidate implements Comparable<Candidate> {
        final KnownReplica replica;
        final float cost;
        final BitSet groups = new BitSet();
        /** As it was when the candidate entered the queue. It can only have fallen since. */
        float worth;

        Candidate(KnownReplica replica, float cost) {
            this.replica = replica;
            this.cost = cost;
        }

        @Override
        public int compareTo(Candidate other) {
            return Float.compare(other.worth, worth);
        }
    }

    private final ToDoubleFunction<KnownReplica> costs;
    private final List<Candidate> candidates = new ArrayList<>();
    private final IdentityHashMap<KnownReplica, Candidate> byReplica;
    private final BitSet open = new BitSet();

    Cover(int expectedServers, ToDoubleFunction<KnownReplica> costs) {
        this.costs = costs;
        byReplica = new IdentityHashMap<>(expectedServers);
    }

    void offer(int group, KnownReplica replica) {
        Candidate candidate = byReplica.get(replica);
        if (candidate == null) {
            candidate = new Candidate(replica, (float) costs.applyAsDouble(replica));
            byReplica.put(replica, candidate);
            candidates.add(candidate);
        }
        candidate.groups.set(group);
        open.set(group);
    }

    /** Gives out each group that has an offer, with one call for each server. */
    void solve(BiConsumer<KnownReplica, BitSet> taker) {
        candidates.forEach(candidate -> candidate.worth = candidate.groups.cardinality() / candidate.cost);
        PriorityQueue<Candidate> queue = new PriorityQueue<>(candidates);
        for (boolean first = true; !open.isEmpty(); first = false) {
            Candidate best = first ? cheapestNear(queue.element()) : queue.remove();
            best.groups.and(open);
            float worth = best.groups.cardinality() / best.cost;
            if (worth == best.worth) {
                taker.accept(best.replica, best.groups);
                open.andNot(best.groups);
            } else if (worth > 0) {
                best.worth = worth;
                queue.add(best);
            }
        }
    }

    /** In a small region the first choice decides the others, so a slight lead would bring the same servers all reads. */
    private Candidate cheapestNear(Candidate best) {
        Candidate cheapest = best;
        for (Candidate other : candidates) {
            cheapest = other.worth > NEARLY * best.worth && other.cost < cheapest.cost ? other : cheapest;
        }
        return cheapest;
    }
}
