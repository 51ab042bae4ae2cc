package dev.tarn.client;

import dev.tarn.protocol.runtime.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** A loop whose time passes only when the test says so. */
final class ManualLoop implements Loop {
    private record Task(long atMs, long order, Runnable run) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atMs).thenComparingLong(Task::order));
    private long nowMs;
    private long order;

    @Override
    public long nowMs() {
        return nowMs;
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable run) {
        Task task = new Task(nowMs + Math.max(0, delayMs), order++, run);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    void run(long durationMs) {
        CompletableFuture<Void> end = new CompletableFuture<>();
        schedule(durationMs, () -> end.complete(null));
        await(end);
    }

    <T> T await(CompletableFuture<T> future) {
        long limitMs = nowMs + 300_000;
        while (!future.isDone()) {
            Task task = tasks.remove();
            if (task.atMs() > limitMs) {
                throw new AssertionError("The future never completes");
            }
            nowMs = task.atMs();
            task.run().run();
        }
        return TarnClient.await(future);
    }
}
