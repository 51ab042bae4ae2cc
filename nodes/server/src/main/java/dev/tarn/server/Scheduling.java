package dev.tarn.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks Linux to put reads ahead of the process's other work. It needs no rights, and a refusal costs only latency. */
final class Scheduling {
    private static final long SHORT_SLICE_NANOS = 200_000;
    private static final long DEFAULT_SLICE = 0;
    private static final int THIS_THREAD = 0;
    private static final int SCHED_IDLE = 5;
    private static final int POLICY_AT = 4;
    private static final int NICE_AT = 16;
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int RUNTIME_AT = 24;
    /** The number of sched_setattr, for which older C libraries have no function. That of sched_getattr follows it. */
    private static final @Nullable Long SET_ATTRIBUTES = Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

    private Scheduling() {}

    /**
     * Gives short time slices to the threads that the action starts, and to those that they start. From Linux 6.12 on,
     * such a thread takes the processor as soon as it wakes, instead of waiting milliseconds for a copy to yield.
     */
    static <T> T withShortSlices(Supplier<T> action) {
        change(THIS_THREAD, attributes -> attributes.set(JAVA_LONG, RUNTIME_AT, SHORT_SLICE_NANOS));
        try {
            return action.get();
        } finally {
            change(THIS_THREAD, attributes -> attributes.set(JAVA_LONG, RUNTIME_AT, DEFAULT_SLICE));
        }
    }

    static boolean isSupported() {
        return SET_ATTRIBUTES != null;
    }

    static void runOnlyWhenIdle(int thread) {
        change(thread, attributes -> attributes.set(JAVA_INT, POLICY_AT, SCHED_IDLE));
    }

    static void setNice(int thread, int nice) {
        change(thread, attributes -> attributes.set(JAVA_INT, NICE_AT, nice));
    }

    private static void change(int thread, Consumer<MemorySegment> edit) {
        if (SET_ATTRIBUTES == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (syscall(SET_ATTRIBUTES + 1, thread, attributes, ATTRIBUTES_BYTES) == 0) {
                edit.accept(attributes);
                long _ = syscall(SET_ATTRIBUTES, thread, attributes, 0);
            }
        }
    }

    @SuppressWarnings("restricted")
    private static long syscall(long number, int thread, MemorySegment attributes, int third) {
        Linker linker = Linker.nativeLinker();
        try {
            return (long) linker.downcallHandle(
                            linker.defaultLookup().findOrThrow("syscall"),
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
                            Linker.Option.firstVariadicArg(1))
                    .invokeExact(number, thread, attributes, third, 0);
        } catch (Throwable e) {
            throw new IllegalStateException("System call " + number + " failed", e);
        }
    }
}
