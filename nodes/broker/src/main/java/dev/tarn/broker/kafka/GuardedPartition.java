package dev.tarn.broker.kafka;

import dev.tarn.log.KafkaLayout;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import kafka.cluster.DelayedOperations;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.LogDeleteRecordsResult;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.partition.AlterPartitionListener;
import org.apache.kafka.server.partition.AssignmentState;
import org.apache.kafka.server.partition.PartitionState;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.checkpoint.OffsetCheckpoints;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.LogManager;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogReadInfo;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.collection.Seq;
import scala.jdk.javaapi.OptionConverters;

/**
 * One of Tarn's partitions, which saves only while its copies in sync are in a majority of regions, and
 * without any region only under a note with the servers. Kafka counts copies,
 * up to a number that any program can change. {@code SavingIT} fails if a new Kafka goes round this.
 */
final class GuardedPartition extends Partition implements NoteWaiter {
    /** @param settled the regions with a copy, less the copies that a move is still adding */
    private record Spread(
            PartitionState state, AssignmentState copies, Set<String> inSync, Set<String> settled, boolean hasUnknown) {
        boolean isMajority() {
            return inSync.size() > Math.max(settled.size(), hasUnknown ? 2 : 1) / 2;
        }

        boolean isAll() {
            return !hasUnknown && inSync.containsAll(settled);
        }
    }

    private final Uuid id;
    private final Time clock;
    private final BrokerRules rules;
    private final SpanBatches spans;
    private final LogManager logs;
    private final WaitingFetches fetches;
    private final KRaftMetadataCache metadata;
    private final Executor syncThreads;
    private final Lock leadLock = ((ReadWriteLock) Fields.get(Partition.class, this, "leaderIsrUpdateLock")).readLock();
    /** Only a stream has one. */
    final Optional<WriteOrder> order;

    private volatile @Nullable Spread last;
    private volatile @Nullable NewEpoch led;
    /** Of the metadata that Kafka's one thread for it is applying. */
    private int heardEpoch = -1;

    GuardedPartition(
            TopicPartition partition,
            Uuid topicId,
            Time time,
            ReplicaManager manager,
            BrokerRules rules,
            SpanBatches spans,
            Executor syncThreads) {

        super(
                partition,
                manager.config().replicaLagTimeMaxMs(),
                manager.config().brokerId(),
                manager.brokerEpochSupplier(),
                time,
                new Meters(manager),
                new DelayedOperations(
                        Option.apply(topicId),
                        partition,
                        manager.delayedProducePurgatory(),
                        manager.delayedFetchPurgatory(),
                        manager.delayedDeleteRecordsPurgatory(),
                        manager.delayedShareFetchPurgatory()),
                manager.metadataCache(),
                manager.logManager(),
                manager.alterPartitionManager(),
                Option.apply(topicId));
        id = topicId;
        order = KafkaLayout.isStream(partition.topic()) ? Optional.of(new WriteOrder()) : Optional.empty();
        clock = time;
        logs = manager.logManager();
        fetches = (WaitingFetches) (Object) manager.delayedFetchPurgatory();
        this.rules = rules;
        this.spans = spans;
        this.syncThreads = syncThreads;
        metadata = (KRaftMetadataCache) manager.metadataCache();
    }

    @Override
    public String loggerName() {
        return Partition.class.getName();
    }

    /** Its fetcher has been stopped, so the log's end stays where it is until this returns. */
    @Override
    public boolean makeLeader(
            PartitionRegistration state,
            boolean isNew,
            OffsetCheckpoints saved,
            Option<Uuid> topicId,
            Option<Uuid> dirId) {
        if (!isLeader() && state.leaderEpoch > getLeaderEpoch() && state.partitionEpoch >= getPartitionEpoch()) {
            logs.getLog(topicPartition())
                    .filter(log -> log.topicId().equals(Optional.of(id))
                            && log.latestEpoch().orElse(-1) < state.leaderEpoch)
                    .ifPresent(log -> led =
                            new NewEpoch(log.leaderEpochCache(), state.leaderEpoch, log.logEndOffset(), syncThreads));
        }
        if ((!isLeader() || state.leaderEpoch > getLeaderEpoch())
                && logs.getLog(topicPartition())
                        .filter(log -> log.logEndOffset() > 0)
                        .isPresent()) {
            order.ifPresent(WriteOrder::takeOver);
        }
        // Most of a node's pushes are finished, and get no more records.
        if (!KafkaLayout.isBatch(topic())) {
            var _ = writeEpoch();
        }
        heardEpoch = state.partitionEpoch;
        return super.makeLeader(state, isNew, saved, topicId, dirId);
    }

