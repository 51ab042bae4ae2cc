package dev.tarn.server;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tarn.protocol.runtime.LiveSteps;
import dev.tarn.protocol.runtime.ThreadRank;
import dev.tarn.store.io.Libc;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Has Linux share the cores by {@link ThreadRank}. It needs no rights, and a refusal costs only latency. */
public final class Scheduling {
    // In a model of a core that reads keep 77% busy, ranks cut their p99 from 40 ms to under 5.
    // They are off unless the launcher knows that a server has its cores to itself, as other busy processes would
    // starve
    // its spare threads. See journal/threads.md.
    static final boolean LOWERS_THREADS = Boolean.getBoolean("tarn.rank.threads");

    /** From Linux 6.12 on, a thread that wakes takes the core from one with a longer slice, such as another process's. */
    private static final long SHARED_CORE_SLICE_NANOS = 200_000;
    /**
     * Once reads have run for the shortest slice of all waiting threads, one of those gets the core until the next timer
     * tick, which is most of a read's 5 ms. So slices outlast nearly every burst of reads.
     */
    private static final long SLICE_NANOS = 3_500_000;

    private static final long READS_SLICE_NANOS = SLICE_NANOS - 100_000;
    private static final int LIVE_NICE = 10;
    private static final int THIS_THREAD = 0;
    private static final int SCHED_BATCH = 3;
    private static final int SCHED_IDLE = 5;
    private static final int POLICY_AT = 4;
    private static final int NICE_AT = 16;
    private static final int SLICE_AT = 24;
    private static final int ATTRIBUTES_BYTES = 48;
    /** The number of sched_setattr, for which older C libraries have no function. That of sched_getattr follows it. */
    private static final @Nullable Long SET_ATTRIBUTES = Map.of("Linux amd64", 314L, "Linux aarch64", 274L)
            .get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));

    private static boolean started;

    private Scheduling() {}

    /** Call it before the server starts its threads. */
    static void start() {
        ThreadRank.applyBy(rank -> give(rank, THIS_THREAD), LOWERS_THREADS);
        if (LOWERS_THREADS) {
            LiveSteps.start(new DefaultThreadFactory("tarn-stand-in", true));
        }
    }

    /**
     * Ranks the threads that the JVM and libraries have made, which only their names tell apart. Call it first in the process, as
     * the compilers would take half of a starting server's core. Call it again once the node has started, as a scrape at the reads'
     * rank held them up for 3 to 8 ms at a time. See journal/stalls.md.
     */
    public static synchronized void rankByName() {
        if (!LOWERS_THREADS) {
            return;
        }
        for (KernelThread thread : KernelThread.all()) {
            if (thread.dueRank() != ThreadRank.INHERITED) {
                apply(started ? thread.dueRank() : ThreadRank.LIVE, thread.id());
            }
        }
    }

    /** Lowers the optimising compiler. Until then it ranks with the opening of stores, which would starve it and so stay slow. */
    static synchronized void endStart() {
        started = true;
        rankByName();
    }

    private static void give(ThreadRank rank, int thread) {
        if (rank == ThreadRank.READS || LOWERS_THREADS) {
            apply(rank, thread);
        }
    }

    /** From now on this thread takes the core from any other of the server's as it wakes. */
    static void cutInOnWaking() {
        apply(ThreadRank.READS, SHARED_CORE_SLICE_NANOS, THIS_THREAD);
    }

    static void apply(ThreadRank rank, int thread) {
        apply(rank, sliceNanos(rank), thread);
    }

    private static void apply(ThreadRank rank, long sliceNanos, int thread) {
        if (SET_ATTRIBUTES == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (syscall(SET_ATTRIBUTES + 1, thread, attributes, ATTRIBUTES_BYTES) != 0) {
                return;
            }
            attributes.set(JAVA_LONG, SLICE_AT, sliceNanos);
            if (rank != ThreadRank.READS) {
                attributes.set(JAVA_INT, POLICY_AT, SCHED_BATCH);
                attributes.set(JAVA_INT, NICE_AT, Math.max(LIVE_NICE, attributes.get(JAVA_INT, NICE_AT)));
            }
            long _ = syscall(SET_ATTRIBUTES, thread, attributes, 0);
            if (rank == ThreadRank.SPARE) {
                // In a call of its own, since this policy keeps a slice but takes none.
                attributes.set(JAVA_INT, POLICY_AT, SCHED_IDLE);
                long _ = syscall(SET_ATTRIBUTES, thread, attributes, 0);
                Libc.keepShareOfDisk(thread);
            }
        }
    }

    private static long sliceNanos(ThreadRank rank) {
        if (rank != ThreadRank.READS) {
            return SLICE_NANOS;
        }
        return LOWERS_THREADS ? READS_SLICE_NANOS : SHARED_CORE_SLICE_NANOS;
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
