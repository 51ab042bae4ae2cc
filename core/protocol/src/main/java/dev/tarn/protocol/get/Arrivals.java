package dev.tarn.protocol.get;

import com.google.common.collect.Iterators;
import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The order of a {@link Line}. Gets leave as they came, except that a get follows those of its connection whose turn has not begun.
 * Their replies then share one write, which is a third of what a get costs, so a backlog makes its thread faster. No get is passed by one
 * that came over {@link #SHARING_NANOS} after it. See journal/shared-writes.md.
 */
final class Arrivals<G extends Line.Get> extends AbstractQueue<G> {
    static final long SHARING_NANOS = Line.TARGET_NANOS;

    /** Gets of one connection that leave one after another. It is never empty. */
    private static final class Run<G> {
        final long startNanos;
        final Queue<G> gets = new ArrayDeque<>(2);

        Run(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    private final Queue<Run<G>> runs = new ArrayDeque<>();
    private final IdentityHashMap<Object, Run<G>> latestOfConnection = new IdentityHashMap<>();
    private int size;

    @Override
    public boolean offer(G get) {
        Run<G> run = get.connection == null ? null : latestOfConnection.get(get.connection);
        if (run == null || get.joinedNanos - run.startNanos > SHARING_NANOS) {
            run = new Run<>(get.joinedNanos);
            runs.add(run);
            if (get.connection != null) {
                latestOfConnection.put(get.connection, run);
            }
        }
        size++;
        return run.gets.add(get);
    }

    @Override
    public @Nullable G poll() {
        Run<G> first = runs.peek();
        if (first == null) {
            return null;
        }
        G get = first.gets.remove();
        size--;
        // Or one busy connection would keep its run going, and the others waiting.
        latestOfConnection.remove(get.connection, first);
        if (first.gets.isEmpty()) {
            runs.remove();
        }
        return get;
    }

    @Override
    public @Nullable G peek() {
        Run<G> first = runs.peek();
        return first == null ? null : first.gets.peek();
    }

    @Override
    public Iterator<G> iterator() {
        return Iterators.unmodifiableIterator(
                Iterators.concat(Iterators.transform(runs.iterator(), run -> run.gets.iterator())));
    }

    @Override
    public int size() {
        return size;
    }
}
