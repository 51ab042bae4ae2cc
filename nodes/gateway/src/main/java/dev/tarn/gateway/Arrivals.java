package dev.tarn.gateway;

import dev.tarn.gateway.Catalog.Snapshot;
import java.util.function.Supplier;

/**
 * Tells how early a request may have reached this machine. One that comes while the process is frozen is read after it has
 * woken, and looks new. Only the gap between two ticks shows that. Thread-safe.
 */
final class Arrivals {
    static final long TICK_MS = 50;
    /** A shorter gap may be mere load. */
    private static final long FROZEN_MS = 3000;
    /** By then all that had waited has been read. Ticks, unlike a time, stretch on a slow machine. */
    private static final int BACKLOG_TICKS = 40;

    private final Supplier<Snapshot> now;
    private Snapshot latest;
    private Snapshot earliest;
    private int backlogTicks;

    Arrivals(Supplier<Snapshot> now) {
        this.now = now;
        latest = now.get();
        earliest = latest;
    }

    synchronized void tick() {
        backlogTicks = Math.max(0, backlogTicks - 1);
        look();
    }

    /** What the gateway knew no later than a request came that is being read now. */
    synchronized Snapshot earliest() {
        look();
        return earliest;
    }

    private void look() {
        Snapshot before = latest;
        latest = now.get();
        if (latest.atMs() - before.atMs() > FROZEN_MS) {
            earliest = backlogTicks > 0 ? earliest : before;
            backlogTicks = BACKLOG_TICKS;
        } else if (backlogTicks == 0) {
            earliest = latest;
        }
    }
}
