package dev.tarn.client.changes;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The heap that one client's calls for changes may fill with pages. A call takes a page's room before it asks for the page, and keeps what
 * the rows need until its caller has them. Only the client's loop may use this.
 *
 * <p>A dataset gets at most half of what the others leave, so a crowd or a stall of one leaves room for the rest. A dataset that holds
 * nothing gets a page of any size while the limit hasn't been passed. So all calls together hold no more than the limit and one page.
 */
final class PageRoom {
    private final long limitBytes;
    private final Map<Long, Long> bytesByDataset = new HashMap<>();

    /** By dataset, in the order of their turns. */
    private final Map<Long, Deque<Waiter>> waiting = new LinkedHashMap<>();

    private long heldBytes;

    private record Waiter(Share share, long bytes, CompletableFuture<Void> granted) {}

    PageRoom(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    Share open(long datasetId) {
        return new Share(datasetId);
    }

    private boolean fits(long datasetId, long bytes) {
        long own = bytesByDataset.getOrDefault(datasetId, 0L);
        return own == 0 ? heldBytes <= limitBytes : own + bytes <= (limitBytes - heldBytes + own) / 2;
    }

    private void grant() {
        for (long datasetId : List.copyOf(waiting.keySet())) {
            for (Deque<Waiter> line = waiting.get(datasetId);
                    line != null && fits(datasetId, line.element().bytes());
                    line = waiting.get(datasetId)) {
                Waiter first = line.remove();
                waiting.remove(datasetId);
                if (!line.isEmpty()) {
                    waiting.put(datasetId, line);
                }
                first.share().add(first.bytes());
                first.granted().complete(null);
            }
        }
    }

    /** What one round of one call holds. */
    final class Share {
        private final long datasetId;
        private long bytes;

        private Share(long datasetId) {
            this.datasetId = datasetId;
        }

        /** False if there is no room, or if others of its dataset wait for some. */
        boolean tryTake(long wanted) {
            boolean taken = !waiting.containsKey(datasetId) && fits(datasetId, wanted);
            if (taken) {
                add(wanted);
            }
            return taken;
        }

        /** Call it only after {@link #tryTake} has failed, and while this holds nothing, or calls could wait for each other. */
        CompletableFuture<Void> await(long wanted) {
            Waiter waiter = new Waiter(this, wanted, new CompletableFuture<>());
            waiting.computeIfAbsent(datasetId, unused -> new ArrayDeque<>()).add(waiter);
            return waiter.granted();
        }

        /** Holds what a page has turned out to need, in place of what was taken for it. */
        void settle(long taken, long needed) {
            add(needed - taken);
            grant();
        }

        /** Gives all back, and ends a wait without an answer. */
        void release() {
            waiting.computeIfPresent(datasetId, (unused, line) -> {
                line.removeIf(waiter -> equals(waiter.share()));
                return line.isEmpty() ? null : line;
            });
            settle(bytes, 0);
        }

        private void add(long more) {
            bytes += more;
            heldBytes += more;
            bytesByDataset.merge(datasetId, more, Long::sum);
            bytesByDataset.remove(datasetId, 0L);
        }
    }
}
