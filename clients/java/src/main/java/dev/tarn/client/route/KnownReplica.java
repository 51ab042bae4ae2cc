package dev.tarn.client.route;

import dev.tarn.client.overload.Cutoff;
import dev.tarn.client.overload.Tenant;
import dev.tarn.protocol.get.ServerLoad;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One server's replicas of one dataset, with what its replies have said of them. Thread-safe. */
public final class KnownReplica {
    /** After so long, a read finds out whether a partition's trouble has passed. */
    private static final long TROUBLE_MS = 1000;
    /** A stall that has lasted so much longer is no longer brief. */
    private static final long HICCUP_MS = 30;
    /** A read would rather make two calls than one that is late by so much. */
    private static final float CALL_MS = 1;
    /** The same for one to a server with so many calls in flight. */
    private static final float CALLS_IN_FLIGHT = 8;
    /** Reported waits count as so many calls in flight. They guide a quiet client, and a busy one's own calls are later news. */
    private static final int CALLS_FOR_WAITS = 2;

    public final Waits waits = new Waits();

    private final Peer peer;
    private final Cutoff cutoff;
    private final Standing region;
    private final Standing home;
    private volatile @Nullable Map<Integer, Trouble> troubles;
    private volatile long staleUntilMs = Long.MIN_VALUE;
    private volatile boolean bearablyStale;

    /** @param unserved false if it only lags */
    private record Trouble(boolean unserved, long untilMs) {}

    KnownReplica(Peer peer, Cutoff cutoff, Standing region, Standing home) {
        this.peer = peer;
        this.cutoff = cutoff;
        this.region = region;
        this.home = home;
    }

    public Peer peer() {
        return peer;
    }

    public boolean remote() {
        return peer.remote;
    }

    public Cutoff cutoff() {
        return cutoff;
    }

    /** Whether more calls would only lengthen a queue that is too long already. A cutoff, once it is known, sees to that. */
    public boolean isStalledFor(Tenant tenant, long nowMs) {
        return isStalled(nowMs) && (tenant.equals(peer.lateFor) || peer.silentForMs(nowMs) > peer.latency.backlogMs());
    }

    private boolean isStalled(long nowMs) {
        return peer.isLate()
                && (cutoff.isSet(nowMs) ? peer.silentForMs(nowMs) : peer.lateForMs(nowMs)) > peer.latency.backlogMs();
    }

    /**
     * Of replicas with the same rank, a read prefers the lower, unless the other saves it calls.
     *
     * @param random bits, so that replicas which are about equal take turns
     */
    public float cost(int random, long nowMs) {
        // A cutoff shares out the load by itself. If clients avoided the queue too, they would all swing.
        boolean free = !cutoff.isSet(nowMs);
        float lateMs = free ? peer.lateForMs(nowMs) : 0;
        int burden = peer.inFlight.burden(nowMs);
        // Leaving a server that keeps up would end the sharing of writes just when it is full.
        int calls = burden + (burden > 0 && free && waits.putsOff((random & 0xFFFF) / 65536f) ? CALLS_FOR_WAITS : 0);
        return (CALL_MS + lateMs) * (CALLS_IN_FLIGHT + calls + (random >>> 16) / 65536f);
    }

    /** It answers, but not usefully: it lags badly, is catching up, or is broken. A bearable lag still keeps the promise Fresh. */
    public void onStale(boolean bearable, long nowMs) {
        bearablyStale = bearable;
        staleUntilMs = nowMs + TROUBLE_MS;
    }

    private int grade(int priority, long nowMs) {
        if (peer.hasFailed()) {
            return Rank.FAILED;
        }
        if (isStalled(nowMs)) {
            return peer.lateForMs(nowMs) > peer.latency.backlogMs() + HICCUP_MS || peer.warming
                    ? Rank.STALLED
                    : Rank.BRIEFLY_STALLED;
        }
        if (nowMs < staleUntilMs && !allLag(nowMs)) {
            return Rank.STALE;
        }
        if (peer.isSpared(priority, nowMs)) {
            return Rank.WARMING;
        }
        if (!peer.isConnected()) {
            return Rank.UNCONNECTED;
        }
        return waits.isOftenLate(nowMs) && !cutoff.isBusy(nowMs) ? Rank.OFTEN_LATE : 0;
    }

