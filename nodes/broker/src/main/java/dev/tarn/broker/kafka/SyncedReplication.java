package dev.tarn.broker.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tarn.broker.kafka.FollowerThread.Exchange;
import dev.tarn.broker.kafka.WaitingFetches.Answer;
import dev.tarn.broker.kafka.WaitingFetches.Ask;
import dev.tarn.broker.kafka.WaitingFetches.Fetch;
import dev.tarn.broker.kafka.WaitingFetches.Scope;
import dev.tarn.broker.kafka.WaitingFetches.Waiting;
import dev.tarn.log.KafkaLayout;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import kafka.cluster.Partition;
import kafka.server.DelayedFetch;
import kafka.server.KafkaRequestHandler;
import kafka.server.RemoteLeaderEndPoint;
import kafka.server.ReplicaFetcherManager;
import kafka.server.ReplicaFetcherThread;
import kafka.server.ReplicaManager;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.FetchSessionHandler;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.replica.ClientMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.ProduceResponse.PartitionResponse;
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
import org.apache.kafka.server.FetchManager;
import org.apache.kafka.server.FetchSessions;
import org.apache.kafka.server.FetchSessions.Visit;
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
import org.apache.kafka.storage.internals.log.RecordValidationStats;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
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
    private volatile @Nullable FetchSessions sessions;
    private final Admission admission;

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
        SaveWindow window = new SaveWindow(HeapShares.OWN.brokerRequestBytes() / 2, Time.SYSTEM::hiResClockMs);
        broker.kafkaScheduler().schedule("tarn-window", window::tick, SaveWindow.TICK_MS, SaveWindow.TICK_MS);
        admission = new Admission(window);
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
        if (!changes.leaders().isEmpty()) {
            fetches.hurryFollowers();
        }
        Sets.union(changes.leaders().keySet(), changes.followers().keySet()).forEach(fetches::moved);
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

    @Override
    public void handleProduceAppend(
            long timeoutMs,
            short acks,
            boolean internal,
            String transaction,
            scala.collection.Map<TopicIdPartition, MemoryRecords> asked,
            Function1<scala.collection.Map<TopicIdPartition, PartitionResponse>, BoxedUnit> respond,
            Function1<scala.collection.Map<TopicIdPartition, RecordValidationStats>, BoxedUnit> validated,
            RequestLocal local,
            AddPartitionsToTxnManager.TransactionSupportedOperation operation) {
        admission.handle(
                timeoutMs,
                acks,
                CollectionConverters.asJava(asked),
                results -> respond.apply(CollectionConverters.asScala(results)),
                (waitMs, answer) -> super.handleProduceAppend(
                        waitMs,
                        acks,
                        internal,
                        transaction,
                        asked,
                        results -> {
                            answer.accept(CollectionConverters.asJava(results));
                            return BoxedUnit.UNIT;
                        },
                        validated,
                        local,
                        operation));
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

    /** Before the first request. */
    FetchSessions takeOverSessions(FetchManager stock) {
        FetchSessions own = new FetchSessions(stock, fetches, HeapShares.OWN.sessionPartitions());
        sessions = own;
        return own;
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
        Visit visit = requireNonNull(sessions).takeVisit();
        Consumer<List<Answer>> answer = answers -> {
            var parts = CollectionConverters.asScala(answers.stream()
                    .map(part -> new Tuple2<>(part.partition(), part.read().toFetchPartitionData(false)))
                    .toList());
            synchronized (visit.lock()) {
                respond.apply(parts);
            }
        };
        boolean refused = asks.size() < visit.shown();
        Fetch fetch = new Fetch(
                new Reader(
                        params.replicaId,
                        params.replicaEpoch,
                        params.isolation,
                        params.clientMetadata.map(ClientMetadata::rackId)),
                params.isFromFollower(),
                asks,
                params.minBytes,
                // It lacks the partitions that are settled, so it must not wait.
                refused && visit.scope() == Scope.BRIEF ? 0 : params.maxWaitMs,
                (some, again) -> read(params, some, quota, again));
        Waiting waiting = visit.session().begin(fetch, refused ? Scope.PARTLY_REFUSED : visit.scope(), answer);
        if (!params.isFromFollower()) {
            waiting.start();
            return;
        }
        Map<TopicPartition, FetchRequest.PartitionData> positions =
                HashMap.newHashMap(waiting.asks().size());
        waiting.asks().forEach(ask -> positions.put(ask.partition().topicPartition(), ask.from()));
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
                            waiting.start();
                        },
                        handlers::apply)
                .exceptionally(failure -> {
                    waiting.fail(Errors.forException(failure));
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

        /** Lets the records of many partitions gather, so that they share a fetch, and a push's share their syncs. */
        private static final long GAP_NANOS_PER_PARTITION = 40_000;

        private static final long LONGEST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

        /** A stream's idle partitions lengthen the gap only up to this, since saves wait for it. */
        private static final long IDLE_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

        /** Only limits the harm, should a log ever change behind its fetcher's back. */
        private static final long REVIEW_NANOS = TimeUnit.SECONDS.toNanos(5);

        private final LeaderConnection sender;
        private final FollowedPartitions partitions = new FollowedPartitions();
        private final FollowerSession session = new FollowerSession();
        private final LanedFetchers fetchers;
        private final int number;

        private long askedNanos = System.nanoTime();
        /** Of the partitions that were considered last, those in the fetch. */
        private Map<TopicPartition, FetchRequest.PartitionData> next = Map.of();

        private int named;
        private boolean waitsLong;
        private long reviewedNanos = System.nanoTime();
        /** What the next fetch must consider even if Kafka doesn't change it: those left out, behind, unsaved or just answered. */
        private final Set<TopicPartition> unsettled = new LinkedHashSet<>();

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
            this.sender = sender;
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
                session.end();
            }
            Set<TopicPartition> considered = consider(states.keySet());
            Map<TopicPartition, PartitionFetchState> ready = new LinkedHashMap<>();
            for (TopicPartition partition : considered) {
                PartitionFetchState state = states.get(partition);
                if (state != null
                        && outOfRoom.getIfPresent(partition) == null
                        && unconfirmed.getIfPresent(partition) == null) {
                    ready.put(partition, state);
                }
            }
            // Kafka's own session never begins, so this describes just the partitions that it is given.
            ResultWithPartitions<Optional<ReplicaFetch>> built = super.buildFetch(ready);
            next = built.result().map(ReplicaFetch::partitionData).orElse(Map.of());
            unsettled.clear();
            for (TopicPartition partition : considered) {
                PartitionFetchState state = states.get(partition);
                if (state != null
                        && (!next.containsKey(partition) || !state.isReplicaInSync() || awaitsSave(partition, state))) {
                    unsettled.add(partition);
                }
            }
            FollowerSession.Changes changes = session.update(considered, next);
            named = changes.named().size();
            waitsLong = unsettled.isEmpty()
                    && named == 0
                    && fetchers.mayWaitLong(brokerEndPoint().id(), number);
            if (session.positions().isEmpty() && changes.forgotten().isEmpty()) {
                return new ResultWithPartitions<>(Optional.empty(), built.partitionsWithError());
            }
            return new ResultWithPartitions<>(
                    Optional.of(new ReplicaFetch(session.positions(), request(changes))), built.partitionsWithError());
        }

        /** A leader tells of a save only when a fetch ends, and this node's readers wait for that. */
        private boolean awaitsSave(TopicPartition partition, PartitionFetchState state) {
            return logManager()
                    .getLog(partition)
                    .filter(log -> log.highWatermark() < state.fetchOffset())
                    .isPresent();
        }

        private int waitMs() {
            return number == FetchLanes.RESTING
                    ? RESTING_WAIT_MS
                    : waitsLong ? FetchLanes.LONG_WAIT_MS : FetchLanes.IDLE_WAIT_MS;
        }

        /** As if it had been allowed the usual wait. Negative if a long one was cut short. */
        private long tookMs() {
            long tookMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - askedNanos);
            return !waitsLong
                    ? tookMs
                    : tookMs < FetchLanes.LONG_WAIT_MS
                            ? -1
                            : tookMs - FetchLanes.LONG_WAIT_MS + FetchLanes.IDLE_WAIT_MS;
        }

        /** The partitions whose place in the fetch may have to change. */
        private Set<TopicPartition> consider(Set<TopicPartition> all) {
            Set<TopicPartition> changed = partitions.takeChanged();
            boolean review = session.startsAnew() || System.nanoTime() - reviewedNanos > REVIEW_NANOS;
            reviewedNanos = review ? System.nanoTime() : reviewedNanos;
            Set<TopicPartition> considered = new LinkedHashSet<>(review ? all : unsettled);
            considered.addAll(changed);
            return considered;
        }

        private FetchRequest.Builder request(FollowerSession.Changes changes) {
            return FetchRequest.Builder.forReplica(
                            metadataCache().metadataVersion().fetchRequestVersion(),
                            config().brokerId(),
                            (Long) brokerEpochSupplier().apply(),
                            waitMs(),
                            config().replicaFetchMinBytes(),
                            changes.named())
                    .setMaxBytes(config().replicaFetchResponseMaxBytes())
                    .removed(changes.forgotten())
                    .metadata(changes.metadata());
        }

        @Override
        public Map<TopicPartition, FetchResponseData.PartitionData> fetch(FetchRequest.Builder request) {
            Map<TopicPartition, FetchResponseData.PartitionData> answers;
            try {
                sync(next).join();
                Map<TopicPartition, Short> failed = rules.confirmations().confirmWith(this, next);
                if (!failed.isEmpty()) {
                    unconfirmed.putAll(failed);
                    session.end();
                    return Map.of();
                }
                LockSupport.parkNanos(askedNanos + gapNanos() - System.nanoTime());
                askedNanos = System.nanoTime();
                answers = send(request);
            } catch (RuntimeException | Error failure) {
                // The session counts on this request having been sent.
                session.end();
                throw failure;
            }
            // Kafka may move their logs' starts, which the leader must hear of.
            unsettled.addAll(answers.keySet());
            fetchers.answered(brokerEndPoint().id(), number, tookMs(), answers);
            Map<TopicPartition, Integer> dropping = new HashMap<>();
            answers.forEach((partition, answer) -> {
                FetchRequest.PartitionData asked = session.positions().get(partition);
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
            last = new Exchange(session.positions(), answers);
            return answers;
        }

        @Override
        public Exchange takeExchange() {
            Exchange taken = last;
            last = Exchange.NONE;
            return taken;
        }

        @Override
        public FollowedPartitions partitions() {
            return partitions;
        }

        private long gapNanos() {
            long forAll = Math.min(session.positions().size() * GAP_NANOS_PER_PARTITION, LONGEST_GAP_NANOS);
            return FetchLanes.isForStreams(number)
                    ? Math.min(forAll, Math.max(IDLE_GAP_NANOS, named * GAP_NANOS_PER_PARTITION))
                    : forAll;
        }

        private Map<TopicPartition, FetchResponseData.PartitionData> send(FetchRequest.Builder request) {
            ClientResponse reply = sender.sendRequest(request);
            FetchResponse response = (FetchResponse) reply.responseBody();
            if (session.answered(response)) {
                return response.responseData(
                        session.topicNames(), reply.requestHeader().apiVersion());
            }
            if (response.error() == Errors.FETCH_SESSION_TOPIC_ID_ERROR) {
                throw response.error().exception();
            }
            return Map.of();
        }
    }
}
