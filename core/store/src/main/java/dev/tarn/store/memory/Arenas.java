package dev.tarn.store.memory;

import java.lang.foreign.Arena;
import java.util.function.Supplier;

/** Gives mappings their arenas. Closing a shared one involves every thread of the process. */
@SuppressWarnings("MustBeClosedChecker") // Each arena is closed with its mapping.
public final class Arenas {
    private static final ScopedValue<Supplier<Arena>> SOURCE = ScopedValue.newInstance();

    private Arenas() {}

    /** Runs a job whose stores only this thread uses, so that simulations side by side don't hold each other up. */
    public static <T> T confined(Supplier<T> job) {
        return ScopedValue.where(SOURCE, Arena::ofConfined).call(job::get);
    }

    /** Call it after an access has failed. The JVM also interrupts a thread that a closing stops in mid-access. */
    public static void clearInterrupt() {
        boolean _ = Thread.interrupted();
    }

    public static Arena create() {
        return SOURCE.orElse(Arena::ofShared).get();
    }
}
