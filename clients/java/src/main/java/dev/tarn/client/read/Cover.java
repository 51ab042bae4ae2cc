package dev.tarn.client.read;

import static java.util.Objects.requireNonNull;

import dev.tarn.client.route.KnownReplica;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Shares a read's groups of keys out among few servers, whatever the placement. It is the greedy cover: the server that can take the
 * most open groups for its cost takes them, until none is left. See journal/replica-choice.md. Use it once.
 */
final class Cover {
    private static final int NONE = -1;
    private static final float NEARLY = 0.7f;

    interface Taker {
        /** The calls for one server come in a row. */
        void take(KnownReplica replica, int group, int groupsOfServer);
    }

    private static final class Candidate implements Comparable<Candidate> {
        final KnownReplica replica;
        final float cost;
        int open;
        int lastOffer = NONE;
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
    /** Open addressing by peer id, never more than half full. */
    private @Nullable Candidate[] table;

    // By offer. A group's offers lie in a row, and have no candidate once it is taken.
    private @Nullable Candidate[] offerer;
    private int[] groupOf;
    private int[] earlierOffer;
    private int offers;

    Cover(int expectedOffers, int expectedServers, ToDoubleFunction<KnownReplica> costs) {
        this.costs = costs;
        table = new Candidate[4 * Integer.highestOneBit(Math.max(1, Math.min(expectedOffers, expectedServers)))];
        offerer = new Candidate[expectedOffers];
        groupOf = new int[expectedOffers];
        earlierOffer = new int[expectedOffers];
    }

    /** Makes all offers for one group before those for the next. */
    void offer(int group, KnownReplica replica) {
        if (offers == groupOf.length) {
            offerer = Arrays.copyOf(offerer, 2 * offers);
            groupOf = Arrays.copyOf(groupOf, 2 * offers);
            earlierOffer = Arrays.copyOf(earlierOffer, 2 * offers);
        }
        Candidate candidate = candidateFor(replica);
        offerer[offers] = candidate;
        groupOf[offers] = group;
        earlierOffer[offers] = candidate.lastOffer;
        candidate.lastOffer = offers++;
        candidate.worth = ++candidate.open / candidate.cost;
    }

    private Candidate candidateFor(KnownReplica replica) {
        int slot = slotOf(replica);
        Candidate candidate = table[slot];
        if (candidate == null) {
            candidate = new Candidate(replica, (float) costs.applyAsDouble(replica));
            table[slot] = candidate;
            candidates.add(candidate);
            if (2 * candidates.size() > table.length) {
                table = new Candidate[2 * table.length];
                candidates.forEach(known -> table[slotOf(known.replica)] = known);
            }
        }
        return candidate;
    }

    @SuppressWarnings("ReferenceEquality")
    private int slotOf(KnownReplica replica) {
        int mask = table.length - 1;
        for (int slot = replica.peer().id & mask; ; slot = (slot + 1) & mask) {
            Candidate candidate = table[slot];
            if (candidate == null || candidate.replica == replica) {
                return slot;
            }
        }
    }

    /** Gives out each group that has an offer. */
    void solve(Taker taker) {
        if (offers == 0) {
            return;
        }
        PriorityQueue<Candidate> queue = new PriorityQueue<>(candidates);
        for (int openOffers = offers - giveTo(cheapestNear(queue.element()), taker); openOffers > 0; ) {
            Candidate best = queue.remove();
            float worth = best.open / best.cost;
            if (worth == best.worth) {
                openOffers -= giveTo(best, taker);
            } else if (best.open > 0) {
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

    /** Returns how many offers that has closed. */
    private int giveTo(Candidate chosen, Taker taker) {
        int closed = 0;
        int groups = chosen.open;
        for (int offer = chosen.lastOffer; offer != NONE; offer = earlierOffer[offer]) {
            if (offerer[offer] != null) {
                taker.take(chosen.replica, groupOf[offer], groups);
                closed += close(groupOf[offer], offer, -1) + close(groupOf[offer], offer + 1, 1);
            }
        }
        return closed;
    }

    private int close(int group, int from, int step) {
        int closed = 0;
        for (int offer = from; offer >= 0 && offer < offers && groupOf[offer] == group; offer += step, closed++) {
            requireNonNull(offerer[offer]).open--;
            offerer[offer] = null;
        }
        return closed;
    }
}
