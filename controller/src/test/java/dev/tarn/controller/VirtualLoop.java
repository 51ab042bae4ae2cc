package dev.tarn.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;

/** A loop whose time passes only when a test says so. */
final class VirtualLoop implements Loop {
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
        Task task = new Task(nowMs + delayMs, scheduled++, run);
        tasks.add(task);
        return () -> tasks.remove(task);
    }

    void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (!tasks.isEmpty() && tasks.first().dueMs() <= endMs) {
            Task task = tasks.removeFirst();
            nowMs = task.dueMs();
            task.run().run();
        }
        nowMs = endMs;
    }

    void runUntil(long limitMs, BooleanSupplier condition) {
        long endMs = nowMs + limitMs;
        while (!condition.getAsBoolean()) {
            assertThat(nowMs).as("the condition holds within %d ms", limitMs).isLessThan(endMs);
            runFor(10);
        }
    }

    /** A process's view of this loop. While it is paused, its tasks wait. */
    Loop pausable(BooleanSupplier paused) {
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
