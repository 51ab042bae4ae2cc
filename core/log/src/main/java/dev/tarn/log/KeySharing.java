package dev.tarn.log;

import java.util.concurrent.TimeUnit;

/** Whether any of a client's producers has lately met other writers at its keys. Thread-safe. */
final class KeySharing {
    private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(10);

    private volatile long untilNanos = System.nanoTime();

    void note() {
        untilNanos = System.nanoTime() + KEPT_NANOS;
    }

    boolean isRecent() {
        return System.nanoTime() - untilNanos < 0;
    }
}
