package dev.tarn.simulation;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** One life of a process: a loop with a clock of its own, which can be paused between any two tasks, or killed. */
final class SimProcess implements Loop {
    private static final long WIDEST_ORIGIN_MS = 1L << 40;

    final Machine machine;

    private final Scheduler scheduler;
    private final RandomGenerator random;
    private final long originMs;
    private final Deque<Task> held = new ArrayDeque<>();
    private int pauses;
    private int disturbances;
    private boolean connected = true;
    private boolean dead;
    private int stepsToTrap;
    private Runnable trap = () -> {};
    private long slowestJobMs = 2;

    private final class Task implements Runnable, Timer {
        private final Runnable body;
        private boolean cancelled;

        Task(Runnable body) {
            this.body = body;
        }

        @Override
        public void run() {
            if (dead || cancelled) {
                return;
            }
            if (pauses > 0) {
                held.add(this);
                return;
            }
            body.run();
            if (stepsToTrap > 0 && --stepsToTrap == 0) {
                trap.run();
            }
        }

        @Override
        public void cancel() {
            cancelled = true;
        }
    }

    SimProcess(Scheduler scheduler, RandomGenerator random, Machine machine) {
        this.scheduler = scheduler;
        this.random = random;
        this.machine = machine;
        originMs = random.nextLong(-WIDEST_ORIGIN_MS, WIDEST_ORIGIN_MS);
    }

    @Override
    public long nowMs() {
        return originMs + scheduler.nowMs();
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public Timer schedule(long delayMs, Runnable body) {
        Task task = new Task(body);
        scheduler.after(delayMs, task);
        return task;
    }

    /** A thread pool. Each job waits for a time of its own, so jobs overtake each other. */
    Executor workers() {
        return job -> schedule(random.nextLong(slowestJobMs + 1), job);
    }

    void setSlowestJobMs(long slowestJobMs) {
        this.slowestJobMs = slowestJobMs;
    }

    /** Strikes once the process has run that many more tasks. */
    void afterSteps(int steps, Runnable fault) {
        stepsToTrap = steps;
        trap = fault;
    }

    void pause() {
        disturbances++;
        pauses++;
    }

    boolean paused() {
        return pauses > 0;
    }

    /** Grows whenever it is paused or dies, which may fail the reads that it has under way. */
    int disturbances() {
        return disturbances;
    }

    void resume() {
        pauses = Math.max(0, pauses - 1);
        while (pauses == 0 && !held.isEmpty()) {
            held.remove().run();
        }
    }

    /** To all others it is dead from now on, but it still runs, so that it can let go of its files. */
    void disconnect() {
        disturbances++;
        connected = false;
        stepsToTrap = 0;
        slowestJobMs = 0;
        pauses = 0;
        resume();
    }

    void kill() {
        connected = false;
        dead = true;
    }

    boolean connected() {
        return connected;
    }
}
