package dev.tarn.server.work;

import dev.tarn.protocol.runtime.Loop;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Long polls, each held until its condition holds or its time is up. Call it on the loop alone. */
public final class Waiters {
    private record Waiter(BooleanSupplier condition, CompletableFuture<Boolean> result) {}

    private final Loop loop;
    private final Set<Waiter> waiting = new LinkedHashSet<>();
    private final List<Runnable> watchers = new ArrayList<>();

    public Waiters(Loop loop) {
        this.loop = loop;
    }

    /** Completes on the loop, with false if the time ran out. */
    public CompletableFuture<Boolean> until(BooleanSupplier condition, long waitMs) {
        boolean holds = condition.getAsBoolean();
        if (holds || waitMs <= 0) {
            return CompletableFuture.completedFuture(holds);
        }
        Waiter waiter = new Waiter(condition, new CompletableFuture<>());
        waiting.add(waiter);
        Loop.Timer timer = loop.schedule(waitMs, () -> waiter.result().complete(false));
        return waiter.result().whenComplete((_, failure) -> {
            timer.cancel();
            waiting.remove(waiter);
        });
    }

    /** Runs the watcher at each {@link #wake}. It must not watch or unwatch. */
    public void watch(Runnable watcher) {
        watchers.add(watcher);
    }

    public void unwatch(Runnable watcher) {
        watchers.remove(watcher);
    }

    public void wake() {
        watchers.forEach(Runnable::run);
        if (waiting.isEmpty()) {
            return;
        }
        for (Waiter waiter : List.copyOf(waiting)) {
            if (waiter.condition().getAsBoolean()) {
                waiter.result().complete(true);
            }
        }
    }
}
