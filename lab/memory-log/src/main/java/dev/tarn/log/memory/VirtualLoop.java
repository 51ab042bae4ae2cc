package dev.tarn.log.memory;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.TreeSet;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;

/** A loop whose time passes only when a test says so. */
public final class VirtualLoop implements Loop {
    private record Task(long dueMs, long order, Runnable run) {}

    private final TreeSet<Task> tasks =
            new TreeSet<>(Comparator.comparingLong(Task::dueMs).thenComparingLong(Task::order));
    private long nowMs;
    private long scheduled;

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
        Task task = new Task(nowMs + Math.max(0, delayMs), scheduled++, run);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    public void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (!tasks.isEmpty() && tasks.first().dueMs() <= endMs) {
            runNext();
        }
        nowMs = endMs;
    }

    /** Stops right after the task that completes the future. */
    public void runUntilDone(long limitMs, Future<?> future) {
        long endMs = nowMs + limitMs;
        while (!future.isDone()) {
            if (tasks.isEmpty() || tasks.first().dueMs() > endMs) {
                throw new AssertionError("The future didn't complete within " + limitMs + " ms");
            }
            runNext();
        }
    }

    private void runNext() {
        Task task = tasks.first();
        tasks.remove(task);
        nowMs = task.dueMs();
        task.run().run();
    }

    public void runUntil(long limitMs, BooleanSupplier condition) {
        long endMs = nowMs + limitMs;
        while (!condition.getAsBoolean()) {
            if (nowMs >= endMs) {
                throw new AssertionError("The condition didn't hold within " + limitMs + " ms");
            }
            runFor(10);
        }
    }

    /** A process's view of this loop. While it is paused, its tasks wait. */
    public Loop pausable(BooleanSupplier paused) {
        return new Loop() {
            private final Deque<Runnable> due = new ArrayDeque<>();

            @Override
            public long nowMs() {
                return nowMs;
            }

            @Override
            public void execute(Runnable task) {
                schedule(0, task);
            }

            @Override
            public Timer schedule(long delayMs, Runnable task) {
                return VirtualLoop.this.schedule(delayMs, () -> {
                    due.add(task);
                    if (due.size() == 1) {
                        drain();
                    }
                });
            }

            private void drain() {
                if (paused.getAsBoolean()) {
                    VirtualLoop.this.schedule(10, this::drain);
                }
                while (!paused.getAsBoolean() && !due.isEmpty()) {
                    due.remove().run();
                }
            }
        };
    }
}
