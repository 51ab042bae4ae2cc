package dev.tarn.protocol.batch;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a bounded number of idle things that are costly to make, and never waits for one. A thread looks in its own slot first, so busy
 * threads share no cache line. Unlike a thread-local, it doesn't grow with the number of virtual threads.
 */
final class Pool<T> {
    /** So that two slots lie at least a cache line apart. */
    private static final int STRIDE = 16;

    private final int slots;
    private final AtomicReferenceArray<@Nullable T> idle;
    private final Supplier<T> make;
    private final Consumer<T> free;

    Pool(int slots, Supplier<T> make, Consumer<T> free) {
        this.slots = slots;
        this.idle = new AtomicReferenceArray<>(slots * STRIDE);
        this.make = make;
        this.free = free;
    }

    /** The thing is freed if the action throws, or if the pool is full afterwards. */
    <R> R lend(Function<T, R> action) {
        int home = (int) (Thread.currentThread().getId() % slots);
        T thing = take(home);
        boolean isKept = false;
        try {
            R result = action.apply(thing);
            isKept = keep(home, thing);
            return result;
        } finally {
            if (!isKept) {
                free.accept(thing);
            }
        }
    }

    private T take(int home) {
        for (int step = 0; step < slots; step++) {
            int at = (home + step) % slots * STRIDE;
            T thing = idle.get(at);
            if (thing != null && idle.compareAndSet(at, thing, null)) {
                return thing;
            }
        }
        return make.get();
    }

    private boolean keep(int home, T thing) {
        for (int step = 0; step < slots; step++) {
            int at = (home + step) % slots * STRIDE;
            if (idle.get(at) == null && idle.compareAndSet(at, null, thing)) {
                return true;
            }
        }
        return false;
    }
}
