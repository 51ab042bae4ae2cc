package dev.tarn.client.read;

import dev.tarn.client.route.Health;
import dev.tarn.client.route.Latency;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares groups of keys out among few servers. Of a group's best replicas it takes the one with the most keys so far,
 * and only if none has any, the one with the fewest calls in flight.
 */
final class ReplicaSelector {
    private final List<Part> parts = new ArrayList<>();
    /** Open addressing by peer id, never more than half full. */
    private final @Nullable Part[] table;

    private final int expectedGroups;
    private final long nowMs;
    private final long deadlineMs;
    private final List<Latency> unreached;
    private final int salt;

    /** The salt breaks ties, so that idle replicas take turns. */
    ReplicaSelector(int groups, int servers, long nowMs, long deadlineMs, List<Latency> unreached, int salt) {
        table = new Part[4 * Integer.highestOneBit(Math.max(1, Math.min(groups, servers)))];
        expectedGroups = Math.min(groups, 1 + 8 * groups / Math.max(1, servers));
        this.nowMs = nowMs;
        this.deadlineMs = deadlineMs;
        this.unreached = unreached;
        this.salt = salt;
    }

    List<Part> parts() {
        return parts;
    }

    /** Gives the group to one of the replicas whose bit in {@code tried} is clear, and returns its index, or -1. */
    int assign(int group, int keys, Replica[] replicas, long tried) {
        int best = -1;
        int bestRank = Integer.MAX_VALUE;
        long bestAppeal = Long.MIN_VALUE;
        for (int i = 0; i < replicas.length && replicas[i].bestRank() <= bestRank; i++) {
            int rank = (tried & 1L << i) != 0 ? Integer.MAX_VALUE : rank(replicas[i]);
            if (rank == Integer.MAX_VALUE || rank > bestRank) {
                continue;
            }
            long appeal = appeal(replicas[i].peer());
            if (rank < bestRank || appeal > bestAppeal) {
                best = i;
                bestRank = rank;
                bestAppeal = appeal;
            }
        }
        if (best >= 0) {
            partFor(replicas[best]).add(group, keys);
        }
        return best;
    }

    private int rank(Replica replica) {
        Peer peer = replica.peer();
        return replica.rank(replica.remote() && (unreached.contains(peer.latency) || isTooFar(peer)));
    }

    private boolean isTooFar(Peer peer) {
        boolean tooFar = 2 * peer.latency.quickestMs() > deadlineMs - nowMs;
        if (tooFar && !peer.latency.isMeasured()) {
            // Its probes will tell how far it really is.
            peer.suspect(Health.SLOW, nowMs);
        }
        return tooFar;
    }

    /** Positive for a server that is already chosen, and negative for one that isn't. */
    private long appeal(Peer peer) {
        Part part = table[slot(peer)];
        if (part != null) {
            return part.keys;
        }
        int tieBreak = mix(peer.id + mix(salt)) >>> 16;
        return -(((peer.inFlight.get() + 1L) << 16) + tieBreak);
    }

    private Part partFor(Replica replica) {
        int slot = slot(replica.peer());
        Part part = table[slot];
        if (part == null) {
            part = new Part(replica, expectedGroups);
            table[slot] = part;
            parts.add(part);
        }
        return part;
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

    private static int mix(int value) {
        int mixed = value * 0x9E3779B9;
        return (mixed ^ mixed >>> 15) * 0x85EBCA6B;
    }
}
