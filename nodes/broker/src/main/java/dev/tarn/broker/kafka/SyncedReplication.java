package dev.tarn.broker.kafka;

import static java.util.stream.Collectors.partitioningBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.broker.kafka.FollowerThread.Exchange;
import dev.tarn.broker.kafka.WaitingFetches.Ask;
import dev.tarn.broker.kafka.WaitingFetches.Fetch;
import dev.tarn.log.KafkaLayout;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kafka.cluster.Partition;
import kafka.server.DelayedFetch;
import kafka.server.KafkaRequestHandler;
import kafka.server.RemoteLeaderEndPoint;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.replica.ClientMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.image.LocalReplicaChanges;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicDelta;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.image.TopicsImage;
import org.apache.kafka.server.ActionQueue;
import org.apache.kafka.server.HostedPartition;
import org.apache.kafka.server.LogAppendResult;
import org.apache.kafka.server.PartitionFetchState;
import org.apache.kafka.server.ReplicaFetch;
import org.apache.kafka.server.ResultWithPartitions;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.network.BrokerEndPoint;
import org.apache.kafka.server.purgatory.DelayedOperationPurgatory;
import org.apache.kafka.server.quota.ReplicaQuota;
import org.apache.kafka.server.quota.ReplicationQuotaManager;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.server.storage.log.FetchPartitionData;
import org.apache.kafka.server.transaction.AddPartitionsToTxnManager;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.LogReadResult;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import scala.Function1;
import scala.Option;
import scala.Tuple2;
import scala.collection.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;
import scala.runtime.BoxedUnit;

/**
 * Kafka's replication, with both ends synced up to the offset of each fetch. A record is saved only through followers'
 * fetches from past it, so a follower syncs before it sends one, and a leader before it looks at one. {@code SyncIT} fails
 * if a new Kafka goes round either.
 */
public final class SyncedReplication extends ReplicaManager {
    private final GuardedBroker broker;
    private final Syncer syncer;
    private final BrokerRules rules;
    private final Producers producers;
    private final Time time;
    private final WaitingFetches fetches;
    private final SpanBatches spans;

    /** Takes over the parts of the stock one, which has not been started. */
    SyncedReplication(
            GuardedBroker broker, ReplicaManager stock, Syncer syncer, BrokerRules rules, Producers producers) {
        super(
                broker.config(),
                broker.metrics(),
                broker.time(),
                broker.kafkaScheduler(),
                stock.logManager(),
                stock.remoteLogManager(),
                broker.quotaManagers(),
                stock.metadataCache(),
                broker.logDirFailureChannel(),
                stock.alterPartitionManager(),
                stock.brokerTopicStats(),
                Option.apply(stock.delayedProducePurgatory()),
                Option.apply(waitingFetches(stock)),
                Option.apply(stock.delayedDeleteRecordsPurgatory()),
                Option.apply(stock.delayedRemoteFetchPurgatory()),
                Option.apply(stock.delayedRemoteListOffsetsPurgatory()),
                Option.apply(stock.delayedShareFetchPurgatory()),
                stock.brokerEpochSupplier(),
                transactions(stock),
                stock.directoryEventHandler(),
                stock.defaultActionQueue());
        this.broker = broker;
        this.syncer = syncer;
        this.rules = rules;
        this.producers = producers;
        spans = new SpanBatches(rules::allowsSpans);
        time = broker.time();
        fetches = (WaitingFetches) (DelayedOperationPurgatory<?>) delayedFetchPurgatory();
    }

    @SuppressWarnings("unchecked") // It takes any operation, and hands none back.
    private static DelayedOperationPurgatory<DelayedFetch> waitingFetches(ReplicaManager stock) {
        Utils.closeQuietly(stock.delayedFetchPurgatory()::shutdown, "Kafka's own waiting fetches");
        return (DelayedOperationPurgatory<DelayedFetch>)
                (DelayedOperationPurgatory<?>) new WaitingFetches(stock.config().brokerId(), Time.SYSTEM::hiResClockMs);
    }

