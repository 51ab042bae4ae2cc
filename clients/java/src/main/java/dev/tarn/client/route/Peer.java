package dev.tarn.client.route;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * One server's {@link Health}, as this client sees it. Any thread may report. A hiccup is no trouble: hedges and the count
 * of calls in flight deal with it, while avoiding the server would overload its neighbours.
 */
public final class Peer {
    private static final long MIN_PROBE_GAP_MS = 20;
    private static final long MAX_PROBE_GAP_MS = 1000;

    public final int id;
    public final String address;
    /** Of its region, so that it is judged against the servers that could stand in for it. */
    public final Latency latency;

    public final AtomicInteger inFlight = new AtomicInteger();

    private volatile Health health = Health.WELL;
    private volatile long heardMs = Long.MIN_VALUE;
    private volatile long busySinceMs;

    private long probeGapMs = MIN_PROBE_GAP_MS;
    private long nextProbeMs = Long.MIN_VALUE;
    private long relapseBeforeMs = Long.MIN_VALUE;
    private boolean probing;

    Peer(int id, String address, Latency latency) {
        this.id = id;
        this.address = address;
        this.latency = latency;
    }

    Health health() {
        return health;
    }

    /** For how long it has said nothing while it owed an answer. */
    public long silenceMs(long askedMs, long nowMs) {
        return nowMs - Math.max(heardMs, askedMs);
    }

    public void sent(long nowMs) {
        if (inFlight.get() == 0 && busySinceMs != nowMs) {
            busySinceMs = nowMs;
        }
        inFlight.incrementAndGet();
    }

    void suspectIfSilent(long nowMs) {
        if (inFlight.get() > 0 && silenceMs(busySinceMs, nowMs) > latency.hiccupMs()) {
            suspect(Health.SILENT, nowMs);
        }
    }

    public void heard(long nowMs) {
        if (heardMs != nowMs) {
            heardMs = nowMs;
        }
        if (health == Health.SILENT || health == Health.DOWN) {
            health = Health.SLOW;
        }
    }

    /** Only ever makes it worse. A server that relapses soon after it was cleared waits longer each time. */
    public synchronized void suspect(Health observed, long nowMs) {
        if (health == Health.WELL) {
            probeGapMs = nowMs < relapseBeforeMs ? probeGapMs : MIN_PROBE_GAP_MS;
            putOffProbe(nowMs);
        }
        if (observed == Health.STALE) {
            // A probe can't tell whether that has passed, and the read that finds out costs a second call.
            nextProbeMs = nowMs + MAX_PROBE_GAP_MS;
        }
        if (observed.compareTo(health) > 0) {
            health = observed;
        }
    }

    /** Whether to send a probe now. If so, {@link #probed} must follow. */
    boolean startProbe(long nowMs) {
        if (health == Health.WELL) {
            return false;
        }
        synchronized (this) {
            boolean due = !probing && nowMs >= nextProbeMs;
            probing |= due;
            return due;
        }
    }

    synchronized void probed(boolean answered, long sentMs, long nowMs) {
        probing = false;
        if (!answered) {
            health = Health.DOWN;
            putOffProbe(nowMs);
        } else if (health == Health.STALE && nowMs < nextProbeMs) {
            // It was found stale again while the probe was under way.
            heard(nowMs);
        } else if (nowMs - sentMs > latency.patienceMs()) {
            // The first answer after an outage is late, for it includes connecting, perhaps to a new process.
            if (health == Health.DOWN) {
                probeGapMs = MIN_PROBE_GAP_MS;
            }
            heard(nowMs);
            health = Health.SLOW;
            putOffProbe(nowMs);
        } else {
            health = Health.WELL;
            latency.recordRoundTrip(nowMs - sentMs);
            relapseBeforeMs = nowMs + MAX_PROBE_GAP_MS;
        }
    }

    /** Forgets what was observed. It is the last choice in its region until a probe has opened the connections. */
    synchronized void enterService() {
        health = Health.SLOW;
        probeGapMs = MIN_PROBE_GAP_MS;
        nextProbeMs = Long.MIN_VALUE;
        relapseBeforeMs = Long.MIN_VALUE;
    }

    private void putOffProbe(long nowMs) {
        nextProbeMs = nowMs + probeGapMs;
        probeGapMs = Math.min(MAX_PROBE_GAP_MS, 2 * probeGapMs);
    }
}
