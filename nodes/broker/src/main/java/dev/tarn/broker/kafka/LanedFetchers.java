package dev.tarn.broker.kafka;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import kafka.server.BrokerIdAndFetcherId;
import kafka.server.InitialFetchState;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.PartitionFetchState;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import scala.collection.Map;
import scala.collection.Set;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/** Kafka's fetchers, with the partitions where {@link FetchLanes} wants them. */
abstract class LanedFetchers extends ReplicaFetcherManager {
    private final ReplicationQuotaManager quota;
    private final FetchLanes lanes;
    private final AtomicBoolean due = new AtomicBoolean();
    private boolean stopped;
    private final java.util.Set<BrokerIdAndFetcherId> losers = ConcurrentHashMap.newKeySet();

    LanedFetchers(ReplicaManager manager, Metrics metrics, Time time, ReplicationQuotaManager quota) {
        super(
                manager.config(),
                manager,
                metrics,
                time,
                quota,
                manager.metadataCache()::metadataVersion,
                manager.brokerEpochSupplier());
        this.quota = quota;
        lanes = new FetchLanes(Runtime.getRuntime().maxMemory(), time::hiResClockMs, this::reassignSoon);
    }

    @Override
    public String loggerName() {
        return ReplicaFetcherManager.class.getName();
    }

    @Override
    public int getFetcherId(TopicPartition partition) {
        return lanes.fetcherOf(partition);
    }

    @Override
    public synchronized void addFetcherForPartitions(Map<TopicPartition, InitialFetchState> added) {
        lanes.add(Maps.transformValues(
                CollectionConverters.asJava(added), from -> from.leader().id()));
        super.addFetcherForPartitions(added);
    }

    @Override
    public synchronized Map<TopicPartition, PartitionFetchState> removeFetcherForPartitions(
            Set<TopicPartition> removed) {
        CollectionConverters.asJava(removed).forEach(lanes::remove);
        return super.removeFetcherForPartitions(removed);
    }

    boolean mayWaitLong(int leader, int fetcher) {
        return lanes.mayWaitLong(leader, fetcher);
    }

    /** @param tookMs negative if it says nothing of the link */
    void answered(
            int leader,
            int fetcher,
            long tookMs,
            java.util.Map<TopicPartition, FetchResponseData.PartitionData> answers) {
        int total = 0;
        for (var answer : answers.entrySet()) {
            int bytes = FetchResponse.recordsSize(answer.getValue());
            total += bytes;
            if (quota.isThrottled(answer.getKey())) {
                if (reachesSavedEnd(answer.getValue())) {
                    // Its next fetch puts it in sync, and saves then wait for it.
                    lanes.refilled(answer.getKey());
                } else {
                    lanes.caughtUpBy(answer.getKey(), bytes);
                }
            }
        }
        if (tookMs >= 0) {
            lanes.answered(leader, fetcher, total, tookMs);
        }
    }

    private static boolean reachesSavedEnd(FetchResponseData.PartitionData answer) {
        try {
            return Iterables.any(
                    FetchResponse.recordsOrFail(answer).batches(),
                    batch -> batch.nextOffset() >= answer.highWatermark());
        } catch (CorruptRecordException refusedLater) {
            return false;
        }
    }

    /** Copies are throttled for just as long as they may be refilled. */
    void willAsk(int fetcher, Iterable<TopicPartition> partitions) {
        if (FetchLanes.isRefilling(fetcher)) {
            for (TopicPartition partition : partitions) {
                if (!quota.isThrottled(partition)) {
                    lanes.refilled(partition);
                }
            }
        }
    }

    /** On another thread, since it waits for the fetchers that it ends. */
    private void reassignSoon() {
        if (!due.getAndSet(true)) {
            Thread.ofPlatform().name("tarn-log-lanes").daemon().start(this::reassign);
        }
    }

    /** Kafka's own resizing would stop every partition, and so hold up saves whenever a push's lane changed. */
    private synchronized void reassign() {
        due.set(false);
        if (stopped) {
            return;
        }
        java.util.Map<TopicPartition, InitialFetchState> moved = new HashMap<>();
        CollectionConverters.asJava(fetcherThreadMap()).forEach((id, fetcher) -> {
            java.util.Set<TopicPartition> leaving = new HashSet<>(CollectionConverters.asJava(fetcher.partitions()));
            leaving.removeIf(partition -> lanes.fetcherOf(partition) == id.fetcherId());
            CollectionConverters.asJava(fetcher.removePartitions(CollectionConverters.asScala(leaving)))
                    .forEach((partition, state) -> moved.put(
                            partition,
                            new InitialFetchState(
                                    OptionConverters.toScala(state.topicId()),
                                    fetcher.leader().brokerEndPoint(),
                                    state.currentLeaderEpoch(),
                                    state.fetchOffset())));
            if (!leaving.isEmpty()) {
                losers.add(id);
            }
        });
        super.addFetcherForPartitions(CollectionConverters.asScala(moved));
        shutdownIdleFetcherThreads();
    }

    /** Since it last asked. Kafka drops the answer for a partition that has left, and with it word of what is saved. */
    boolean hasLostPartitions(int leader, int fetcher) {
        return losers.remove(new BrokerIdAndFetcherId(leader, fetcher));
    }

    /** The lanes decide, whatever another program sets. */
    @Override
    public void resizeThreadPool(int size) {}

    /** Kafka would wait for each in turn, while no leader can change. */
    @Override
    public synchronized void shutdownIdleFetcherThreads() {
        CollectionConverters.asJava(fetcherThreadMap()).values().stream()
                .filter(fetcher -> fetcher.partitionCount() <= 0)
                .forEach(ReplicaFetcherThread::initiateShutdown);
        super.shutdownIdleFetcherThreads();
    }

    @Override
    public synchronized void closeAllFetchers() {
        stopped = true;
        super.closeAllFetchers();
    }
}