    /** For a server that is being spared: whether its warm-up is over and it keeps up, so that it may help others that have queues. */
    public boolean mayRelieve(long nowMs) {
        return !peer.warming && !peer.isLate() && !cutoff.isBusy(nowMs);
    }

    /** See {@link Rank}. */
    public int rank(int partition, int priority, long nowMs) {
        int grade = grade(priority, nowMs);
        Trouble trouble = troubleOf(partition);
        boolean troubled = trouble != null && nowMs < trouble.untilMs;
        if (peer.isDown() || (trouble != null && troubled && trouble.unserved)) {
            return Rank.FAILING + grade;
        }
        if (!peer.remote && !(home.drained && troubled)) {
            // With the log down all regions lag, so lag alone is no reason to leave.
            return (home.drained || peer.drained || (troubled && !home.keepsUp) ? Rank.HOME_AVOIDED : Rank.HOME)
                    + grade;
        }
        // A whole region's reads would be too many for the nearest alone.
        int distance = peer.latency.far && !home.drained ? Rank.FAR : 0;
        return (region.keepsUp && !troubled && !peer.drained ? Rank.ABROAD : Rank.ABROAD_AVOIDED) + grade + distance;
    }

    /**
     * Whether a read has just found no replica of the region fresher than a stale one, as while the log changes a leader. Avoiding
     * them would then only overload the servers that lack the partition.
     */
    public boolean allLag(long nowMs) {
        return nowMs < region.allLagUntilMs;
    }

    public void onNoneFresher(long nowMs) {
        region.allLagUntilMs = nowMs + TROUBLE_MS;
    }

    /** Whether it is worth asking after another replica's answer was stale. */
    public boolean mayBeFresh(int partition, long nowMs) {
        int place = Rank.place(rank(partition, 0, nowMs));
        return nowMs >= staleUntilMs && (place == Rank.HOME || (place == Rank.ABROAD && mayLeaveHome()));
    }

    /** The same after an answer that breaks Fresh. The control state knows lag only by dataset and region, so it rules out less here. */
    public boolean mayBeBearable(int partition, long nowMs) {
        int place = Rank.place(rank(partition, 0, nowMs));
        return (nowMs >= staleUntilMs || bearablyStale)
                && place != Rank.FAILING
                && (!peer.remote || home.drained || (region.keepsUp && mayLeaveHome()));
    }

    private boolean mayLeaveHome() {
        return home.drained || !home.keepsUp;
    }

    /** Whether its last word on the partition, however old, was that it doesn't serve it. */
    public boolean lastRefused(int partition) {
        Trouble trouble = troubleOf(partition);
        return trouble != null && trouble.unserved;
    }

    public void onUnserved(int partition, long nowMs) {
        note(partition, new Trouble(true, nowMs + TROUBLE_MS));
    }

    /** It is far behind in the stream, or lacks the current version. */
    public void onLagging(int partition, long nowMs) {
        note(partition, new Trouble(false, nowMs + TROUBLE_MS));
    }

    public void onServed(int partition) {
        Map<Integer, Trouble> known = troubles;
        if (known != null && known.remove(partition) != null && known.isEmpty()) {
            troubles = null;
        }
    }

    public void onLoad(ServerLoad load, long prefix, long tookMs, long nowMs) {
        cutoff.learn(load, prefix, tookMs, nowMs);
        if (load.isBusy()) {
            peer.latency.onQueue(nowMs + 2 * tookMs);
        }
    }

    private @Nullable Trouble troubleOf(int partition) {
        Map<Integer, Trouble> known = troubles;
        return known == null ? null : known.get(partition);
    }

    /** Threads that race may lose a note, which costs a call. */
    private void note(int partition, Trouble trouble) {
        Map<Integer, Trouble> known = troubles;
        if (known == null) {
            known = new ConcurrentHashMap<>();
            troubles = known;
        }
        known.put(partition, trouble);
    }
}
