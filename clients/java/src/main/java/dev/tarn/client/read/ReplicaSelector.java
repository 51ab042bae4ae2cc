package dev.tarn.client.read;

import dev.tarn.client.route.KnownReplica;
import dev.tarn.client.route.Latency;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Rank;
import dev.tarn.client.route.Route;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas of one read, and shares its groups of keys out among few servers. Of a group's best replicas by {@link
 * Rank} it takes the one with the most keys so far, and only if none has any, the one that is least burdened.
 */
final class ReplicaSelector {
    private static final Part[] NO_PARTS = new Part[1];

    private static final long SHORTEST_SILENCE_MS = 30;
    private static final long SHORTEST_REGION_SILENCE_MS = 100;

    private final long prefix;
    private final long deadlineMs;
    private final long bearableSilenceMs;
    /** The same for the silence of our whole region. The rest of the time is for the way abroad. */
    final long longestSilenceMs;
    /** Regions abroad that have been silent to this read. */
    private List<Latency> unreached = List.of();

    /** Breaks ties, so that idle replicas take turns. */
    private int salt;

    private long nowMs;
    private int priority;
    private boolean anyCutoff;
    private int chosenRank;

    // Of the present round.
    private List<Part> parts = List.of();
    /** Open addressing by peer id, never more than half full. */
    private @Nullable Part[] table = NO_PARTS;

    private int expectedGroups;

    ReplicaSelector(long prefix, long startMs, long deadlineMs, int salt) {
        bearableSilenceMs = Math.max(SHORTEST_SILENCE_MS, (deadlineMs - startMs) / 5);
        longestSilenceMs = Math.max(SHORTEST_REGION_SILENCE_MS, (deadlineMs - startMs) / 3);
        this.prefix = prefix;
        this.deadlineMs = deadlineMs;
        this.salt = salt;
    }

    /** Sets what the next choices rest on. */
    ReplicaSelector at(Route route, int readPriority, long timeMs) {
        nowMs = timeMs;
        priority = readPriority;
        anyCutoff = route.load().common.anyKnown(timeMs);
        return this;
    }

    void onUnreached(Latency region) {
        unreached = new ArrayList<>(unreached);
        unreached.add(region);
    }

    void forgetUnreached() {
        unreached = List.of();
    }

    /** Returns the list that {@link #assign} will fill. */
    List<Part> startRound(int groups, int slices) {
        salt++;
        table = new Part[4 * Integer.highestOneBit(groups)];
        expectedGroups = Math.min(groups, 1 + 2 * groups / Math.max(1, slices));
        parts = new ArrayList<>();
        return parts;
    }

    /** The index of the best replica whose bit in {@code tried} is clear, or -1. */
    int choose(KnownReplica[] replicas, int partition, long tried) {
        int best = -1;
        int bestRank = Rank.NONE;
        long bestAppeal = Long.MIN_VALUE;
        int equals = 0;
        int spare = -1;
        for (int i = 0; i < replicas.length && !(bestRank < Rank.ABROAD && replicas[i].remote()); i++) {
            int rank = (tried & 1L << i) != 0 ? Rank.NONE : rank(replicas[i], partition);
            spare = replicas[i].isNearlyWell(rank, priority, nowMs) ? i : spare;
            if (rank == Rank.NONE || rank > bestRank) {
                continue;
            }
            equals = rank == bestRank ? equals + 1 : 1;
            long appeal = appeal(replicas[i].peer());
            if (rank < bestRank || appeal > bestAppeal) {
                best = i;
                bestRank = rank;
                bestAppeal = appeal;
            }
        }
        chosenRank = bestRank;
        // If all clients left a server after its hiccup, a single other one couldn't take their reads.
        return spare >= 0 && equals == 1 && appeal(replicas[spare].peer()) > bestAppeal ? spare : best;
    }

    /** The {@link Rank#place} of the latest choice. */
    int chosenPlace() {
        return Rank.place(chosenRank);
    }

    /** Gives a group to the latest choice. */
    Part assign(int group, int keys, KnownReplica replica) {
        int slot = slot(replica.peer());
        Part part = table[slot];
        if (part == null) {
            part = new Part(replica, chosenPlace(), priority, expectedGroups);
            table[slot] = part;
            parts.add(part);
        }
        part.add(group, keys);
        return part;
    }

    /** A read with a short timeout can't wait until a silent server counts as down. */
    boolean hasGivenUpOn(Peer peer) {
        return anyCutoff
                && !peer.remote
                && (peer.isSilentAlone(bearableSilenceMs, nowMs)
                        || peer.isSilentWithItsRegion(longestSilenceMs, nowMs));
    }

    boolean wouldRefuse(KnownReplica replica) {
        return anyCutoff && priority < replica.cutoff().at(prefix, nowMs);
    }

    private int rank(KnownReplica replica, int partition) {
        int rank = replica.rank(partition, priority, nowMs);
        Latency way = replica.peer().latency;
        if (replica.remote() && (unreached.contains(way) || 2 * way.distanceMs() > deadlineMs - nowMs)) {
            rank = Rank.outOfReach(rank);
        } else if (hasGivenUpOn(replica.peer())) {
            rank = Rank.avoided(rank);
        }
        return wouldRefuse(replica) ? Rank.refusing(rank) : rank;
    }

    /** Positive for a server that is already chosen, and negative for one that isn't. */
    private long appeal(Peer peer) {
        Part part = table[slot(peer)];
        if (part != null) {
            return part.keys;
        }
        int tieBreak = mix(peer.id + mix(salt)) >>> 16;
        return -(((peer.inFlight.burden(nowMs) + 1L) << 16) + tieBreak);
    }

    private int slot(Peer peer) {
        int mask = table.length - 1;
        for (int slot = peer.id & mask; ; slot = (slot + 1) & mask) {
            Part part = table[slot];
            if (part == null || part.peer() == peer) {
                return slot;
            }
        }
    }

    static int mix(int value) {
        int mixed = value * 0x9E3779B9;
        return (mixed ^ mixed >>> 15) * 0x85EBCA6B;
    }
}
