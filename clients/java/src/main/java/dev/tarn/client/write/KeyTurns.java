package dev.tarn.client.write;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the order of one dataset's writes to each key. Nothing orders the writes of two connections, so a key's on one
 * end before its next is sent on another. Such turns would add up, so a batch that meets a sequence's writes at a key
 * follows them on their connection if it may. Only the batches that share a key, or a sequence, wait for each other.
 * The caller locks.
 */
@SuppressWarnings("UndefinedEquals") // Futures are meant to be compared by identity.
final class KeyTurns {
    private static final Turn[] NO_TURNS = {};
    /**
     * Each change of connection costs a turn and perhaps an opening, which add up if sequences come and go. So a closed one
     * goes on carrying others, until no sequence has written for this long.
     */
    private static final long LINGER_MS = 10_000;

    /** Writes of a key that follow each other on one connection. */
    private static final class Turn {
        final Way via;
        int unended;
        /** Whose the last of them is, and its ticket's {@code released}. */
        Way lastWay;

        CompletableFuture<Void> released;
        /** What the next of them waits for: the turn before, or one of its own that is not sent yet. */
        @Nullable
        CompletableFuture<Void> gate;
        /** Set once another turn follows. */
        @Nullable
        CompletableFuture<Void> ended;

        Turn(Ticket first) {
            via = first.via;
            lastWay = first.own;
            released = first.released;
        }
    }

    /** A batch's place in the turns of its keys. */
    static final class Ticket {
        final Way own;
        /** The way whose connection carries it. */
        final Way via;
        /** The caller completes it once the batch is on that connection, or never will be. A sequence may hold it back. */
        final CompletableFuture<Void> released = new CompletableFuture<>();

        /** Empty for as long as only plain writes are under way. */
        private @Nullable Turn[] turns = NO_TURNS;

        /** Those that have ended in that time. */
        private final BitSet left = new BitSet(0);

        private int leftCount;
        /** Null if the batch can go at once. */
        @Nullable
        Wait waits;

        private Ticket(Way own, Way via) {
            this.own = own;
            this.via = via;
        }
    }

    /** {@code due} may complete under the caller's lock. It must complete {@code sent} once it has sent or refused the batch. */
    record Wait(CompletableFuture<Void> due, CompletableFuture<Void> sent) {}

    private final Map<Long, Turn> lastTurns = new HashMap<>();
    private final Map<Way, CompletableFuture<Void>> lastWaiters = new HashMap<>();

    /** Plain writes need no turns among themselves, so they get theirs only once a sequence writes. */
    private final Map<Ticket, EncodedWrites> withoutTurns = new LinkedHashMap<>();

    private long lingerUntilMs = Long.MIN_VALUE;

    /** In the order of the calls. */
    Ticket enter(Way way, EncodedWrites writes, long nowMs) {
        if (way.order == null && lastTurns.isEmpty()) {
            Ticket ticket = new Ticket(way, way);
            withoutTurns.put(ticket, writes);
            return ticket;
        }
        withoutTurns.forEach(this::giveTurns);
        withoutTurns.clear();
        if (way.order != null) {
            lingerUntilMs = nowMs + LINGER_MS;
        }
        Ticket ticket = new Ticket(way, carrier(way, writes, nowMs < lingerUntilMs));
        giveTurns(ticket, writes);
        return ticket;
    }

    private void giveTurns(Ticket ticket, EncodedWrites writes) {
        Way way = ticket.own;
        ticket.turns = new @Nullable Turn[writes.size()];
        Set<CompletableFuture<Void>> gates = new HashSet<>();
        for (int i = ticket.left.nextClearBit(0); i < ticket.turns.length; i = ticket.left.nextClearBit(i + 1)) {
            Turn turn = lastTurns.compute(writes.keyHash(i), (key, last) -> next(last, ticket));
            turn.unended++;
            ticket.turns[i] = turn;
            if (turn.gate != null && !turn.gate.isDone()) {
                gates.add(turn.gate);
            }
            if (!turn.lastWay.equals(way) && !turn.released.isDone()) {
                gates.add(turn.released);
            }
            turn.lastWay = way;
            turn.released = ticket.released;
        }
        lastWaiters.values().removeIf(CompletableFuture::isDone);
        if (lastWaiters.containsKey(way)) {
            gates.add(lastWaiters.get(way));
        }
        if (!gates.isEmpty()) {
            CompletableFuture<Void> sent = new CompletableFuture<>();
            ticket.waits = new Wait(CompletableFuture.allOf(gates.toArray(CompletableFuture<?>[]::new)), sent);
            for (Turn turn : ticket.turns) {
                requireNonNull(turn).gate = sent;
            }
            if (way.order != null) {
                lastWaiters.put(way, sent);
            }
        }
    }

    private Way carrier(Way own, EncodedWrites writes, boolean lingers) {
        Way best = own.host != null && own.host.isBetterHostThan(own, lingers) ? own.host : own;
        for (int i = 0; i < writes.size(); i++) {
            Turn last = lastTurns.get(writes.keyHash(i));
            if (last != null && last.via.isBetterHostThan(best, lingers)) {
                best = last.via;
            }
        }
        Way via = best.equals(own) || best.admitGuests(writes.size()) ? best : own;
        if (own.order != null) {
            // A sequence's batches wait for each other, so each change of connection would hold up all that follow.
            own.host = via;
        }
        return via;
    }

    /** Once for each write, be it saved, failed or never sent. */
    void leave(Ticket ticket, EncodedWrites writes, int index) {
        if (ticket.turns.length == 0) {
            ticket.left.set(index);
            if (++ticket.leftCount == writes.size()) {
                withoutTurns.remove(ticket);
            }
            return;
        }
        Turn turn = requireNonNull(ticket.turns[index]);
        if (--turn.unended == 0 && !lastTurns.remove(writes.keyHash(index), turn)) {
            requireNonNull(turn.ended).complete(null);
        }
        if (!ticket.via.equals(ticket.own)) {
            ticket.via.onGuestLeft();
        }
    }

    private static Turn next(@Nullable Turn last, Ticket ticket) {
        if (last != null && last.via.equals(ticket.via)) {
            return last;
        }
        Turn turn = new Turn(ticket);
        if (last != null) {
            last.ended = new CompletableFuture<>();
            turn.gate = last.ended;
        }
        return turn;
    }
}
