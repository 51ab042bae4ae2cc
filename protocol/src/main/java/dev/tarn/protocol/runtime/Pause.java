package dev.tarn.protocol.runtime;

import java.util.concurrent.locks.LockSupport;

/** Breaks up long work on a lone core, which Linux would leave to one thread for milliseconds while reads wait. */
public final class Pause {
    private static final boolean LONE_CORE = Runtime.getRuntime().availableProcessors() == 1;

    private Pause() {}

    /** Call it every 100 µs or so, holding no lock. It sleeps, since a thread that yields forfeits its whole slice. */
    public static void forReads() {
        if (LONE_CORE) {
            LockSupport.parkNanos(10_000);
        }
    }
}
