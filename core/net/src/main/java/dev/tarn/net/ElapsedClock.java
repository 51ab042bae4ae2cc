package dev.tarn.net;

import java.io.FileInputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The time that has passed, with that for which the machine was suspended. {@link System#nanoTime} leaves that out, and
 * would make old data look fresh.
 *
 * <p>A suspension shows as a gain of the wall clock. So does setting that clock, which must not count, so the kernel's
 * uptime says how much was real. Where there is none, all of the gain counts. Any thread may ask.
 */
public final class ElapsedClock {
    private static final long NANOS_PER_MS = 1_000_000;

    /** The uptime comes in steps of 10 ms, and a coarse wall clock in steps of 16. */
    private static final long PRECISION_NANOS = 20 * NANOS_PER_MS;

    private static final ElapsedClock SYSTEM =
            new ElapsedClock(System::nanoTime, System::currentTimeMillis, ElapsedClock::uptimeNanos);

    private final LongSupplier monotonicNanos;
    private final LongSupplier wallMs;
    private final Supplier<OptionalLong> uptimeNanos;
    private final long originNanos;
    private final Leads first;
    private volatile Leads latest;

    /**
     * How far the other clocks were ahead of the monotonic one.
     *
     * @param suspendedNanos what had been counted by then
     */
    private record Leads(long wallNanos, OptionalLong uptimeNanos, long suspendedNanos) {}

    ElapsedClock(LongSupplier monotonicNanos, LongSupplier wallMs, Supplier<OptionalLong> uptimeNanos) {
        this.monotonicNanos = monotonicNanos;
        this.wallMs = wallMs;
        this.uptimeNanos = uptimeNanos;
        originNanos = monotonicNanos.getAsLong();
        first = measure();
        latest = first;
    }

    /** From an origin that all threads of the process share. */
    public static long nowNanos() {
        return SYSTEM.read();
    }

    long read() {
        Leads known = latest;
        long runNanos = runNanos();
        if (Math.abs(wallNanos() - runNanos - known.wallNanos) > PRECISION_NANOS) {
            return settle();
        }
        return runNanos + known.suspendedNanos;
    }

    private long runNanos() {
        return monotonicNanos.getAsLong() - originNanos;
    }

    private long wallNanos() {
        return wallMs.getAsLong() * NANOS_PER_MS;
    }

    private synchronized long settle() {
        Leads now = measure();
        long gainNanos = now.wallNanos - latest.wallNanos;
        if (Math.abs(gainNanos) > PRECISION_NANOS / 2) {
            if (first.uptimeNanos.isPresent() && now.uptimeNanos.isPresent()) {
                gainNanos = now.uptimeNanos.getAsLong() - first.uptimeNanos.getAsLong() - latest.suspendedNanos;
            }
            long countedNanos = gainNanos > PRECISION_NANOS ? gainNanos + PRECISION_NANOS : 0;
            latest = new Leads(now.wallNanos, now.uptimeNanos, latest.suspendedNanos + countedNanos);
        }
        return runNanos() + latest.suspendedNanos;
    }

    /** The quickest of a few tries, since a thread that is held up between two clocks would see a gain. */
    private Leads measure() {
        Leads best = new Leads(0, OptionalLong.empty(), 0);
        long bestNanos = Long.MAX_VALUE;
        for (int tries = 0; tries < 10 && bestNanos > NANOS_PER_MS; tries++) {
            long startNanos = runNanos();
            long wallNanos = wallNanos();
            OptionalLong uptime = uptimeNanos.get();
            long tookNanos = runNanos() - startNanos;
            if (tookNanos < bestNanos) {
                bestNanos = tookNanos;
                best = new Leads(
                        wallNanos - startNanos,
                        uptime.isEmpty() ? uptime : OptionalLong.of(uptime.getAsLong() - startNanos),
                        0);
            }
        }
        return best;
    }

    /** The time since the boot, if the system tells it. Not read through a channel, which an interrupt would close. */
    public static OptionalLong uptimeNanos() {
        try (FileInputStream in = new FileInputStream("/proc/uptime")) {
            String text = new String(in.readNBytes(64), StandardCharsets.US_ASCII);
            return OptionalLong.of(
                    new BigDecimal(text.split(" ", 2)[0]).movePointRight(9).longValue());
        } catch (IOException | NumberFormatException e) {
            return OptionalLong.empty();
        }
    }
}
