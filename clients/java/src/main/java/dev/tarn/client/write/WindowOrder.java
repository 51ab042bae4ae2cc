package dev.tarn.client.write;

import dev.tarn.client.Lifetime;
import dev.tarn.client.WriteSequence;
import dev.tarn.log.Log;
import dev.tarn.proto.AppendWindow;
import dev.tarn.protocol.AppendWindows;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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

    private record Pending(AppendWindow window, CompletableFuture<Void> turn, CompletableFuture<?> sent) {}

    private static final class Partition {
        final Deque<Pending> waiting = new ArrayDeque<>();
        /** The log's clock has shown this. */
        long reachedMs = Long.MIN_VALUE;

        int unjudged;
        /** Of the last write that was sent. No earlier one that is unjudged can miss its own without it. */
        AppendWindow window = ALWAYS;
        /** Whether that window had begun by then. A later answer may be of another connection, and prove nothing. */
        boolean begun;

        boolean admits(AppendWindow next) {
            return unjudged == 0 || (begun && next.getUntilMs() <= window.getUntilMs());
        }
    }

    private final Loop loop;
    private final Lifetime lifetime;
    private final Map<Integer, Partition> partitions = new HashMap<>();
    private boolean halted;
    private int held;

    WindowOrder(Loop loop, Lifetime lifetime) {
        this.loop = loop;
        this.lifetime = lifetime;
    }

    synchronized CompletableFuture<Log.Saved> append(
            int partition, @Nullable AppendWindow given, Supplier<CompletableFuture<Log.Saved>> append) {
        AppendWindow window = given == null ? ALWAYS : given;
        Partition line = partitions.computeIfAbsent(partition, unused -> new Partition());
        CompletableFuture<Void> turn = new CompletableFuture<>();
        CompletableFuture<CompletableFuture<Log.Saved>> sent =
                turn.thenApply(due -> CompletableFuture.completedFuture(append)
                        .thenCompose(Supplier::get)
                        .whenComplete((saved, failure) -> judged(
                                line, failure == null && AppendWindows.admit(window, saved.appendTimeMs()), saved)));
        line.waiting.add(new Pending(window, turn, sent));
        held++;
        advance(line);
        if (!turn.isDone()) {
            var unused = lifetime.bound(turn);
        }
        return sent.thenCompose(Function.identity());
    }

    /** Completes once the writes that wait now have been sent or refused. */
    synchronized CompletableFuture<Void> sent() {
        if (held == 0) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.allOf(partitions.values().stream()
                .filter(line -> !line.waiting.isEmpty())
                .map(line -> line.waiting.getLast().sent.exceptionally(refused -> null))
                .toArray(CompletableFuture<?>[]::new));
    }

    private synchronized void advance(Partition line) {
        while (!line.waiting.isEmpty() && (halted || line.admits(line.waiting.element().window))) {
            Pending write = line.waiting.remove();
            held--;
            if (halted) {
                write.turn.completeExceptionally(WriteSequence.halted());
            } else {
                line.unjudged++;
                line.window = write.window;
                line.begun = write.window.getFromMs() <= line.reachedMs;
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
