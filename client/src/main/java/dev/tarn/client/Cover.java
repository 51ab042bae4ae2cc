package dev.tarn.client;

import dev.tarn.client.Route.Replica;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Shares keys out among few servers. Of a key's least penalized replicas it takes the one with the most keys so far,
 * and only if none has any, the one with the fewest calls in flight.
 */
final class Cover {
    private final List<Part> parts = new ArrayList<>();
    /** Open addressing by peer id, never more than half full. */
    private final @Nullable Part[] table;

    private final int expectedKeys;
    private final long nowMs;
    private final long deadlineMs;
    private final List<RegionPace> unreached;
    private final int salt;

    /** The salt breaks ties, so that idle replicas take turns. */
    Cover(int keys, int servers, long nowMs, long deadlineMs, List<RegionPace> unreached, int salt) {
        table = new Part[4 * Integer.highestOneBit(Math.max(1, Math.min(keys, servers)))];
        expectedKeys = Math.min(keys, 1 + 8 * keys / Math.max(1, servers));
        this.nowMs = nowMs;
        this.deadlineMs = deadlineMs;
        this.unreached = unreached;
        this.salt = salt;
    }

    List<Part> parts() {
        return parts;
    }

    /** Gives the key to one of the replicas whose bit in {@code tried} is clear, and returns its index, or -1. */
    int assign(int key, Replica[] replicas, long tried) {
        int best = -1;
        int bestPenalty = Integer.MAX_VALUE;
        long bestAppeal = Long.MIN_VALUE;
        for (int i = 0; i < replicas.length && replicas[i].penalty() <= bestPenalty; i++) {
            int penalty = (tried & 1L << i) != 0 ? Integer.MAX_VALUE : penalty(replicas[i]);
            if (penalty == Integer.MAX_VALUE || penalty > bestPenalty) {
                continue;
            }
            long appeal = appeal(replicas[i].peer());
            if (penalty < bestPenalty || appeal > bestAppeal) {
                best = i;
                bestPenalty = penalty;
                bestAppeal = appeal;
            }
        }
        if (best >= 0) {
            partFor(replicas[best]).add(key);
        }
        return best;
    }

    private int penalty(Replica replica) {
        Peer peer = replica.peer();
        boolean unreachedRegion = replica.remote() && (unreached.contains(peer.pace) || isTooFar(peer));
        return replica.penalty() + peer.penalty(nowMs) + (unreachedRegion ? Penalty.UNREACHED_REGION : Penalty.NONE);
    }

    private boolean isTooFar(Peer peer) {
        boolean tooFar = 2 * peer.pace.quickestMs() > deadlineMs - nowMs;
        if (tooFar && !peer.pace.isMeasured()) {
            // Its probes will tell how far it really is.
            peer.suspect(Penalty.SLOW, nowMs);
        }
        return tooFar;
    }

    /** Positive for a server that is already in the cover, and negative for one that isn't. */
    private long appeal(Peer peer) {
        Part part = table[slot(peer)];
        if (part != null) {
            return part.size;
        }
        int tieBreak = mix(peer.id + mix(salt)) >>> 16;
        return -(((peer.inFlight.get() + 1L) << 16) + tieBreak);
    }

    private Part partFor(Replica replica) {
        int slot = slot(replica.peer());
        Part part = table[slot];
        if (part == null) {
            part = new Part(replica, expectedKeys);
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
