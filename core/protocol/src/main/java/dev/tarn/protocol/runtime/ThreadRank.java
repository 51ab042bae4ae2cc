package dev.tarn.protocol.runtime;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a server's threads share its cores, be that one or many. A new thread inherits its maker's rank and can't rise above
 * it, so start a pool's threads before one of a lower rank can.
 */
public enum ThreadRank {
    /** Answers gets, and keeps the core until none is left. */
    READS,
    /**
     * The stream and control. It runs when reads pause, and waking takes the core from nobody. Each such thread still gets
     * a tenth of a core that reads would fill, so data stays fresh in an overload.
     */
    LIVE,
    /** Copies, compaction and the optimising compiler. It runs only when nothing else wants to, and a get displaces it at once. */
    SPARE,
    /** Keeps the rank of its maker. */
    INHERITED;

    private static final ThreadLocal<ThreadRank> OF_THREAD = ThreadLocal.withInitial(() -> INHERITED);

    /** Null in any process but a server. */
    private static volatile @Nullable Consumer<ThreadRank> scheduler;

    private static volatile boolean lowered;

    /**
     * Has each thread that starts from now on pass its rank to the scheduler.
     *
     * @param lowers whether that puts any thread below its maker
     */
    public static void applyBy(Consumer<ThreadRank> ranksThisThread, boolean lowers) {
        lowered = lowers;
        scheduler = ranksThisThread;
    }

    public static ThreadRank ofThisThread() {
        return OF_THREAD.get();
    }

    /** Whether the kernel ranks this process's threads. */
    public static boolean areLowered() {
        return lowered;
    }

    /** Whether this thread gives way to reads. */
    public static boolean isLowered() {
        return lowered && (ofThisThread() == LIVE || ofThisThread() == SPARE);
    }

    public ThreadFactory of(ThreadFactory threads) {
        return task -> threads.newThread(runs(task));
    }

    /** Where threads are lowered, these start at once. Elsewhere they start as they are needed. */
    public ExecutorService pool(int size, ThreadFactory threads) {
        ThreadPoolExecutor pool =
                new ThreadPoolExecutor(size, size, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), of(threads));
        if (lowered) {
            pool.prestartAllCoreThreads();
        }
        return pool;
    }

    /** The whole life of a thread of this rank. */
    public Runnable runs(Runnable task) {
        return () -> {
            Consumer<ThreadRank> ranksThisThread = scheduler;
            if (ranksThisThread != null && this != INHERITED) {
                ranksThisThread.accept(this);
            }
            OF_THREAD.set(this);
            task.run();
        };
    }
}
