package dev.tarn.server.work;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds a pool's jobs that hang in the kernel, as they do on a disk that neither works nor fails. A job that is merely long uses its core,
 * or waits in Java for its turn. It counts looks and not time, so a pause of the whole process is no evidence.
 */
public final class HungJobs {
    /** A minute, at two looks a second. The sync of a large index may take a good part of that. */
    public static final int LOOKS = 120;

    /** Since the last look. A call that is tried again and again takes this little too. */
    private static final long IDLE_CPU_NANOS = 2_000_000;

    private final Map<Thread, Job> running = new ConcurrentHashMap<>();

    /** Only the looks touch its fields. */
    private static final class Job {
        long cpuNanos = -1;
        int idleLooks;
    }

    public void run(Runnable job) {
        running.put(Thread.currentThread(), new Job());
        try {
            job.run();
        } finally {
            running.remove(Thread.currentThread());
        }
    }

    boolean anyRuns() {
        return !running.isEmpty();
    }

    /** Returns whether a job hangs. Call it from one thread, twice a second. */
    public boolean look() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        running.forEach((thread, job) -> {
            long cpuNanos = threads.getThreadCpuTime(thread.threadId());
            boolean idle = job.cpuNanos >= 0
                    && cpuNanos - job.cpuNanos <= IDLE_CPU_NANOS
                    && isInKernel(threads.getThreadInfo(thread.threadId()));
            job.idleLooks = idle ? job.idleLooks + 1 : 0;
            job.cpuNanos = cpuNanos;
        });
        return running.values().stream().anyMatch(job -> job.idleLooks >= LOOKS);
    }

    private static boolean isInKernel(@Nullable ThreadInfo thread) {
        return thread != null && thread.isInNative();
    }
}
