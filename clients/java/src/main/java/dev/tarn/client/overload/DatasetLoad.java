package dev.tarn.client.overload;

import dev.tarn.protocol.control.States;
import dev.tarn.protocol.get.RecentPrefixes;

/** What one client's reads of one dataset share to keep from overloading anything. Thread-safe. */
public final class DatasetLoad {
    /** What a key costs beside its value, as if in bytes. */
    private static final int KEY_BYTES = 256;

    public final CommonCutoff common = new CommonCutoff();

    private final RecentPrefixes recent = new RecentPrefixes();
    private final Tenant popular;
    private final Tenant others;
    private volatile int servers;
    private volatile int slices;
    private volatile long valueBytes = 1024;

    public DatasetLoad(long nowMs) {
        popular = new Tenant(nowMs);
        others = new Tenant(nowMs);
    }

    /** Of our region. */
    public void setServers(int servers, int replicas) {
        // More than one slice's servers, since a hot slice says nothing of the others.
        common.needWitnesses(Math.max(States.FEWEST_REPLICAS, Math.min(servers, replicas + 1)));
        this.servers = servers;
        slices = servers / Math.max(1, replicas);
    }

    /** 0 while that is unknown. */
    public int servers() {
        return servers;
    }

    /** About how many groups of servers share the dataset's partitions. */
    public int slices() {
        return slices;
    }

    /** Counts a new read. The prefix is as for {@link Cutoff#at}. */
    public Tenant onStarted(long prefix, long nowMs) {
        if (prefix != 0) {
            recent.note(prefix);
        }
        return tenantOf(prefix, nowMs);
    }

    /** Among a thousand servers, a prefix can overload its own with far less than a tenth of the reads. */
    public Tenant tenantOf(long prefix, long nowMs) {
        return prefix != 0 && (recent.isPopular(prefix) || common.isLimited(prefix, nowMs)) ? popular : others;
    }

    /** About how large a read of so many keys will be. */
    public long expectedBytes(int keys) {
        return keys * (KEY_BYTES + valueBytes);
    }

    /** Follows the values' size roughly, so that threads seldom write to what they share. */
    public void onAnswered(int keys, long bytes) {
        long known = valueBytes;
        long seen = bytes / Math.max(1, keys);
        if (Math.abs(seen - known) > (known + KEY_BYTES) / 4) {
            valueBytes = known + (seen - known) / 8;
        }
    }
}
