package dev.tarn.log;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The records of one topic that wait for a producer. Those whose leader has no room are set aside, so that they hold up no
 * other leader's. Each partition's records stay in order: all that are set aside are at one gate, and came before the rest.
 */
final class TopicLine<T> {
    final Shares.Route route;
    final Deque<T> arrived = new ArrayDeque<>();
    final Map<Shares.Gate, Deque<T>> setAside = new LinkedHashMap<>();

    TopicLine(Shares.Route route) {
        this.route = route;
    }

    void setAside(Shares.Gate gate, T record) {
        setAside.computeIfAbsent(gate, unused -> new ArrayDeque<>()).add(record);
    }

    /** Call it whenever a partition has changed its gate. */
    void takeBack() {
        // One at a time, so that a full heap leaves each record in one place.
        for (Deque<T> records : setAside.values()) {
            while (!records.isEmpty()) {
                arrived.addFirst(records.getLast());
                records.removeLast();
            }
        }
        setAside.clear();
    }

    Stream<Deque<T>> queues() {
        return Stream.concat(setAside.values().stream(), Stream.of(arrived));
    }

    boolean isEmpty() {
        return arrived.isEmpty() && setAside.isEmpty();
    }
}
