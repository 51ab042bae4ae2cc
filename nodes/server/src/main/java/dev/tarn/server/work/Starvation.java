package dev.tarn.server.work;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a pool's threads get no CPU. A pool that has work and uses little may as well be waiting for the disk, so a probe of the
 * same rank decides: it needs a little CPU, and must have had it by the next look.
 */
public final class Starvation {
    /** Of a core, for all the threads together. */
    private static final double SUSPECT_SHARE = 0.03;

    private static final long SUSPECT_BUSY_NANOS = 100_000_000;

    /** Several slices, since even a starved thread gets one as it wakes. */
    private static final long PROBE_CPU_NANOS = 10_000_000;

    private final @Nullable Executor prober;
    private final LongSupplier clockNanos;
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private final AtomicInteger unfinished = new AtomicInteger();
    private volatile long busySinceNanos;

    /** Only the looks touch these. */
    private CompletableFuture<?> probe = CompletableFuture.completedFuture(null);

    private boolean probedAtLastLook;
    private boolean starved;
    private long lookedNanos;
    private long cpuAtLookNanos;

    /** @param prober one thread of the pool's rank; null if threads aren't ranked, since none then starves */
    public Starvation(@Nullable Executor prober, LongSupplier clockNanos) {
        this.prober = prober;
        this.clockNanos = clockNanos;
    }

    void added() {
        if (unfinished.getAndIncrement() == 0) {
            busySinceNanos = clockNanos.getAsLong();
        }
    }

    void finished() {
        unfinished.decrementAndGet();
    }

    void notePoolThread() {
        threads.add(Thread.currentThread());
    }

    /** Returns whether the pool is starved. Call it from one thread, twice a second. */
    boolean look() {
        if (prober == null) {
            return false;
        }
        starved = probedAtLastLook ? !probe.isDone() : starved;
        long nowNanos = clockNanos.getAsLong();
        long cpuNanos = threads.stream()
                .mapToLong(thread -> jvm().getThreadCpuTime(thread.threadId()))
                .sum();
        boolean suspect = unfinished.get() > 0
                && nowNanos - busySinceNanos >= SUSPECT_BUSY_NANOS
                && cpuNanos - cpuAtLookNanos < SUSPECT_SHARE * (nowNanos - lookedNanos);
        probedAtLastLook = probe.isDone() && (suspect || starved);
        if (probedAtLastLook) {
            probe = CompletableFuture.runAsync(Starvation::spin, prober);
        }
        lookedNanos = nowNanos;
        cpuAtLookNanos = cpuNanos;
        return starved;
    }

    private static void spin() {
        long untilNanos = jvm().getCurrentThreadCpuTime() + PROBE_CPU_NANOS;
        // A JVM that doesn't measure gives -1.
        for (long usedNanos = 0; usedNanos >= 0 && usedNanos < untilNanos; ) {
            usedNanos = jvm().getCurrentThreadCpuTime();
        }
    }

    private static ThreadMXBean jvm() {
        return ManagementFactory.getThreadMXBean();
    }
}
