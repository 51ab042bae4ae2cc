package dev.tarn.store.io;

import java.lang.management.ManagementFactory;
import java.util.function.LongSupplier;

/**
 * Decides whether a thread may take a fresh huge page now. The kernel zeroes one without yielding its core. That takes under a
 * millisecond, or 7 ms where a virtual machine's host has to supply the memory in small pages. So after one slow page, a process
 * that is answering gets makes do with small pages for a while. See journal/fresh-pages.md. Thread-safe.
 */
public final class HugePages {
    public static final HugePages OF_PROCESS = new HugePages(
            System::nanoTime, () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime());

    /** A write of this size takes an eighth of a huge page. */
    public static final int SMALL_STEP_BYTES = 256 << 10;

    private static final long SLOW_NANOS = 3_000_000;

    /** Slow pages then hold gets up for about a thousandth of the time. */
    private static final long PAUSE_NANOS = 7_000_000_000L;

    private static final long SERVING_FOR_NANOS = 1_000_000_000;

    private final LongSupplier clockNanos;
    private final LongSupplier threadCpuNanos;
    private volatile long lastGetNanos;
    private volatile long lastSlowNanos;

    /** Work that may make the kernel zero one huge page. */
    @FunctionalInterface
    public interface Step<E extends Exception> {
        void run() throws E;
    }

    public HugePages(LongSupplier clockNanos, LongSupplier threadCpuNanos) {
        this.clockNanos = clockNanos;
        this.threadCpuNanos = threadCpuNanos;
        lastGetNanos = clockNanos.getAsLong() - SERVING_FOR_NANOS;
        lastSlowNanos = clockNanos.getAsLong() - PAUSE_NANOS;
    }

    /** A thread that answers gets calls this several times a second. */
    public void noteGet() {
        lastGetNanos = clockNanos.getAsLong();
    }

    /** Returns false, without having run the step, if the caller is to use small pages. */
    public <E extends Exception> boolean tryStep(Step<E> step) throws E {
        long nowNanos = clockNanos.getAsLong();
        if (nowNanos - lastGetNanos >= SERVING_FOR_NANOS) {
            step.run();
            return true;
        }
        if (nowNanos - lastSlowNanos < PAUSE_NANOS) {
            return false;
        }
        // By its own time, since a thread of low rank is often kept waiting.
        long beforeNanos = threadCpuNanos.getAsLong();
        step.run();
        if (threadCpuNanos.getAsLong() - beforeNanos >= SLOW_NANOS) {
            lastSlowNanos = nowNanos;
        }
        return true;
    }
}
