package dev.tarn.server.read;

import dev.tarn.protocol.get.ServerLoad;
import java.util.function.LongSupplier;

/** Gathers one reply's {@link ServerLoad}. Each method counts the time since the last call. */
final class LoadReport {
    private final LongSupplier clock;
    private int cutoff;
    private boolean ofPrefix;
    private long lapNanos;
    private long queueNanos;
    private long diskNanos;

    LoadReport(int cutoff, boolean ofPrefix, long queueNanos, LongSupplier clock) {
        this.cutoff = cutoff;
        this.ofPrefix = ofPrefix;
        this.queueNanos = queueNanos;
        this.clock = clock;
        lapNanos = clock.getAsLong();
    }

    /** Takes on a cutoff for the whole dataset, if that is higher. */
    LoadReport withCutoff(int other) {
        ofPrefix &= cutoff > other;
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
        lapNanos = clock.getAsLong();
        return lapNanos - startNanos;
    }

    private static int micros(long nanos) {
        return Math.clamp(nanos / 1000, 0, Integer.MAX_VALUE);
    }
}
