package dev.tarn.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Asks Linux (6.12 and later) for short time slices. A thread that has them gets no more of the processor, but takes it
 * as soon as it wakes, instead of waiting some milliseconds for a copy or the compiler. It needs no rights.
 */
final class ShortSlices {
    private static final long SLICE_NANOS = 200_000;
    private static final long DEFAULT_SLICE = 0;
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int RUNTIME_AT = 24;
    /** The number of sched_setattr, for which older C libraries have no function. That of sched_getattr follows it. */
    private static final Map<String, Long> SET_ATTRIBUTES = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    private ShortSlices() {}

    /** Threads inherit their slices, so this holds for all that the action starts, and for those that they start. */
    static <T> T forThreadsOf(Supplier<T> action) {
        setForThisThread(SLICE_NANOS);
        try {
            return action.get();
        } finally {
            setForThisThread(DEFAULT_SLICE);
        }
    }

    private static void setForThisThread(long sliceNanos) {
        Long set = SET_ATTRIBUTES.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (set == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (syscall(set + 1, attributes, ATTRIBUTES_BYTES) == 0) {
                attributes.set(JAVA_LONG, RUNTIME_AT, sliceNanos);
                // A refusal costs only latency.
                long _ = syscall(set, attributes, 0);
            }
        }
    }

    @SuppressWarnings("restricted")
    private static long syscall(long number, MemorySegment attributes, int third) {
        Linker linker = Linker.nativeLinker();
        try {
            return (long) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("syscall"),
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
                            Linker.Option.firstVariadicArg(1))
                    .invokeExact(number, 0, attributes, third, 0);
        } catch (Throwable e) {
            throw new IllegalStateException("System call " + number + " failed", e);
        }
    }
}
