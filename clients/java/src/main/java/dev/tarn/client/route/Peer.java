package dev.tarn.client.route;

import dev.tarn.proto.Server;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.Priority;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One server, as the control state has it and as this client sees its {@link Health}. Any thread may report. A hiccup is no
 * trouble: hedges and the count of calls in flight deal with it, while avoiding the server would overload its neighbours.
 */
public final class Peer {
    private static final long MIN_PROBE_GAP_MS = 20;
    private static final long MAX_PROBE_GAP_MS = 1000;
    private static final int MOST_HICCUPS = 3;
    private static final long STALLED_MS = 20;
    private static final long NOT_PROBING = Long.MAX_VALUE;

    public final int id;
    public final String name;
    public final String region;
    public final boolean remote;
    /** Of its region, so that it is judged against the servers that could stand in for it. */
    public final Latency latency;

    public final CallsInFlight inFlight;
    /** Large reads have a connection of their own, which no probe opens. */
    public volatile boolean answeredLargeRead;

    volatile boolean up;
    volatile boolean warming;
    volatile boolean drained;

    private final Consumer<Peer> onSuspected;
    private volatile String address;
    private volatile Health health;
    private volatile long heardMs = Long.MIN_VALUE;
    private volatile long silentSinceMs;
    // The times at which calls were sent.
    private volatile long answeredUpToMs = Long.MIN_VALUE;
    private volatile long overdueFromMs;
    private volatile long overdueUpToMs = Long.MIN_VALUE;
    private volatile long easedInMs = Long.MIN_VALUE;
    private long probeGapMs = MIN_PROBE_GAP_MS;
    private long nextProbeMs = Long.MIN_VALUE;
    private long relapseBeforeMs = Long.MIN_VALUE;
    private long probeSentMs = NOT_PROBING;

    Peer(int id, Server server, boolean remote, Latency latency, Consumer<Peer> onSuspected) {
        this.id = id;
        this.remote = remote;
        this.latency = latency;
        inFlight = new CallsInFlight(latency);
        this.onSuspected = onSuspected;
        name = server.getName();
        region = server.getRegion();
        address = server.getAddress();
        health = remote ? Health.WELL : Health.NEW;
    }

    public String address() {
        return address;
    }

    public Health health() {
        return health;
    }

    /**
     * Whether a read should leave it alone, as it is warming or has just started. The few reads that it gets meanwhile show its
     * compiler what real ones are like. See journal/warm-up.md.
     */
    boolean isSpared(int priority, long nowMs) {
        long leftMs = warming ? States.EASING_IN_MS : nowMs < easedInMs ? easedInMs - nowMs : 0;
        return priority * 1000L < leftMs * Priority.HALVING;
    }

    /** Whatever answers next may be a new process, which the control state doesn't yet know to be warming. */
    public void onCallFailed(long nowMs) {
        easedInMs = nowMs + States.EASING_IN_MS;
        suspect(Health.DOWN, nowMs);
    }

    /** Whether it was slow just now, but isn't so all the time. */
    public synchronized boolean hadHiccup() {
        return health == Health.SLOW && probeGapMs <= MIN_PROBE_GAP_MS << MOST_HICCUPS;
    }

    public boolean isDown() {
        return !up || health == Health.DOWN;
    }

    /**
     * Takes what the control state says, and returns whether the server has entered service in our region.
     *
     * @param newest is asked under the lock, so that no older state overwrites a newer one
     */
    synchronized boolean update(Function<String, Server> newest, long nowMs) {
        Server server = newest.apply(name);
        boolean enters = !remote && (!up || drained) && server.getUp() && !server.getDrained();
        up = server.getUp();
        easedInMs = warming ? nowMs + States.EASING_IN_MS : enters ? Long.MIN_VALUE : easedInMs;
        warming = server.getWarming();
        drained = server.getDrained();
        address = server.getAddress().isEmpty() ? address : server.getAddress();
        if (enters) {
            health = Health.NEW;
            answeredLargeRead = false;
            probeGapMs = MIN_PROBE_GAP_MS;
            nextProbeMs = Long.MIN_VALUE;
            relapseBeforeMs = Long.MIN_VALUE;
        }
        return enters;
    }

    /** For how long it has said nothing while it owed an answer. */
    public synchronized long silenceMs(long askedMs, long nowMs) {
        return nowMs - Math.max(heardMs, Math.min(askedMs, probeSentMs));
    }

    /** Whether it has been silent for so long that more calls would only lengthen its queue. */
    boolean isStalled(long nowMs) {
        return silentForMs(nowMs) > STALLED_MS;
    }

