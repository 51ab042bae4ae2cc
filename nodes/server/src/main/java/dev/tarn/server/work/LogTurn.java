package dev.tarn.server.work;

import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * A server's leave from the controller to read bases from the log, which it asks for while it rebuilds from busy peers.
 * Call it on the loop alone.
 */
public final class LogTurn {
    /** A server that answers fewer keys a second sends its copies at full speed, and needs no sparing. */
    private static final long BUSY_KEYS_PER_SECOND = 1_000;

    private static final long WANTED_FOR_MS = 2_000;

    /** So many bases fill a turn. The others go on copying from peers, which adds to its rate. */
    private static final int SEATS = 4;

    private final Set<Object> seated = new HashSet<>();
    private final Loop loop;
    private final LongSupplier keysPerSecond;
    private final Runnable reportSoon;
    private long wantedUntilMs = Long.MIN_VALUE;
    private long heldUntilMs = Long.MIN_VALUE;
    private long bytesPerSecond = 1;
    private double paidUntilMs = Double.NEGATIVE_INFINITY;

    /**
     * @param keysPerSecond those that this server answers
     * @param reportSoon has a report sent
     */
    public LogTurn(Loop loop, LongSupplier keysPerSecond, Runnable reportSoon) {
        this.reportSoon = reportSoon;
        this.loop = loop;
        this.keysPerSecond = keysPerSecond;
    }

    /** Whether this server's own peers should spare it. */
    public boolean isBusy() {
        return keysPerSecond.getAsLong() >= BUSY_KEYS_PER_SECOND;
    }

    /** Has the next reports ask for a turn, and returns whether the server holds one in which the reader has a seat. */
    public boolean ask(Object reader) {
        if (!isWanted()) {
            reportSoon.run();
        }
        wantedUntilMs = loop.nowMs() + WANTED_FOR_MS;
        if (loop.nowMs() >= heldUntilMs) {
            return false;
        }
        if (seated.size() < SEATS) {
            seated.add(reader);
        }
        return seated.contains(reader);
    }

    public void leave(Object reader) {
        seated.remove(reader);
    }

    public boolean isWanted() {
        return loop.nowMs() < wantedUntilMs;
    }

    /** Takes the controller's answer to a report. A rate of 0 is none. */
    public void grant(long grantedBytesPerSecond) {
        heldUntilMs = grantedBytesPerSecond > 0 ? loop.nowMs() + States.LOG_TURN_MS : Long.MIN_VALUE;
        bytesPerSecond = grantedBytesPerSecond > 0 ? grantedBytesPerSecond : bytesPerSecond;
    }

    /** Counts bytes that were read, and returns how long their reader must wait. */
    public long chargeMs(long bytes) {
        double nowMs = (double) loop.nowMs();
        paidUntilMs = Math.max(paidUntilMs, nowMs) + 1000.0 * bytes / bytesPerSecond;
        return (long) (paidUntilMs - nowMs);
    }
}