    /**
     * Kafka forgets a change that it has asked for whenever metadata comes. But only a later epoch settles that request. Until then
     * the controller may add the copy and elect it, so saves must wait for it. Kafka holds its write lock here.
     */
    @Override
    public void updateAssignmentAndIsr(
            Seq<Object> copies,
            boolean leads,
            scala.collection.immutable.Set<Object> inSync,
            Seq<Object> adding,
            Seq<Object> removing,
            LeaderRecoveryState recovery) {
        PartitionState asked = partitionState();
        super.updateAssignmentAndIsr(copies, leads, inSync, adding, removing, recovery);
        if (leads && asked.isInflight() && heardEpoch == getPartitionEpoch()) {
            partitionState_$eq(asked);
        }
    }

    /** Completes once the epoch in which it last began to lead is on disk. */
    CompletableFuture<?> writeEpoch() {
        NewEpoch epoch = led;
        return epoch == null ? CompletableFuture.completedFuture(null) : epoch.write();
    }

    /** Kafka asks this before it takes any record for saved. */
    @Override
    public boolean isUnderMinIsr() {
        if (super.isUnderMinIsr() || !isLeader()) {
            return isLeader();
        }
        Spread spread = spread();
        return !spread.isMajority() || (!spread.isAll() && !rules.isNoted(this, this::isKnownTo));
    }

    boolean isInSyncInMostRegions() {
        return spread().isMajority();
    }

    Optional<ApiException> lackOfRegions() {
        return isLeader() && !spread().isMajority()
                ? Optional.of(new NotEnoughReplicasException(
                        "Too few regions have a copy of " + topicPartition() + " in sync"))
                : Optional.empty();
    }

    private boolean isKnownTo(MetadataImage image) {
        PartitionRegistration known = image.topics().getPartition(id, partitionId());
        return known != null && known.partitionEpoch >= getPartitionEpoch();
    }

    @Override
    public Set<String> regionsInSync() {
        return isLeader() ? spread().inSync() : Set.of();
    }

    /** Kafka would look again only at the next append or change. */
    @Override
    public void trySaving() {
        try {
            Method advance = Partition.class.getDeclaredMethod("maybeIncrementLeaderHW", UnifiedLog.class, long.class);
            advance.setAccessible(true);
            leadLock.lock();
            try {
                if (leaderLogIfLocal().isDefined()) {
                    advance.invoke(this, leaderLogIfLocal().get(), clock.milliseconds());
                }
            } finally {
                leadLock.unlock();
            }
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(
                    "Can't have Kafka look again at what " + topicPartition() + " has saved", e);
        }
        tryCompleteDelayedRequests();
    }

    @SuppressWarnings("ReferenceEquality") // Kafka replaces both whole.
    private Spread spread() {
        PartitionState inSync = partitionState();
        AssignmentState copies = assignmentState();
        Spread spread = last;
        if (spread == null || spread.state() != inSync || spread.copies() != copies) {
            List<Integer> settled = copies.replicas().stream()
                    .filter(broker -> !copies.isAddingReplica(broker))
                    .toList();
            // A broker that is no longer registered may have been in another region.
            boolean unknown =
                    settled.stream().anyMatch(broker -> regionOf(broker).isEmpty());
            spread = new Spread(inSync, copies, regions(inSync.isr()), regions(settled), unknown);
            last = spread;
        }
        return spread;
    }

    private Set<String> regions(Collection<Integer> brokers) {
        return brokers.stream().flatMap(broker -> regionOf(broker).stream()).collect(Collectors.toSet());
    }

    private Optional<String> regionOf(int broker) {
        return Optional.ofNullable(metadata.currentImage().cluster().broker(broker))
                .flatMap(BrokerRegistration::rack);
    }

