package dev.tarn.client;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lets single reads of a hot key wait for the answer that is on its way. Confirming a value saves bytes but no message,
 * and messages are what such a key's replicas run out of. A key is hot from when a read of it is slow, for as long as its
 * reads overlap. One lane's thread uses it.
 */
final class HotKeys {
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
        private List<Read> followers = List.of();
        private long hotUntilMs = Long.MIN_VALUE;

        private Flight(Read leader, long sharedFromMs) {
            hash = hashOf(leader);
            this.leader = leader;
            this.sharedFromMs = sharedFromMs;
        }

        /** Returns the followers, the first time. */
        List<Read> end(long nowMs) {
            List<Read> waiting = followers;
            hotUntilMs = waiting.isEmpty() ? hotUntilMs : nowMs + HOT_FOR_MS;
            followers = List.of();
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
            flight.followers = new ArrayList<>();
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