    private static Option<AddPartitionsToTxnManager> transactions(ReplicaManager stock) {
        try {
            Field field = ReplicaManager.class.getDeclaredField("addPartitionsToTxnManager");
            field.setAccessible(true);
            return ((Option<?>) field.get(stock)).map(AddPartitionsToTxnManager.class::cast);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This version of Kafka keeps its transactions in another way", e);
        }
    }

    @Override
    public String loggerName() {
        return ReplicaManager.class.getName();
    }

    /** Whether each partition has one. Without, Kafka saves on the leader alone, whatever the topic's settings ask. */
    static boolean hasFollowers(TopicsImage topics, String name) {
        TopicImage topic = topics.getTopic(name);
        return topic != null && topic.partitions().values().stream().allMatch(copies -> copies.replicas.length > 1);
    }

    /** A topic syncs with each append from before it loses its followers until after it has gained them. */
    @Override
    public void applyDelta(TopicsDelta delta, MetadataImage image) {
        Map<Boolean, List<String>> changed = delta.changedTopics().values().stream()
                .map(TopicDelta::name)
                .filter(name -> KafkaLayout.isGuarded(name)
                        && delta.image().getTopic(name) != null
                        && hasFollowers(delta.image(), name) != hasFollowers(image.topics(), name))
                .collect(partitioningBy(name -> hasFollowers(image.topics(), name)));
        changed.getOrDefault(false, List.of()).forEach(this::configureAgain);
        LocalReplicaChanges changes = delta.localChanges(config().brokerId());
        createLogs(changes);
        super.applyDelta(delta, image);
        Sets.union(changes.leaders().keySet(), changes.followers().keySet()).forEach(fetches::moved);
        if (!delta.deletedTopicIds().isEmpty()) {
            fetches.forgetTopics(topic -> image.topics().getTopic(topic) == null);
        }
        changed.getOrDefault(true, List.of()).forEach(this::configureAgain);
    }

    private void createLogs(LocalReplicaChanges changes) {
        Map<TopicPartition, LocalReplicaChanges.PartitionInfo> added = new HashMap<>(changes.leaders());
        added.putAll(changes.followers());
        added.keySet()
                .removeIf(name -> !KafkaLayout.isGuarded(name)
                        || logManager().getLog(name).isPresent());
        if (!added.isEmpty()) {
            broker.createLogs(added);
        }
    }

    private void configureAgain(String topic) {
        logManager().updateTopicConfig(topic, metadataCache().topicConfig(topic), false, false);
    }

    @Override
    public Option<Tuple2<Partition, Object>> getOrCreatePartition(
            TopicPartition name, TopicsDelta delta, Uuid topicId) {
        if (!KafkaLayout.isGuarded(name) || !(getPartition(name) instanceof HostedPartition.None)) {
            return super.getOrCreatePartition(name, delta, topicId);
        }
        Partition partition = new GuardedPartition(name, topicId, time, this, rules, spans, syncer.threads());
        addOnlinePartition(name, partition);
        return Option.apply(new Tuple2<>(partition, true));
    }

    /** Here, since Kafka would log a stack trace for each refusal by the partition, and not tell the writer why. */
    @Override
    public scala.collection.Map<TopicIdPartition, LogAppendResult> appendRecordsToLeader(
            short acks,
            boolean internal,
            AppendOrigin origin,
            scala.collection.Map<TopicIdPartition, MemoryRecords> asked,
            RequestLocal local,
            ActionQueue actions,
            scala.collection.Map<TopicPartition, VerificationGuard> verifications,
            short transactionVersion) {
        Map<TopicIdPartition, MemoryRecords> fitting = new HashMap<>();
        Map<TopicIdPartition, LogAppendResult> results = new HashMap<>();
        CollectionConverters.asJava(asked)
                .forEach((partition, records) -> OptionConverters.toJava(
                                onlinePartition(partition.topicPartition()).flatMap(Partition::leaderLogIfLocal))
                        .flatMap(log -> objection(log, records))
                        .ifPresentOrElse(
                                why -> results.put(partition, refusal(why)), () -> fitting.put(partition, records)));
        fitting.forEach((partition, records) -> {
            willAppend(partition.topicPartition(), records);
            fetches.willMove(partition.topicPartition());
            // So that the partitions don't wait for theirs in turn.
            var _ = guarded(partition.topicPartition()).map(GuardedPartition::writeEpoch);
        });
        var stamped =
                List.copyOf(Maps.filterValues(fitting, WriteOrder::isStamped).keySet());
        results.putAll(CollectionConverters.asJava(super.appendRecordsToLeader(
                acks,
                internal,
                origin,
                CollectionConverters.asScala(fitting),
                local,
                actions,
                verifications,
                transactionVersion)));
        stamped.forEach(name -> results.computeIfPresent(name, (_, result) -> WriteOrder.withTime(result)));
        return CollectionConverters.asScala(results);
    }

