package dev.tarn.protocol.runtime;

import java.lang.ref.SoftReference;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * For code in somebody else's process, whose heap may be full for a moment. Any allocation can then fail, and take with it the task
 * that was to come next. So threads {@linkplain #outlast outlast} such errors, and each part is mended afterward.
 */
public final class HeapShortages implements AutoCloseable {
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Runnable mend;
    private final Thread thread;

    /** The JVM clears it before it throws any OutOfMemoryError for the heap, wherever that is caught. */
    private SoftReference<Object> canary = new SoftReference<>(new Object());

    private volatile boolean closed;

    /** Runs {@code mend} after each shortage. It must do no harm if nothing was lost. */
    public HeapShortages(ThreadFactory threads, Runnable mend) {
        this.mend = mend;
        thread = threads.newThread(() -> outlast(this::watch));
        thread.setDaemon(true);
        thread.start();
    }

    /** Runs the task again for as long as it ends for want of memory. */
    public static void outlast(Runnable task) {
        while (true) {
            try {
                task.run();
                return;
            } catch (OutOfMemoryError passing) {
                // Even logging it needs memory.
                LockSupport.parkNanos(PAUSE_NANOS);
            }
        }
    }

    private void watch() {
        while (!closed) {
            if (canary.get() == null) {
                // Made first, so that it also shows a shortage that spoils the mending.
                SoftReference<Object> next = new SoftReference<>(new Object());
                mend.run();
                canary = next;
            }
            LockSupport.parkNanos(LOOK_NANOS);
        }
    }

    @Override
    public void close() {
        closed = true;
        LockSupport.unpark(thread);
    }
}
