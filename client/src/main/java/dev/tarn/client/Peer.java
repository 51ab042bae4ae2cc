package dev.tarn.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * What this client has observed of one server. Any thread may report. Trouble raises the suspicion; an answer lowers it
 * to SLOW, and only a probe that is answered in time clears it. A hiccup is no trouble: hedges and the count of calls in
 * flight deal with it, while shunning the server would overload its neighbours.
 */
final class Peer {
    private static final long MIN_PROBE_GAP_MS = 20;
    private static final long MAX_PROBE_GAP_MS = 1000;

    final int id;
    final String address;
    final RegionPace pace;
    final AtomicInteger inFlight = new AtomicInteger();

    private volatile int suspicion = Penalty.NONE;
    private volatile long heardMs = Long.MIN_VALUE;
    private volatile long busySinceMs;
    private volatile long shunnedUntilMs = Long.MIN_VALUE;

    private volatile long lagsUntilMs = Long.MIN_VALUE;
    private long probeGapMs = MIN_PROBE_GAP_MS;
    private long nextProbeMs = Long.MIN_VALUE;
    private long relapseBeforeMs = Long.MIN_VALUE;
    private boolean probing;

    Peer(int id, String address, RegionPace pace) {
        this.id = id;
        this.address = address;
        this.pace = pace;
    }

    int penalty(long nowMs) {
        return suspicion + (nowMs < shunnedUntilMs ? Penalty.SHUNNED : Penalty.NONE);
    }

    boolean down() {
        return suspicion == Penalty.DOWN;
    }

    /** For how long it has said nothing while it owed an answer. */
    long silenceMs(long askedMs, long nowMs) {
        return nowMs - Math.max(heardMs, askedMs);
    }

    void sent(long nowMs) {
        if (inFlight.get() == 0) {
            busySinceMs = nowMs;
        }
        inFlight.incrementAndGet();
    }

    void suspectIfSilent(long nowMs) {
        if (inFlight.get() > 0 && silenceMs(busySinceMs, nowMs) > pace.hiccupMs()) {
            suspect(Penalty.SILENT, nowMs);
        }
    }

    void heard(long nowMs) {
        if (heardMs != nowMs) {
            heardMs = nowMs;
        }
        if (suspicion > Penalty.SLOW) {
            suspicion = Penalty.SLOW;
        }
    }

    /** Prefers other replicas for a while, of a server that answers but not usefully. */
    void shunUntil(long timeMs) {
        shunnedUntilMs = timeMs;
    }

    /** Shuns a server that lags badly or is catching up. */
    void lagsUntil(long timeMs) {
        lagsUntilMs = timeMs;
        shunUntil(timeMs);
    }

    boolean lags(long nowMs) {
        return nowMs < lagsUntilMs;
    }

    /** The level is SLOW, SILENT or DOWN. A server that relapses soon after it was cleared waits longer each time. */
    synchronized void suspect(int level, long nowMs) {
        if (suspicion == Penalty.NONE) {
            probeGapMs = nowMs < relapseBeforeMs ? probeGapMs : MIN_PROBE_GAP_MS;
            putOffProbe(nowMs);
        }
        suspicion = Math.max(suspicion, level);
    }

    /** Whether to send a probe now. If so, {@link #probed} must follow. */
    boolean startProbe(long nowMs) {
        if (suspicion == Penalty.NONE) {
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
            suspicion = Penalty.DOWN;
            putOffProbe(nowMs);
        } else if (nowMs - sentMs > pace.patienceMs()) {
            // The first answer after an outage is late, for it includes connecting, perhaps to a new process.
            if (suspicion == Penalty.DOWN) {
                probeGapMs = MIN_PROBE_GAP_MS;
            }
            heard(nowMs);
            putOffProbe(nowMs);
        } else {
            suspicion = Penalty.NONE;
            pace.recordRoundTrip(nowMs - sentMs);
            relapseBeforeMs = nowMs + MAX_PROBE_GAP_MS;
        }
    }

    /** Forgets what was observed, since it no longer says anything about the server. */
    synchronized void startAfresh() {
        suspicion = Penalty.NONE;
        relapseBeforeMs = Long.MIN_VALUE;
    }

    private void putOffProbe(long nowMs) {
        nextProbeMs = nowMs + probeGapMs;
        probeGapMs = Math.min(MAX_PROBE_GAP_MS, 2 * probeGapMs);
    }
}
