package dev.tarn.client.route;

import dev.tarn.client.overload.Cutoff;
import dev.tarn.protocol.get.ServerLoad;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One server's replicas of one dataset, with what its replies have said of them. Thread-safe. */
public final class KnownReplica {
    /** After so long, a read finds out whether a partition's trouble has passed. */
    private static final long TROUBLE_MS = 1000;

    private final Peer peer;
    private final Cutoff cutoff;
    private final Standing region;
    private final Standing home;
    private volatile @Nullable Map<Integer, Trouble> troubles;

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
    public boolean isStalled(long nowMs) {
        return peer.isStalled(nowMs) || (peer.isBacklogged(nowMs) && !cutoff.isSet(nowMs));
    }

    /** See {@link Rank}. */
    public int rank(int partition, int priority, long nowMs) {
        Health health = peer.health() == Health.STALE && allLag(nowMs) ? Health.WELL : peer.health();
        int grade = Math.max(Rank.grade(health), isStalled(nowMs) ? Rank.SILENT : 0);
        if (peer.isSpared(priority, nowMs)) {
            grade = Math.max(grade, peer.warming ? Rank.WARMING : Rank.grade(Health.SLOW));
        }
        Trouble trouble = troubleOf(partition);
        boolean troubled = trouble != null && nowMs < trouble.untilMs;
        if (!peer.up || health == Health.DOWN || (trouble != null && troubled && trouble.unserved)) {
            return Rank.FAILING + grade;
        }
        if (!peer.remote) {
            // With the log down all regions lag, so lag alone is no reason to leave.
            return (home.drained || peer.drained || (troubled && !home.keepsUp) ? Rank.HOME_AVOIDED : Rank.HOME)
                    + grade;
        }
        // A whole region's reads would be too many for the nearest alone.
        int distance = peer.latency.far && !home.drained ? Rank.FAR : 0;
        return (region.keepsUp && !troubled && !peer.drained ? Rank.ABROAD : Rank.ABROAD_AVOIDED) + grade + distance;
    }

    /** Whether only a hiccup has given it this rank, and not the best. */
    public boolean isNearlyWell(int rank, int priority, long nowMs) {
        return rank == Rank.HOME + Rank.grade(Health.SLOW) && !peer.isSpared(priority, nowMs) && peer.hadHiccup();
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
        return peer.health() != Health.STALE && (place == Rank.HOME || (place == Rank.ABROAD && !home.keepsUp));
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
        if (load.cutoff() > 0) {
            peer.onCutoff();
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
