package org.apache.kafka.server;

import dev.tarn.broker.kafka.Fields;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.server.FetchSession.FetchSessionCache;

/**
 * Bounds the broker's fetch sessions. Kafka limits only their number, whatever partitions they list, and keeps those of
 * readers that have gone. A reader whose session is ended just begins another. This class is in Kafka's package, since
 * nothing outside that can end a session.
 */
public final class FetchSessions {
    /** A reader that waits for records asks every few seconds. */
    static final long IDLE_MS = 60_000;

    private record Use(FetchSessionCacheShard shard, int id, boolean isFollowers, long lastMs, int partitions) {}

    private final List<FetchSessionCacheShard> shards;
    private final long mostPartitions;

    @SuppressWarnings("unchecked") // As Kafka declares it.
    public FetchSessions(FetchManager manager, long mostPartitions) {
        FetchSessionCache cache = (FetchSessionCache) Fields.get(manager, "cache");
        shards = (List<FetchSessionCacheShard>) Fields.get(cache, "cacheShards");
        this.mostPartitions = mostPartitions;
    }

    /** Ends the idle sessions, and then the readers' longest unused ones until the rest fit. */
    public void trim(long nowMs) {
        List<Use> uses = new ArrayList<>();
        shards.forEach(shard -> addUses(shard, uses));
        uses.sort(Comparator.comparingLong(Use::lastMs));
        long held = uses.stream().mapToLong(Use::partitions).sum();
        for (Use use : uses) {
            if (nowMs - use.lastMs > IDLE_MS || (held > mostPartitions && !use.isFollowers)) {
                use.shard.remove(use.id);
                held -= use.partitions;
            }
        }
    }

    private static void addUses(FetchSessionCacheShard shard, List<Use> uses) {
        synchronized (shard) {
            for (Object held : ((Map<?, ?>) Fields.get(shard, "sessions")).values()) {
                FetchSession session = (FetchSession) held;
                uses.add(new Use(shard, session.id(), session.privileged(), session.lastUsedMs(), session.size()));
            }
        }
    }
}