    @Override
    public LogAppendInfo appendRecordsToLeader(
            MemoryRecords records,
            AppendOrigin origin,
            int acks,
            RequestLocal local,
            VerificationGuard verification,
            short transactionVersion) {
        lackOfRegions().ifPresent(lack -> {
            throw lack;
        });
        UnifiedLog log = ledLog();
        Function<MemoryRecords, LogAppendInfo> append = batch -> {
            order.ifPresent(writes -> writes.willAppend(batch));
            // A span names offsets, so the log's end may not move in between, as it would if the node followed for a
            // while.
            LogAppendInfo result = withLeadUnchanged(() -> super.appendRecordsToLeader(
                    order.isPresent() ? spans.shrink(ledLog(), getLeaderEpoch(), batch) : batch,
                    origin,
                    acks,
                    local,
                    verification,
                    transactionVersion));
            order.ifPresent(writes -> writes.didAppend(batch));
            return result;
        };
        writeEpoch().join();
        LogAppendInfo appended = rules.appendTimed(log, records, append);
        // It may have lost the lead and regained it meanwhile.
        writeEpoch().join();
        return appended;
    }

    /** A stream's log never starts inside a span. */
    @Override
    public LogDeleteRecordsResult deleteRecordsOnLeader(long offset) {
        if (order.isEmpty()) {
            return super.deleteRecordsOnLeader(offset);
        }
        UnifiedLog log = ledLog();
        long saved = log.highWatermark();
        if (offset > saved) {
            throw new OffsetOutOfRangeException(topicPartition() + " has saved nothing at " + offset);
        }
        long start = offset == DeleteRecordsRequest.HIGH_WATERMARK ? saved : offset;
        rules.checkTrim(topicPartition(), start).ifPresent(why -> {
            throw new PolicyViolationException(why);
        });
        LogDeleteRecordsResult trimmed = super.deleteRecordsOnLeader(spans.trimTo(log, start));
        // The trim is answered once the followers have heard of it.
        fetches.willMove(topicPartition());
        fetches.hurryFollowers();
        return trimmed;
    }

    private <T> T withLeadUnchanged(Supplier<T> action) {
        leadLock.lock();
        try {
            return action.get();
        } finally {
            leadLock.unlock();
        }
    }

    private UnifiedLog ledLog() {
        return OptionConverters.toJava(leaderLogIfLocal())
                .orElseThrow(() -> new NotLeaderOrFollowerException("This node doesn't lead " + topicPartition()));
    }

    /** Kafka credits a follower with all that precedes the batch which it finds. Past damage, that is too much. */
    @Override
    public LogReadInfo fetchRecords(
            FetchParams params,
            FetchRequest.PartitionData asked,
            long timeMs,
            int maxBytes,
            boolean atLeastOne,
            boolean credit) {
        var follower = OptionConverters.toJava(getReplica(params.replicaId));
        LogReadInfo read = super.fetchRecords(params, asked, timeMs, maxBytes, atLeastOne, false);
        if (credit
                && params.isFromFollower()
                && follower.isPresent()
                && read.divergingEpoch().isEmpty()
                // It may have begun to lead only since the fetch came.
                && !rules.confirmations().isDue(topicPartition(), asked)) {
            LogOffsetMetadata found = read.fetchedData().fetchOffsetMetadata;
            updateFollowerFetchState(
                    follower.get(),
                    found.messageOffset > asked.fetchOffset ? new LogOffsetMetadata(asked.fetchOffset) : found,
                    asked.logStartOffset,
                    timeMs,
                    read.logEndOffset(),
                    params.replicaEpoch);
        }
        try {
            new BatchEpochs(localLogOrException(), rules).mend(asked.fetchOffset, read.fetchedData().records);
        } catch (KafkaException unreadable) {
            // A follower finds other damage by itself.
            if (!params.isFromFollower() || unreadable instanceof CorruptRecordException) {
                throw unreadable;
            }
        }
        return read;
    }

    private record Meters(ReplicaManager manager) implements AlterPartitionListener {
        @Override
        public void markIsrExpand() {
            manager.isrExpandRate().mark();
        }

        @Override
        public void markIsrShrink() {
            manager.isrShrinkRate().mark();
        }

        @Override
        public void markFailed() {
            manager.failedIsrUpdatesRate().mark();
        }
    }
}