    /** Whether a call is overdue, and no later one has been answered. */
    public boolean isLate() {
        return answeredUpToMs < overdueUpToMs && inFlight.any();
    }

    /** Whether its answers, if any come, are to calls of long ago. */
    boolean isBacklogged(long nowMs) {
        return isLate() && nowMs - Math.max(overdueFromMs, answeredUpToMs) > latency.backlogMs();
    }

    /** Whether it has been silent for so long while others of its region answered, and none had a queue. */
    public boolean isSilentAlone(long forMs, long nowMs) {
        long silentMs = silentForMs(nowMs);
        return silentMs > forMs && latency.isCalmSince(nowMs - silentMs / 2, nowMs);
    }

    /** Whether it is silent, and its whole region has been for so long. */
    public boolean isSilentWithItsRegion(long forMs, long nowMs) {
        return health == Health.SILENT && latency.silence.exceeds(forMs, nowMs);
    }

    private long silentForMs(long nowMs) {
        return health == Health.SILENT ? nowMs - Math.max(heardMs, silentSinceMs) : 0;
    }

    public void onOverdue(long sentMs) {
        overdueFromMs = isLate() ? Math.min(overdueFromMs, sentMs) : sentMs;
        overdueUpToMs = Math.max(overdueUpToMs, sentMs);
    }

    /** For an answer or a refusal. */
    public void answered(long sentMs, long nowMs) {
        if (sentMs > answeredUpToMs) {
            answeredUpToMs = sentMs;
        }
        heard(nowMs);
    }

    private void heard(long nowMs) {
        if (heardMs != nowMs) {
            heardMs = nowMs;
            latency.heard(nowMs);
        }
        if (health == Health.SILENT || health == Health.DOWN) {
            health = Health.SLOW;
        } else if (health == Health.NEW) {
            health = Health.WELL;
            latency.reached = true;
        }
    }

    /** Its cutoff now shares out the load. If clients avoided it too, they would all swing from one replica to the next. */
    void onCutoff() {
        if (health == Health.SLOW) {
            health = Health.WELL;
        }
    }

    /** Only ever makes it worse. A server that relapses soon after it was cleared waits longer each time. */
    public void suspect(Health observed, long nowMs) {
        if (observed == Health.SILENT) {
            latency.silence.begin(nowMs);
        }
        synchronized (this) {
            if (health == Health.WELL) {
                probeGapMs = nowMs < relapseBeforeMs ? probeGapMs : MIN_PROBE_GAP_MS;
                putOffProbe(nowMs);
            }
            if (observed == Health.STALE) {
                // A probe can't tell whether that has passed, and the read that finds out costs a second call.
                nextProbeMs = nowMs + MAX_PROBE_GAP_MS;
            }
            if (observed.compareTo(health) <= 0) {
                return;
            }
            health = observed;
            silentSinceMs = nowMs;
        }
        onSuspected.accept(this);
    }

    /** Whether to send a probe now. If so, {@link #probed} must follow. */
    synchronized boolean startProbe(long nowMs) {
        boolean due = needsProbe(nowMs);
        probeSentMs = due ? nowMs : probeSentMs;
        return due;
    }

    /** Also judges the server by a probe that it still owes. */
    synchronized boolean needsProbe(long nowMs) {
        if (health == Health.WELL) {
            return false;
        }
        if (probeSentMs != NOT_PROBING) {
            if (health != Health.NEW && health != Health.DOWN && silenceMs(probeSentMs, nowMs) > latency.hiccupMs()) {
                health = silenceMs(probeSentMs, nowMs) < latency.deadAfterMs(silentSinceMs, nowMs)
                        ? Health.SILENT
                        : Health.DOWN;
            }
            return false;
        }
        return nowMs >= nextProbeMs;
    }

    synchronized void probed(boolean answered, long sentMs, long nowMs) {
        probeSentMs = NOT_PROBING;
        answeredUpToMs = answered ? Math.max(answeredUpToMs, sentMs) : answeredUpToMs;
        if (!answered) {
            if (heardMs <= sentMs) {
                health = Health.DOWN;
                easedInMs = nowMs + States.EASING_IN_MS;
            }
            putOffProbe(nowMs);
        } else if (health == Health.NEW || health == Health.WELL || (health == Health.STALE && nowMs < nextProbeMs)) {
            // Its time says nothing, or reads have told more meanwhile.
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
            latency.silence.end();
            health = Health.WELL;
            relapseBeforeMs = nowMs + MAX_PROBE_GAP_MS;
        }
    }

    private void putOffProbe(long nowMs) {
        nextProbeMs = nowMs + probeGapMs;
        probeGapMs = Math.min(MAX_PROBE_GAP_MS, 2 * probeGapMs);
    }
}
