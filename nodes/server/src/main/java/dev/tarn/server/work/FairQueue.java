package dev.tarn.server.work;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A queue in which datasets take turns, however much each has waiting. Thread-safe. */
final class FairQueue<T> {
    /** By dataset id, the next in turn first. None is empty. */
    private final LinkedHashMap<Long, Deque<T>> queues = new LinkedHashMap<>();

    synchronized void add(long datasetId, T item) {
        queues.computeIfAbsent(datasetId, _ -> new ArrayDeque<>()).add(item);
    }

    /** Takes the next. There must be one. */
    synchronized T remove() {
        Map.Entry<Long, Deque<T>> turn = queues.pollFirstEntry();
        T item = turn.getValue().remove();
        if (!turn.getValue().isEmpty()) {
            queues.put(turn.getKey(), turn.getValue());
        }
        return item;
    }

    synchronized @Nullable T poll() {
        return queues.isEmpty() ? null : remove();
    }

    synchronized int size() {
        return queues.values().stream().mapToInt(Deque::size).sum();
    }

    synchronized void remove(long datasetId, T item) {
        Deque<T> queue = queues.get(datasetId);
        if (queue != null && queue.remove(item) && queue.isEmpty()) {
            queues.remove(datasetId);
        }
    }

    synchronized boolean isEmpty() {
        return queues.isEmpty();
    }
}
