package dev.tarn.client.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tarn.client.route.KnownReplica;
import dev.tarn.client.route.Peer;
import dev.tarn.client.route.Rank;
import dev.tarn.protocol.get.GetReply;

/** The {@link PartitionGroups groups} of a batch-get that go to one server in one call. */
final class Part {
    private static final long STALE_LAG_MS = 5000;
    private static final long BEARABLE_LAG_MS = 9000;

    /** A part's allowance for its size. */
    private static final long KEY_NANOS = 5_000;

    final KnownReplica replica;
    /** The {@link Rank#place} that the replica had as it was chosen. */
    final int place;

    final int priority;
    final int[] groups;
    /** In all its groups. */
    final int keys;

    long sentMs;
    long sentNanos;
    /** The parts that were sent together, with this one. */
    int siblings;
    /** How long the server may wait to catch up. */
    int waitMs;
    /** How long a call to its region takes. */
    long usualNanos;
    /** When its answer should have come, but for the usual time. See {@link Stragglers}. */
    long expectedNanos;

    boolean overdue;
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

    Part(KnownReplica replica, int place, int priority, int[] groups, int keys) {
        this.place = place;
        this.priority = priority;
        this.replica = replica;
        this.groups = groups;
        this.keys = keys;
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

    void onSent(int parts, long graceNanos, long nowNanos) {
        siblings = parts;
        sentNanos = nowNanos;
        sentMs = Read.toMillis(nowNanos);
        usualNanos = peer().latency.usualNanos();
        expectedNanos = nowNanos + graceNanos + MILLISECONDS.toNanos(waitMs) + keys * KEY_NANOS;
    }

    /** Looks again once it is half as old again. */
    void waitOn(long nowNanos) {
        expectedNanos = nowNanos + (nowNanos - sentNanos) / 2;
        usualNanos = 0;
    }
}
