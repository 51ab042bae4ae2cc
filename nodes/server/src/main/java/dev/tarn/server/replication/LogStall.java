package dev.tarn.server.replication;

import java.util.HashSet;
import java.util.Set;

/**
 * Notices that most of the partitions which a server reads from the log have gone stale together while they waited for it.
 * The cause is then the log, and thousands of replicas that each looked for another source would keep it overloaded. It lives on the loop.
 */
final class LogStall {
    /** In a region of 1,500 servers and 7,500 partitions, each reads five. */
    static final int FEWEST_PARTITIONS = 4;

    /** Lets the other servers' leaders recover too. */
    private static final long AFTERMATH_MS = 3_000;

    private static final int REVIEWS_PER_SECOND = 4;

    private final Set<Object> fresh = new HashSet<>();
    private final Set<Object> stale = new HashSet<>();
    private long untilMs = Long.MIN_VALUE;

    void note(Object reader, long lagMs) {
        boolean missed = lagMs > Timing.MISSED_BEAT_MS;
        if ((missed ? stale : fresh).add(reader)) {
            (missed ? fresh : stale).remove(reader);
        }
    }

    void forget(Object reader) {
        fresh.remove(reader);
        stale.remove(reader);
    }

    boolean lasts(long nowMs) {
        if (stale.size() >= FEWEST_PARTITIONS && stale.size() > fresh.size()) {
            untilMs = nowMs + AFTERMATH_MS;
        }
        return nowMs < untilMs;
    }

    /** How long a replica that reads the log should wait between two searches for a better source. */
    long reviewGapMs(long nowMs) {
        return lasts(nowMs) ? 1000L * stale.size() / REVIEWS_PER_SECOND : 0;
    }
}
