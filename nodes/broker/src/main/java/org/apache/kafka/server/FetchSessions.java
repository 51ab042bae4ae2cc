package org.apache.kafka.server;

import dev.tarn.broker.kafka.Fields;
import dev.tarn.broker.kafka.WaitingFetches;
import dev.tarn.broker.kafka.WaitingFetches.Ask;
import dev.tarn.broker.kafka.WaitingFetches.Scope;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;
import org.apache.kafka.server.FetchContext.IncrementalFetchContext;
import org.apache.kafka.server.FetchSession.CachedPartition;
import org.apache.kafka.server.FetchSession.FetchSessionCache;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's fetch sessions, each paired with one of {@link WaitingFetches}, so that Kafka need be shown only what a request changes.
 *
 * <p>It also bounds them. Kafka limits only their number, whatever partitions they list, and keeps those of readers that have
 * gone. A reader whose session is ended just begins another. This class is in Kafka's package, since nothing outside that can see
 * into a session, or end it.
 */
public final class FetchSessions extends FetchManager {
    /** A reader that waits for records asks every few seconds. */
    static final long IDLE_MS = 60_000;

    /**
     * One request's use of its session.
     *
     * @param shown the partitions that Kafka was given to check
     * @param lock must be held while Kafka makes the response
     */
    public record Visit(WaitingFetches.Session session, Scope scope, int shown, Object lock) {}

    private record Use(FetchSessionCacheShard shard, FetchSession session, long lastMs, int partitions) {}

    private final WaitingFetches fetches;
    private final List<FetchSessionCacheShard> shards;
    private final long mostPartitions;
    private final Map<FetchSession, WaitingFetches.Session> paired = new ConcurrentHashMap<>();

    @SuppressWarnings("ThreadLocalUsage") // There is one for a broker.
    private final ThreadLocal<@Nullable Visit> visits = new ThreadLocal<>();

    /** Takes over the sessions of the stock one. */
    public FetchSessions(FetchManager stock, WaitingFetches fetches, long mostPartitions) {
        this((FetchSessionCache) Fields.get(stock, "cache"), fetches, mostPartitions);
    }

    @SuppressWarnings("unchecked") // As Kafka declares it.
    private FetchSessions(FetchSessionCache cache, WaitingFetches fetches, long mostPartitions) {
        super(Time.SYSTEM, cache);
        shards = (List<FetchSessionCacheShard>) Fields.get(cache, "cacheShards");
        this.fetches = fetches;
        this.mostPartitions = mostPartitions;
    }

    @Override
    public FetchContext newContext(
            short version,
            FetchMetadata metadata,
            boolean follows,
            Map<TopicIdPartition, FetchRequest.PartitionData> changed,
            List<TopicIdPartition> forgotten,
            Map<Uuid, String> topicNames) {
        visits.remove();
        FetchContext context = super.newContext(version, metadata, follows, changed, forgotten, topicNames);
        if (!(context instanceof IncrementalFetchContext)) {
            return context;
        }
        FetchSession whole = (FetchSession) Fields.get(context, "session");
        WaitingFetches.Session session = paired.computeIfAbsent(whole, _ -> fetches.newSession());
        Optional<List<Ask>> samples = session.samples(follows, forgotten);
        if (samples.isEmpty() || changed.keySet().stream().anyMatch(partition -> partition.topic() == null)) {
            visits.set(new Visit(session, Scope.WHOLE, whole.size(), whole));
            return context;
        }
        ImplicitLinkedHashCollection<CachedPartition> shown = new ImplicitLinkedHashCollection<>();
        changed.forEach((partition, from) -> {
            // Kafka lets a request name a partition and forget it too.
            if (whole.getFetchOffset(partition).isPresent()) {
                shown.add(new CachedPartition(partition, from));
            }
        });
        samples.get().forEach(ask -> shown.add(new CachedPartition(ask.partition(), ask.from())));
        visits.set(new Visit(session, Scope.BRIEF, shown.size(), whole));
        return new IncrementalFetchContext(metadata, new Brief(whole, shown), topicNames);
    }

    /** For the request that this thread serves. Kafka hands no session on with a fetch. */
    public Visit takeVisit() {
        Visit visit = visits.get();
        visits.remove();
        return visit != null ? visit : new Visit(fetches.newSession(), Scope.ALONE, 0, new Object());
    }

    /** Kafka asks for a session's partitions once to list the fetch, and then only to look up those of the answer. */
    private static final class Brief extends FetchSession {
        private final FetchSession whole;
        private boolean listed;

        Brief(FetchSession whole, ImplicitLinkedHashCollection<CachedPartition> shown) {
            super(whole.id(), whole.privileged(), shown, whole.usesTopicIds(), whole.creationMs(), 0, 0);
            this.whole = whole;
        }

        @Override
        synchronized ImplicitLinkedHashCollection<CachedPartition> partitionMap() {
            boolean first = !listed;
            listed = true;
            return first ? super.partitionMap() : whole.partitionMap();
        }

        @Override
        int epoch() {
            return whole.epoch();
        }
    }

    /** Ends the idle sessions, and then the readers' longest unused ones until the rest fit. */
    public void trim(long nowMs) {
        Set<FetchSession> ended = new HashSet<>(paired.keySet());
        List<Use> uses = new ArrayList<>();
        shards.forEach(shard -> addUses(shard, uses));
        uses.sort(Comparator.comparingLong(Use::lastMs));
        long held = uses.stream().mapToLong(Use::partitions).sum();
        for (Use use : uses) {
            if (nowMs - use.lastMs > IDLE_MS || (held > mostPartitions && !use.session.privileged())) {
                use.shard.remove(use.session.id());
                held -= use.partitions;
            } else {
                ended.remove(use.session);
            }
        }
        ended.forEach(session -> Optional.ofNullable(paired.remove(session)).ifPresent(WaitingFetches.Session::close));
    }

    private static void addUses(FetchSessionCacheShard shard, List<Use> uses) {
        synchronized (shard) {
            for (Object held : ((Map<?, ?>) Fields.get(shard, "sessions")).values()) {
                FetchSession session = (FetchSession) held;
                uses.add(new Use(shard, session, session.lastUsedMs(), session.size()));
            }
        }
    }
}
