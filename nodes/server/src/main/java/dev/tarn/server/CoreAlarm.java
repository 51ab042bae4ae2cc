package dev.tarn.server;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.tarn.net.Turns;
import dev.tarn.protocol.get.GetService;
import dev.tarn.store.io.HugePages;
import dev.tarn.store.io.Libc;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Gets a busy read thread its core back. Linux now and then hands the core to a thread of lower rank, and chooses again only at its
 * next tick, 4 ms later, or when a thread wakes. So the read thread keeps putting an alarm off. If it stops doing that, the alarm
 * wakes a thread that does nothing else. Each network thread has its own instance. See journal/core-alarm.md.
 *
 * <p>That thread also ends a spin. While a compiler replaces a method, the JVM has its callers spin, and a compiler of the lowest rank
 * that lost the core just then would get it back only after a second. See journal/bugs/H1730-a-read-thread-spins-on-the-compiler.md.
 */
final class CoreAlarm {
    /** Setting the alarm costs about 10 µs in a virtual machine, so it is put off only when it is nearly due. */
    private static final long PUT_OFF_EVERY_NANOS = 1_000_000;

    private static final long ALARM_NANOS = 1_400_000;

    /** The kernel may choose a thread of lower rank again. */
    private static final int RINGS = 4;

    private static final long RING_EVERY_NANOS = 400_000;

    /** With fewer gets the thread pauses so often that most alarms would be false. */
    private static final int FEWEST_GETS_PER_WINDOW = 400;

    private static final long WINDOW_NANOS = 100_000_000;

    /** A thread that isn't busy sets the alarm so many times as far ahead, only against a spin. */
    private static final int CALM_FACTOR = 10;

    /** Of the thread's own time, and far more than a turn takes. On a shared core a needless safepoint can last a second. */
    private static final long SPIN_NANOS = 10_000_000;

    /** How a thread is woken later. */
    interface Timer {
        void ringIn(long nanos);
    }

    private final Timer timer;
    private volatile long putOffNanos;
    private long windowStartNanos;
    private int gets;
    private boolean busy;

    CoreAlarm(Timer timer, long nowNanos) {
        this.timer = timer;
        windowStartNanos = nowNanos;
        putOffNanos = nowNanos;
    }

    void onGet(long nowNanos) {
        gets++;
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            busy = gets * WINDOW_NANOS >= FEWEST_GETS_PER_WINDOW * (nowNanos - windowStartNanos);
            gets = 0;
            HugePages.OF_PROCESS.noteGet();
            windowStartNanos = nowNanos;
        }
        int factor = busy ? 1 : CALM_FACTOR;
        if (nowNanos - putOffNanos >= factor * PUT_OFF_EVERY_NANOS) {
            putOffNanos = nowNanos;
            timer.ringIn(busy ? ALARM_NANOS : 2L * factor * PUT_OFF_EVERY_NANOS);
        }
    }

    /**
     * Stops all threads for a moment, again and again while the read thread works but reads no get. A safepoint has to wait for the
     * compiler, and so leaves it the core.
     *
     * @param idle whether the thread is where it waits for gets. One that has merely lost the core uses no CPU either
     */
    static void endSpin(BooleanSupplier silent, BooleanSupplier idle, LongSupplier cpuNanos, Runnable safepoint) {
        long usedNanos = cpuNanos.getAsLong();
        for (long fromNanos = usedNanos; silent.getAsBoolean(); ) {
            if (usedNanos - fromNanos >= SPIN_NANOS) {
                safepoint.run();
                fromNanos = usedNanos;
            }
            LockSupport.parkNanos(ALARM_NANOS);
            long beforeNanos = usedNanos;
            usedNanos = cpuNanos.getAsLong();
            if (usedNanos == beforeNanos && idle.getAsBoolean()) {
                return;
            }
        }
    }

    static GetService between(GetService reads, ThreadFactory threads) {
        FastThreadLocal<Ringer> ofThread = new FastThreadLocal<>() {
            @Override
            protected Ringer initialValue() {
                return new Ringer(threads);
            }

            @Override
            protected void onRemoval(Ringer ringer) {
                ringer.stop();
            }
        };
        return new GetService() {
            @Override
            public void serve(ByteBuf request, Exchange exchange) {
                ofThread.get().alarm.onGet(Turns.ofThisThread().nowNanos());
                reads.serve(request, exchange);
            }

            @Override
            public void flush() {
                reads.flush();
            }
        };
    }

    /** The kernel's timer, and the thread that waits for it. Where there is no such timer, nothing rings. */
    private static final class Ringer implements Timer {
        final CoreAlarm alarm = new CoreAlarm(this, Turns.ofThisThread().nowNanos());

        private final ThreadMXBean jvm = ManagementFactory.getThreadMXBean();
        private final long reader = Thread.currentThread().threadId();
        private final int descriptor = Libc.createTimer();
        /** A period and a delay, each in seconds and nanoseconds. */
        private final MemorySegment setting = Arena.ofAuto().allocate(JAVA_LONG, 4);

        private final MemorySegment count = Arena.ofAuto().allocate(JAVA_LONG);

        private volatile boolean stopped;

        Ringer(ThreadFactory threads) {
            if (descriptor >= 0) {
                threads.newThread(this::ring).start();
            }
        }

        @Override
        public void ringIn(long nanos) {
            setting.setAtIndex(JAVA_LONG, 3, nanos);
            Libc.setTimer(descriptor, setting);
        }

        private void ring() {
            Scheduling.cutInOnWaking();
            while (!stopped) {
                Libc.awaitTimer(descriptor, count);
                long silentSinceNanos = alarm.putOffNanos;
                for (int ring = 1; ring < RINGS && alarm.putOffNanos == silentSinceNanos; ring++) {
                    LockSupport.parkNanos(RING_EVERY_NANOS);
                }
                endSpin(
                        () -> !stopped && alarm.putOffNanos == silentSinceNanos,
                        this::readerIsInNativeCode,
                        () -> jvm.getThreadCpuTime(reader),
                        jvm::findMonitorDeadlockedThreads);
            }
            synchronized (this) {
                Libc.close(descriptor);
            }
        }

        /** Without a stack trace this takes no safepoint. */
        private boolean readerIsInNativeCode() {
            ThreadInfo info = jvm.getThreadInfo(reader);
            return info == null || info.isInNative();
        }

        /** The lock keeps the descriptor open until it has been used for the last time. */
        synchronized void stop() {
            stopped = true;
            ringIn(1);
        }
    }
}
