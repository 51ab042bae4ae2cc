package dev.tarn.client;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of one dataset's writes to each key. Nothing orders the writes of two connections, so a key's on one
 * end before its next is sent on another. Only the batches that share a key, or a sequence, wait for each other. The
 * caller locks.
 */
@SuppressWarnings("UndefinedEquals") // Futures are meant to be compared by identity.
final class KeyTurns {
    /** Writes of a key that follow each other on one connection. */
    private static final class Turn {
        final Writer.Way way;
        int unended;
        /** What the next of them waits for: the turn before, or one of its own that is not sent yet. */
        @Nullable
        CompletableFuture<Void> gate;
        /** Set once another turn follows. */
        @Nullable
        CompletableFuture<Void> ended;

        Turn(Writer.Way way) {
            this.way = way;
        }
    }

    /** A batch's place in the turns of its keys. */
    static final class Ticket {
        private final Turn[] turns;
        /** Null if the batch can go at once. */
        @Nullable
        Wait waits;

        private Ticket(int writes) {
            turns = new Turn[writes];
        }
    }

    /** {@code due} may complete under the caller's lock. It must complete {@code sent} once it has sent or refused the batch. */
    record Wait(CompletableFuture<Void> due, CompletableFuture<Void> sent) {}

    private final Map<ByteString, Turn> lastTurns = new HashMap<>();
    private final Map<Writer.Way, CompletableFuture<Void>> lastWaiters = new HashMap<>();

    /** In the order of the calls. */
    Ticket enter(Writer.Way way, EncodedWrites writes) {
        Ticket ticket = new Ticket(writes.records.length);
        Set<CompletableFuture<Void>> gates = new HashSet<>();
        for (int i = 0; i < ticket.turns.length; i++) {
            Turn turn = lastTurns.compute(writes.key(i), (key, last) -> next(last, way));
            turn.unended++;
            ticket.turns[i] = turn;
            if (turn.gate != null && !turn.gate.isDone()) {
                gates.add(turn.gate);
            }
        }
        lastWaiters.values().removeIf(CompletableFuture::isDone);
        if (lastWaiters.containsKey(way)) {
            gates.add(lastWaiters.get(way));
        }
        if (!gates.isEmpty()) {
            CompletableFuture<Void> sent = new CompletableFuture<>();
            ticket.waits = new Wait(CompletableFuture.allOf(gates.toArray(CompletableFuture<?>[]::new)), sent);
            for (Turn turn : ticket.turns) {
                turn.gate = sent;
            }
            if (way.order() != null) {
                lastWaiters.put(way, sent);
            }
        }
        return ticket;
    }

    /** Once for each write, be it saved, failed or never sent. */
    void leave(Ticket ticket, EncodedWrites writes, int index) {
        Turn turn = ticket.turns[index];
        if (--turn.unended == 0 && !lastTurns.remove(writes.key(index), turn)) {
            requireNonNull(turn.ended).complete(null);
        }
    }

    private static Turn next(@Nullable Turn last, Writer.Way way) {
        if (last != null && last.way.equals(way)) {
            return last;
        }
        Turn turn = new Turn(way);
        if (last != null) {
            last.ended = new CompletableFuture<>();
            turn.gate = last.ended;
        }
        return turn;
    }
}
