package dev.tarn.simulation;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** True time, the one thread on which everything runs, and the record of what happened. */
final class Scheduler {
    /** Far more than any healthy millisecond takes. */
    private static final int MAX_EVENTS_PER_MS = 200_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    /** Those scheduled without a delay, which are most. */
    private final Queue<Event> immediate = new ArrayDeque<>();

    private final List<String> trace = new ArrayList<>();
    private final Multiset<String> running = TreeMultiset.create();
    private final boolean tracing;
    private long nowMs;
    private long scheduled;
    private long hash;
    private int eventsThisMs;
    private @Nullable AssertionError violation;

    /** Those whose streams the script has cut short on purpose. */
    final Set<Long> datasetsWithLosses = new HashSet<>();

    private static final class Event implements Loop.Timer, Comparable<Event> {
        final long dueMs;
        final long order;

        @Nullable
        Runnable task;

        Event(long dueMs, long order, Runnable task) {
            this.dueMs = dueMs;
            this.order = order;
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        @Override
        public int compareTo(Event other) {
            return dueMs != other.dueMs ? Long.compare(dueMs, other.dueMs) : Long.compare(order, other.order);
        }
    }

    Scheduler(boolean tracing) {
        this.tracing = tracing;
    }

    long nowMs() {
        return nowMs;
    }

    Loop.Timer after(long delayMs, Runnable task) {
        Event event = new Event(nowMs + Math.max(0, delayMs), scheduled++, task);
        (delayMs <= 0 ? immediate : events).add(event);
        return event;
    }

    /** Throws the first violation that is reported meanwhile. */
    void runFor(long durationMs) {
        long endMs = nowMs + durationMs;
        while (violation == null) {
            boolean timerDue = !events.isEmpty() && events.peek().dueMs <= (immediate.isEmpty() ? endMs : nowMs);
            if (!timerDue && immediate.isEmpty()) {
                break;
            }
            run((timerDue ? events : immediate).remove());
        }
        if (violation != null) {
            AssertionError first = violation;
            violation = null;
            throw first;
        }
        nowMs = endMs;
    }

    private void run(Event event) {
        if (event.task == null) {
            return;
        }
        eventsThisMs = event.dueMs == nowMs ? eventsThisMs + 1 : 0;
        check(eventsThisMs < MAX_EVENTS_PER_MS, () -> "Some process spins without waiting");
        nowMs = event.dueMs;
        hash = 31 * (31 * hash + nowMs) + event.order;
        guarded(event.task);
    }

    /** Runs until nothing is wrong any more. The supplier says what still is. */
    void await(long limitMs, Supplier<Optional<String>> wrong) {
        long endMs = nowMs + limitMs;
        for (Optional<String> now = wrong.get(); now.isPresent(); now = wrong.get()) {
            if (nowMs >= endMs) {
                throw new AssertionError("After " + limitMs + " ms, " + now.get());
            }
            runFor(100);
        }
    }

    <T> T await(long limitMs, String what, CompletableFuture<T> future) {
        await(limitMs, () -> future.isDone() ? Optional.empty() : Optional.of(what + " has not ended"));
        if (future.isCompletedExceptionally()) {
            throw new AssertionError(what + " failed: " + future.exceptionNow().getMessage(), future.exceptionNow());
        }
        return future.resultNow();
    }

    /** Handles an outcome at once. A future would swallow what the handler throws. */
    <T> void when(CompletableFuture<T> future, Consumer<T> done, Consumer<TarnException> failed) {
        future.whenComplete((value, failure) -> guarded(() -> {
            if (failure == null) {
                done.accept(value);
            } else {
                failed.accept(expected(failure));
            }
        }));
    }

    /** As {@link #when}, for a request that must end once all faults have. */
    <T> void track(String what, CompletableFuture<T> request, Consumer<T> done, Consumer<TarnException> failed) {
        running.add(what);
        when(request.whenComplete((_, _) -> running.remove(what)), done, failed);
    }

    void awaitRequests(long limitMs) {
        await(limitMs, () -> running.isEmpty() ? Optional.empty() : Optional.of("these still hang: " + running));
    }

    /** No fault excuses an INTERNAL error. */
    TarnException expected(Throwable failure) {
        TarnException cause = TarnException.from(failure);
        if (cause.code() == ErrorCode.INTERNAL) {
            report(new AssertionError("An internal error: " + cause.getMessage(), cause));
        }
        return cause;
    }

    void check(boolean holds, Supplier<String> otherwise) {
        if (!holds) {
            report(new AssertionError(otherwise.get()));
        }
    }

    private void guarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | AssertionError e) {
            report(new AssertionError("A task threw " + e, e));
        }
    }

    private void report(AssertionError error) {
        if (violation == null) {
            violation = error;
            note(() -> "VIOLATION " + error.getMessage());
        }
    }

    void note(Supplier<String> line) {
        if (tracing) {
            // Directories have random names, and traces must repeat.
            String text = line.get().replaceAll("/\\S*tarn-simulation\\d+/", "");
            trace.add(String.format(Locale.ROOT, "%8.3f  %s", nowMs / 1000.0, text));
        }
    }

    List<String> trace() {
        return trace;
    }

    /** Of the time and order of every event so far, and of the trace. */
    long hash() {
        return 31 * hash + trace.hashCode();
    }
}
