package dev.tarn.server.work;

import dev.tarn.protocol.runtime.Loop;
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

    public void wake() {
        for (Waiter waiter : List.copyOf(waiting)) {
            if (waiter.condition().getAsBoolean()) {
                waiter.result().complete(true);
            }
        }
    }
}
