package dev.tarn.client.read;

import dev.tarn.client.route.KnownReplica;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Rank;
import dev.tarn.protocol.get.GetReply;
import java.util.Arrays;

/** The {@link PartitionGroups groups} of a batch-get that go to one server in one call. */
final class Part {
    private static final long STALE_LAG_MS = 5000;
    private static final long BEARABLE_LAG_MS = 9000;

    /** A part's allowance for its size. */
    static final int KEYS_PER_MS = 100;

    final KnownReplica replica;
    /** The {@link Rank#place} that the replica had as it was chosen. */
    final int place;

    final int priority;
    int[] groups;
    int size;
    /** In all its groups. */
    int keys;

    long sentMs;
    /** How long the server may wait to catch up. */
    int waitMs;
    /** When to look again at why there is no answer. */
    long dueMs;
    /** Its keys no longer wait for it, though its answer still counts. */
    boolean released;

    /** Whether some of its keys have come from a replica that failed. */
    boolean afterFailure;
    /** Whether its replica is expected to answer some of its keys, or they have had no call yet. */
    boolean promising;
    /** Whether it goes on the lane for large reads, where its time says little about its server. */
    boolean large;
    /** Whether it may have to wait for a handshake. */
    boolean connecting;

    Part(KnownReplica replica, int place, int priority, int expectedGroups) {
        this.place = place;
        this.priority = priority;
        this.replica = replica;
        groups = new int[expectedGroups];
    }

    static boolean isStale(GetReply reply) {
        return reply.lagMs() > STALE_LAG_MS;
    }

    /** Whether its time tells about its server. */
    boolean isTypical() {
        return !large && waitMs == 0 && !connecting;
    }

    /** Whether it is within the 10 s of Fresh, with room for the way back. */
    static boolean isBearable(GetReply reply) {
        return reply.lagMs() < BEARABLE_LAG_MS;
    }

    Peer peer() {
        return replica.peer();
    }

    /** Looks again once it is half as old again. */
    void waitOn(long nowMs) {
        dueMs = nowMs + Math.max(1, (nowMs - sentMs) / 2);
    }

    void add(int group, int groupKeys) {
        if (size == groups.length) {
            groups = Arrays.copyOf(groups, 2 * size);
        }
        groups[size++] = group;
        keys += groupKeys;
    }
}
