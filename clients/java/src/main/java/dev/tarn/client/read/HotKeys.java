package dev.tarn.client.read;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lets single reads of a hot key wait for the answer that is on its way. Confirming a value saves bytes but no message,
 * and messages are what such a key's replicas run out of. A key is hot from when a read of it is slow, for as long as its
 * reads overlap. One lane's thread uses it.
 */
final class HotKeys {
    /** Nothing is ever added to it. */
    static final Queue<Read> NO_READS = new ArrayDeque<>(0);

    private static final int SLOTS = 64;
    /** Two ticks of the clock, so that at least one whole millisecond has passed. */
    private static final long SLOW_MS = 2;

    private static final long HOT_FOR_MS = 100;

    private final @Nullable Flight[] latest = new Flight[SLOTS];

    /** A read of one key, and the later ones that wait for it. Their lag counts from when it was sent. */
    static final class Flight {
        private final long hash;
        private final long sharedFromMs;
        private @Nullable Read leader;
        private Queue<Read> followers = NO_READS;
        private long hotUntilMs = Long.MIN_VALUE;

        private Flight(Read leader, long sharedFromMs) {
            hash = hashOf(leader);
            this.leader = leader;
            this.sharedFromMs = sharedFromMs;
        }

        /** Returns the followers, the first time. */
        Queue<Read> end(long nowMs) {
            Queue<Read> waiting = followers;
            hotUntilMs = waiting.isEmpty() ? hotUntilMs : nowMs + HOT_FOR_MS;
            followers = NO_READS;
            leader = null;
            return waiting;
        }
    }

    /** Whether the read now waits for another. */
    boolean follow(Read read, long nowMs) {
        Flight flight = latest[slotOf(read)];
        if (flight == null
                || flight.leader == null
                || flight.hash != hashOf(read)
                || nowMs < flight.sharedFromMs
                || !flight.leader.get.canAnswer(read.get)) {
            return false;
        }
        if (flight.followers.isEmpty()) {
            flight.followers = new ArrayDeque<>();
        }
        return flight.followers.add(read);
    }

    /** Null if its slot is kept for a read that is under way, or for a hot key. */
    @Nullable
    Flight lead(Read read, long nowMs) {
        Flight before = latest[slotOf(read)];
        boolean hot = before != null && nowMs < before.hotUntilMs;
        if (before != null && (before.leader != null || (hot && before.hash != hashOf(read)))) {
            return null;
        }
        Flight flight = new Flight(read, hot ? nowMs : nowMs + SLOW_MS);
        latest[slotOf(read)] = flight;
        return flight;
    }

    private static long hashOf(Read read) {
        return read.get.batch.hashes[0];
    }

    private static int slotOf(Read read) {
        return (int) hashOf(read) & (SLOTS - 1);
    }
}
