package dev.tarn.gateway.datasets;

import dev.tarn.proto.Change;
import dev.tarn.proto.ClusterState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** When this gateway heard of the latest deletions, so that it can say which of them came before a request. Thread-safe. */
public final class HeardDeletions {
    private static final int KEPT = 256;

    private record News(long atNanos, long nextOffset) {}

    private final Deque<News> newestFirst = new ArrayDeque<>();
    private List<Change> known = List.of();

    /** Takes each new state. */
    public synchronized void note(ClusterState state) {
        if (state.getDeletionsList().equals(known)) {
            return;
        }
        known = state.getDeletionsList();
        newestFirst.addFirst(new News(System.nanoTime(), state.getNextOffset()));
        if (newestFirst.size() > KEPT) {
            newestFirst.removeLast();
        }
    }

    /** A control offset: all deletions below it had happened by that {@link System#nanoTime}. */
    public synchronized long offsetAt(long nanos) {
        return newestFirst.stream()
                .filter(news -> nanos - news.atNanos() >= 0)
                .mapToLong(News::nextOffset)
                .findFirst()
                .orElse(0);
    }
}
