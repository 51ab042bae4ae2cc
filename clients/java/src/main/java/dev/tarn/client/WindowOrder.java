package dev.tarn.client;

import dev.tarn.log.Log;
import dev.tarn.proto.AppendWindow;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Halts a {@link WriteSequence} at a write that misses its window. The log takes such a write like any other, so its
 * producer would go on. A write therefore waits while an earlier one of its partition could yet be refused without it.
 * Thread-safe.
 */
final class WindowOrder {
    private static final AppendWindow ALWAYS = AppendWindow.newBuilder()
            .setFromMs(Long.MIN_VALUE)
            .setUntilMs(Long.MAX_VALUE)
            .build();

    private record Pending(AppendWindow window, CompletableFuture<Void> turn) {}

    private static final class Partition {
        final Deque<Pending> waiting = new ArrayDeque<>();
        /** The log's clock has shown this. */
        long reachedMs = Long.MIN_VALUE;

        int unjudged;
        /** Of the last write that was sent. No earlier one that is unjudged can miss its own without it. */
        AppendWindow window = ALWAYS;

        boolean admits(AppendWindow next) {
            return unjudged == 0 || (window.getFromMs() <= reachedMs && next.getUntilMs() <= window.getUntilMs());
        }
    }

    private final Loop loop;
    private final Lifetime lifetime;
    private final Map<Integer, Partition> partitions = new HashMap<>();
    private boolean halted;

    WindowOrder(Loop loop, Lifetime lifetime) {
        this.loop = loop;
        this.lifetime = lifetime;
    }

    synchronized CompletableFuture<Log.Saved> append(
            int partition, StreamRecord record, Supplier<CompletableFuture<Log.Saved>> append) {
        Partition line = partitions.computeIfAbsent(partition, unused -> new Partition());
        Pending write = new Pending(record.hasWindow() ? record.getWindow() : ALWAYS, new CompletableFuture<>());
        CompletableFuture<Log.Saved> result = write.turn.thenCompose(turn -> CompletableFuture.completedFuture(append)
                .thenCompose(Supplier::get)
                .whenComplete((saved, failure) ->
                        judged(line, failure == null && AppendWindows.admit(record, saved.appendTimeMs()), saved)));
        line.waiting.add(write);
        advance(line);
        if (!write.turn.isDone()) {
            var unused = lifetime.bound(write.turn);
        }
        return result;
    }

    /** Completes once the writes that wait now have had their turn. */
    synchronized CompletableFuture<Void> sent() {
        return CompletableFuture.allOf(partitions.values().stream()
                .filter(line -> !line.waiting.isEmpty())
                .map(line -> line.waiting.getLast().turn.exceptionally(refused -> null))
                .toArray(CompletableFuture<?>[]::new));
    }

    private synchronized void advance(Partition line) {
        while (!line.waiting.isEmpty() && (halted || line.admits(line.waiting.element().window))) {
            Pending write = line.waiting.remove();
            if (halted) {
                write.turn.completeExceptionally(WriteSequence.halted());
            } else {
                line.unjudged++;
                line.window = write.window;
                write.turn.complete(null);
            }
        }
    }

    private synchronized void judged(Partition line, boolean counts, Log.Saved saved) {
        line.unjudged--;
        halted |= !counts;
        if (counts) {
            line.reachedMs = Math.max(line.reachedMs, saved.appendTimeMs());
        }
        if (!line.waiting.isEmpty()) {
            // Not on the producer's own thread.
            loop.execute(() -> advance(line));
        }
    }
}
