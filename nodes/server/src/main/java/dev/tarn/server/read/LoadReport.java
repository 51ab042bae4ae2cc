package dev.tarn.server.read;

import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.ServerLoad;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Gathers one reply's {@link ServerLoad}. Each method counts the time since the last call. */
final class LoadReport {
    /** Null unless the get is traced. */
    private final @Nullable LongSupplier clock;

    private int cutoff;
    private boolean ofPrefix;
    private long lapNanos;
    private long queueNanos;
    private long diskNanos;

    LoadReport(int cutoff, boolean ofPrefix, long queueNanos, @Nullable LongSupplier clock) {
        this.cutoff = cutoff;
        this.ofPrefix = ofPrefix;
        this.queueNanos = queueNanos;
        this.clock = clock;
        lapNanos = clock == null ? 0 : clock.getAsLong();
    }

    /** Null if the reply is to say nothing of the server's load. */
    static @Nullable LoadReport of(int priority, int cutoff, boolean ofPrefix, long waitedNanos) {
        return priority == Priority.NONE || (cutoff == 0 && waitedNanos < ServerLoad.LEAST_WAIT_NANOS)
                ? null
                : new LoadReport(cutoff, ofPrefix, waitedNanos, null);
    }

    /** Adds what a second line says: its wait, and its cutoff if that is higher. */
    LoadReport after(int other, boolean otherOfPrefix, long waitedNanos) {
        // A traced read's own clock counts that wait.
        queueNanos += clock == null ? waitedNanos : 0;
        ofPrefix = (ofPrefix && cutoff > other) || (otherOfPrefix && other >= cutoff);
        cutoff = Math.max(cutoff, other);
        return this;
    }

    void waitedInQueue() {
        queueNanos += lap();
    }

    void waitedForDisk() {
        diskNanos += lap();
    }

    ServerLoad worked() {
        return new ServerLoad(cutoff, ofPrefix, micros(queueNanos), micros(diskNanos), micros(lap()));
    }

    private long lap() {
        long startNanos = lapNanos;
        lapNanos = clock == null ? 0 : clock.getAsLong();
        return lapNanos - startNanos;
    }

    private static int micros(long nanos) {
        return Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
    }
}