    private void willAppend(TopicPartition partition, Records records) {
        rules.willAppend(partition, records);
        producers.willAppend(partition, records);
    }

    /** The order comes first, so that an attempt which is put off counts against no quota. */
    private Optional<ApiException> objection(UnifiedLog log, MemoryRecords records) {
        Optional<GuardedPartition> partition = guarded(log.topicPartition());
        Optional<WriteOrder> order = partition.flatMap(led -> led.order);
        return order.flatMap(writes -> writes.objection(records)).or(() -> {
            Optional<ApiException> refusal = producers
                    .objection(log, records)
                    .or(() -> rules.checkAppend(log, records))
                    .or(() -> partition.flatMap(GuardedPartition::lackOfRegions));
            refusal.flatMap(_ -> order).ifPresent(writes -> writes.refused(records));
            return refusal;
        });
    }

    private Optional<GuardedPartition> guarded(TopicPartition name) {
        return OptionConverters.toJava(onlinePartition(name))
                .filter(GuardedPartition.class::isInstance)
                .map(GuardedPartition.class::cast);
    }

    private static LogAppendResult refusal(ApiException why) {
        return new LogAppendResult(
                LogAppendResult.LogAppendSummary.fromAppendInfo(LogAppendInfo.UNKNOWN_LOG_APPEND_INFO),
                Optional.of(why),
                true);
    }

    @Override
    public void fetchMessages(
            FetchParams params,
            Seq<Tuple2<TopicIdPartition, FetchRequest.PartitionData>> asked,
            ReplicaQuota quota,
            Function1<Seq<Tuple2<TopicIdPartition, FetchPartitionData>>, BoxedUnit> respond) {
        List<Ask> asks = CollectionConverters.asJava(asked).stream()
                .map(part -> new Ask(part._1(), part._2()))
                .toList();
        Consumer<List<LogReadResult>> answer =
                reads -> respond.apply(CollectionConverters.asScala(IntStream.range(0, asks.size())
                        .mapToObj(i -> new Tuple2<>(
                                asks.get(i).partition(), reads.get(i).toFetchPartitionData(false)))
                        .toList()));
        Fetch fetch = new Fetch(
                new Reader(
                        params.replicaId,
                        params.replicaEpoch,
                        params.isolation,
                        params.clientMetadata.map(ClientMetadata::rackId)),
                params.isFromFollower(),
                asks,
                params.minBytes,
                params.maxWaitMs,
                (some, again) -> read(params, some, quota, again));
        if (!params.isFromFollower()) {
            fetches.fetch(fetch, answer);
            return;
        }
        Map<TopicPartition, FetchRequest.PartitionData> positions = HashMap.newHashMap(asks.size());
        asks.forEach(ask -> positions.put(ask.partition().topicPartition(), ask.from()));
        // The thread doesn't wait for the disk, since a push's fetches would take all that Kafka has.
        Function1<Runnable, BoxedUnit> handlers = KafkaRequestHandler.wrapAsyncCallback(
                (_, task) -> {
                    task.run();
                    return BoxedUnit.UNIT;
                },
                RequestLocal.noCaching());
        var _ = sync(positions)
                .thenRunAsync(
                        () -> {
                            rules.confirmations().confirmLed(positions, this::leads);
                            fetches.fetch(fetch, answer);
                        },
                        handlers::apply)
                .exceptionally(failure -> {
                    answer.accept(Collections.nCopies(asks.size(), new LogReadResult(Errors.forException(failure))));
                    return null;
                });
    }

