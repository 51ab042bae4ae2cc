package dev.tarn.client.write;

import dev.tarn.client.WriteResult;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins single writes that come many to a millisecond into batches. Each still gets its own result, as soon as that is known. A
 * batch is some thirty objects, which live until its save, and a backlog of those takes the collector longer than the writes
 * take to send. See journal/writer-garbage.md. Thread-safe.
 */
final class Gatherer {
    private static final int FEWEST_PER_MS = 4;
    private static final int PERIOD_MS = 20;
    private static final int MOST_WRITES = 512;
    private static final int LARGEST_WRITE_BYTES = 2 << 10;

    interface Outlet {
        /** {@code ended} hears of each write that was sent. The result stands for the others. */
        CompletableFuture<WriteResult> submit(String dataset, EncodedWrites batch, ObjIntConsumer<WriteResult> ended);
    }

    private static final class Group {
        final List<EncodedWrites> writes = new ArrayList<>();
        final List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    }

    private final Loop loop;
    private final Outlet queue;
    private final Map<String, Group> groups = new HashMap<>();

    /** Results that became known under the lock, where no caller's code may run. */
    private final Queue<Runnable> unannounced = new ConcurrentLinkedQueue<>();

    private long countedFromMs;
    private int counted;
    private boolean busy;
    private boolean closed;

    Gatherer(Loop loop, Outlet queue) {
        this.loop = loop;
        this.queue = queue;
    }

    /** Takes a batch that is ready to be sent. Returns null if the caller should {@link #flush} and submit it by itself. */
    @Nullable
    CompletableFuture<WriteResult> offer(String dataset, EncodedWrites write) {
        if (!write.canBeJoined() || write.bytes() > LARGEST_WRITE_BYTES) {
            return null;
        }
        CompletableFuture<WriteResult> result = add(dataset, write, loop.nowMs());
        announce();
        return result;
    }

    private synchronized @Nullable CompletableFuture<WriteResult> add(String dataset, EncodedWrites write, long nowMs) {
        if (nowMs - countedFromMs >= PERIOD_MS || counted == 0) {
            busy = counted > 0 && counted >= FEWEST_PER_MS * (nowMs - countedFromMs);
            countedFromMs = nowMs;
            counted = 0;
        }
        counted++;
        if (!busy || closed) {
            return null;
        }
        Group group = groups.get(dataset);
        if (group == null || group.writes.size() == MOST_WRITES || !write.hasStateOf(group.writes.get(0))) {
            submit(dataset);
            group = new Group();
            groups.put(dataset, group);
            loop.schedule(1, () -> flush(dataset));
        }
        CompletableFuture<WriteResult> result = new CompletableFuture<>();
        group.writes.add(write);
        group.results.add(result);
        return result;
    }

    /** Once it returns, the queue has all the dataset's earlier writes. */
    void flush(String dataset) {
        submit(dataset);
        announce();
    }

    void close() {
        synchronized (this) {
            closed = true;
        }
        flushAll();
    }

    void flushAll() {
        synchronized (this) {
            List.copyOf(groups.keySet()).forEach(this::submit);
        }
        announce();
    }

    private synchronized void submit(String dataset) {
        Group group = groups.remove(dataset);
        if (group == null) {
            return;
        }
        List<CompletableFuture<WriteResult>> results = group.results;
        var unused = queue.submit(
                        dataset, new EncodedWrites(group.writes), (result, index) -> end(results.get(index), result))
                .thenAccept(whole -> {
                    if (whole.outcomes().isEmpty()) {
                        results.forEach(unsent -> end(unsent, whole));
                    }
                });
    }

    private void end(CompletableFuture<WriteResult> write, WriteResult result) {
        if (Thread.holdsLock(this)) {
            unannounced.add(() -> write.complete(result));
        } else {
            write.complete(result);
        }
    }

    private void announce() {
        for (Runnable next = unannounced.poll(); next != null; next = unannounced.poll()) {
            next.run();
        }
    }
}
