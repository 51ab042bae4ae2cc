package dev.tarn.log;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.tarn.protocol.runtime.ThreadRank;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Supplier;

/**
 * The log's threads never keep an application from exiting. Kafka loads classes by name from a thread's class loader, and a
 * caller's may not see them. That would fail in a static initializer, which Java never runs again.
 */
final class LogThreads {
    private LogThreads() {}

    static Thread daemon(String name, Runnable task) {
        return daemon(name, ThreadRank.LIVE, task);
    }

    static Thread daemon(String name, TrafficClass lane, Runnable task) {
        return daemon(name + "-" + lane, lane == TrafficClass.BULK ? ThreadRank.SPARE : ThreadRank.LIVE, task);
    }

    private static Thread daemon(String name, ThreadRank rank, Runnable task) {
        Thread thread = new Thread(rank.runs(task), name.toLowerCase(Locale.ROOT));
        thread.setDaemon(true);
        thread.setContextClassLoader(LogThreads.class.getClassLoader());
        return thread;
    }

    /** For making a Kafka client on any thread. The client's own threads inherit the loader. */
    static <T> T withOwnClassLoader(Supplier<T> task) {
        Thread thread = Thread.currentThread();
        ClassLoader callers = thread.getContextClassLoader();
        thread.setContextClassLoader(LogThreads.class.getClassLoader());
        try {
            return task.get();
        } finally {
            thread.setContextClassLoader(callers);
        }
    }

    /** Waits only briefly, since the caller may be a callback for which that thread is waiting. */
    static void awaitEnd(Thread thread) {
        if (Thread.currentThread() != thread) {
            Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(3));
        }
    }
}