    private record Reader(int replica, long replicaEpoch, FetchIsolation isolation, Optional<String> region) {}

    private List<LogReadResult> read(FetchParams params, List<Ask> asks, ReplicaQuota quota, boolean again) {
        var asked = asks.stream()
                .map(ask -> new Tuple2<>(ask.partition(), ask.from()))
                .toList();
        return CollectionConverters.asJava(readFromLog(params, CollectionConverters.asScala(asked), quota, again))
                .stream()
                .map(Tuple2::_2)
                .toList();
    }

    /** Kafka would weigh all copies of each partition for each fetch, to find that the reader is in the right place. */
    @Override
    public Option<Object> findPreferredReadReplica(
            Partition partition, ClientMetadata reader, int replicaId, long offset, long nowMs) {
        return config().rack().equals(Optional.ofNullable(reader.rackId()))
                ? Option.empty()
                : super.findPreferredReadReplica(partition, reader, replicaId, offset, nowMs);
    }

    private boolean leads(TopicPartition name, int epoch) {
        return onlinePartition(name).exists(partition -> partition.getLeaderEpoch() == epoch && partition.isLeader());
    }

    private CompletableFuture<?> sync(Map<TopicPartition, FetchRequest.PartitionData> fetch) {
        Map<UnifiedLog, Long> offsets = new HashMap<>();
        fetch.forEach((partition, from) ->
                logManager().getLog(partition).ifPresent(log -> offsets.put(log, from.fetchOffset)));
        return syncer.sync(offsets);
    }

    @Override
    public ReplicaFetcherManager createReplicaFetcherManager(
            Metrics metrics, Time time, ReplicationQuotaManager quota) {
        return new LanedFetchers(this, metrics, time, quota) {

            @Override
            public ReplicaFetcherThread createFetcherThread(int number, BrokerEndPoint source) {
                String name = GuardedSelector.FOLLOWER + number + "-" + source.id();
                LogContext context = new LogContext("[" + name + "] ");
                LeaderConnection sender = new LeaderConnection(source, config(), metrics, time, name, context);
                return new FollowerThread(
                        name,
                        new Leader(context, sender, quota, this, number),
                        failedPartitions(),
                        SyncedReplication.this,
                        quota,
                        syncer.threads());
            }
        };
    }

    /** One fetcher thread's way to its leader. */
    private final class Leader extends RemoteLeaderEndPoint implements FollowerThread.Source {
        /** Well within the silence after which a connection is given up. */
        private static final int RESTING_WAIT_MS = 1000;

        /** About ten times what each partition adds to the cost of a fetch, even if it has nothing new. */
        private static final long GAP_NANOS_PER_PARTITION = 40_000;

        private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

        private final LanedFetchers fetchers;
        private final int number;

        private long askedNanos = System.nanoTime();
        private Map<TopicPartition, FetchRequest.PartitionData> next = Map.of();
        private Exchange last = Exchange.NONE;
        /** These ask only now and then, for word of a trim and in case there is room again. */
        private final Cache<TopicPartition, String> outOfRoom = CacheBuilder.newBuilder()
                .expireAfterWrite(Duration.ofSeconds(2))
                .build();
        /** Their leader couldn't confirm them, usually since it hasn't yet heard that it leads. */
        private final Cache<TopicPartition, Short> unconfirmed = CacheBuilder.newBuilder()
                .expireAfterWrite(Duration.ofMillis(config().replicaFetchBackoffMs()))
                .build();

