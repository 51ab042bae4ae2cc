package dev.tarn.log;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Locale;

/** The log's threads never keep an application from exiting. */
final class Threads {
    private Threads() {}

    static Thread daemon(String name, Runnable task) {
        Thread thread = new Thread(task, name.toLowerCase(Locale.ROOT));
        thread.setDaemon(true);
        return thread;
    }

    /** Waits only briefly, since the caller may be a callback for which that thread is waiting. */
    static void awaitEnd(Thread thread) {
        if (Thread.currentThread() != thread) {
            Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(3));
        }
    }
}