        Leader(LogContext context, LeaderConnection sender, ReplicaQuota quota, LanedFetchers fetchers, int number) {
            super(
                    context.logPrefix(),
                    sender,
                    new FetchSessionHandler(context, sender.brokerEndPoint().id()),
                    config(),
                    SyncedReplication.this,
                    quota,
                    metadataCache()::metadataVersion,
                    brokerEpochSupplier());
            this.fetchers = fetchers;
            this.number = number;
        }

        @Override
        public String loggerName() {
            return RemoteLeaderEndPoint.class.getName();
        }

        @Override
        public ResultWithPartitions<Optional<ReplicaFetch>> buildFetch(
                Map<TopicPartition, PartitionFetchState> states) {
            fetchers.willAsk(number, states.keySet());
            if (fetchers.hasLostPartitions(brokerEndPoint().id(), number)) {
                // Within one session a leader says only once how far a partition is saved.
                fetchSessionHandler().handleError(new KafkaException("Partitions have changed their fetchers"));
            }
            ResultWithPartitions<Optional<ReplicaFetch>> built = super.buildFetch(Maps.filterKeys(
                    states,
                    partition ->
                            outOfRoom.getIfPresent(partition) == null && unconfirmed.getIfPresent(partition) == null));
            next = built.result().map(ReplicaFetch::partitionData).orElse(Map.of());
            return built;
        }

        @Override
        public Map<TopicPartition, FetchResponseData.PartitionData> fetch(FetchRequest.Builder request) {
            try {
                sync(next).join();
                Map<TopicPartition, Short> failed = rules.confirmations().confirmWith(this, next);
                if (!failed.isEmpty()) {
                    unconfirmed.putAll(failed);
                    fetchSessionHandler().handleError(new NotLeaderOrFollowerException("It must first confirm a copy"));
                    return Map.of();
                }
            } catch (RuntimeException failure) {
                // The session counts on this request having been sent.
                fetchSessionHandler().handleError(failure);
                throw failure;
            }
            LockSupport.parkNanos(askedNanos
                    + Math.min(next.size() * GAP_NANOS_PER_PARTITION, LONGEST_GAP_NANOS)
                    - System.nanoTime());
            askedNanos = System.nanoTime();
            Map<TopicPartition, FetchResponseData.PartitionData> answers =
                    super.fetch(number == FetchLanes.RESTING ? resting(request) : request);
            fetchers.answered(
                    brokerEndPoint().id(),
                    number,
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos),
                    answers);
            Map<TopicPartition, Integer> dropping = new HashMap<>();
            answers.forEach((partition, answer) -> {
                FetchRequest.PartitionData asked = next.get(partition);
                if (asked != null && KafkaLayout.isGuarded(partition)) {
                    logManager()
                            .getLog(partition)
                            .ifPresent(log -> Continuity.enforce(asked, answer, rules.savedEnd(log)));
                    asked.lastFetchedEpoch
                            .filter(_ -> FetchResponse.isDivergingEpoch(answer))
                            .ifPresent(epoch -> dropping.put(partition, epoch));
                }
                int bytes = FetchResponse.recordsSize(answer);
                if (bytes > 0) {
                    rules.takeRoom(partition, bytes, false).ifPresent(why -> {
                        answer.setRecords(MemoryRecords.EMPTY);
                        outOfRoom.put(partition, why);
                    });
                    willAppend(partition, FetchResponse.recordsOrFail(answer));
                }
            });
            rules.confirmations().confirm(dropping);
            last = new Exchange(next, answers);
            return answers;
        }

        @Override
        public Exchange takeExchange() {
            Exchange taken = last;
            last = Exchange.NONE;
            return taken;
        }

        private static FetchRequest.Builder resting(FetchRequest.Builder request) {
            short version = request.latestAllowedVersion();
            return new FetchRequest.Builder(version, version, 0, 0, 0, 0, request.fetchData()) {
                @Override
                public FetchRequest build(short chosen) {
                    FetchRequest built = request.build(chosen);
                    built.data().setMaxWaitMs(RESTING_WAIT_MS);
                    return built;
                }
            };
        }
    }
}
