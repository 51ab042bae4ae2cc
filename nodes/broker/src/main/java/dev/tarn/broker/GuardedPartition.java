package dev.tarn.broker;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import kafka.cluster.DelayedOperations;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.KRaftMetadataCache;
import org.apache.kafka.server.common.RequestLocal;
import org.apache.kafka.server.partition.AlterPartitionListener;
import org.apache.kafka.server.partition.AssignmentState;
import org.apache.kafka.server.partition.PartitionState;
import org.apache.kafka.server.storage.log.FetchParams;
import org.apache.kafka.storage.internals.log.AppendOrigin;
import org.apache.kafka.storage.internals.log.LogAppendInfo;
import org.apache.kafka.storage.internals.log.LogOffsetMetadata;
import org.apache.kafka.storage.internals.log.LogReadInfo;
import org.apache.kafka.storage.internals.log.VerificationGuard;
import org.jspecify.annotations.Nullable;
import scala.Option;
import scala.jdk.javaapi.OptionConverters;

/**
 * One of Tarn's partitions, which saves only while its copies in sync are in a majority of regions. Kafka counts copies,
 * up to a number that any program can change. {@code SavingIT} fails if a new Kafka goes round this.
 */
final class GuardedPartition extends Partition {
    private record Judged(PartitionState inSync, AssignmentState copies, boolean enough) {}

    private final KRaftMetadataCache metadata;
    private volatile @Nullable Judged last;

    GuardedPartition(TopicPartition partition, Uuid topicId, Time time, ReplicaManager manager) {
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
        metadata = (KRaftMetadataCache) manager.metadataCache();
    }

    @Override
    public String loggerName() {
        return Partition.class.getName();
    }

    /**
     * @param settled the brokers with a copy, less those that a move is still adding
     * @param regionOf empty for a broker that is no longer registered, which may have been in another region
     */
    static boolean spansMajority(
            Collection<Integer> inSync, Collection<Integer> settled, IntFunction<Optional<String>> regionOf) {
        long regions = regions(settled, regionOf);
        boolean unknown = settled.stream().anyMatch(id -> regionOf.apply(id).isEmpty());
        return regions(inSync, regionOf) > Math.max(regions, unknown ? 2 : 1) / 2;
    }

    private static long regions(Collection<Integer> brokers, IntFunction<Optional<String>> regionOf) {
        return brokers.stream()
                .flatMap(id -> regionOf.apply(id).stream())
                .distinct()
                .count();
    }

    /** Kafka asks this before it takes any record for saved. */
    @Override
    public boolean isUnderMinIsr() {
        return super.isUnderMinIsr() || lacksRegions();
    }

    private boolean lacksRegions() {
        if (!isLeader()) {
            return false;
        }
        PartitionState inSync = partitionState();
        AssignmentState copies = assignmentState();
        Judged judged = last;
        if (judged == null || judged.inSync() != inSync || judged.copies() != copies) {
            List<Integer> settled = copies.replicas().stream()
                    .filter(id -> !copies.isAddingReplica(id))
                    .toList();
            judged = new Judged(inSync, copies, spansMajority(inSync.isr(), settled, this::regionOf));
            last = judged;
        }
        return !judged.enough();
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
        if (lacksRegions()) {
            throw new NotEnoughReplicasException("Too few regions have a copy of " + topicPartition() + " in sync");
        }
        return super.appendRecordsToLeader(records, origin, acks, local, verification, transactionVersion);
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
                && read.divergingEpoch().isEmpty()) {
            LogOffsetMetadata found = read.fetchedData().fetchOffsetMetadata;
            updateFollowerFetchState(
                    follower.get(),
                    found.messageOffset > asked.fetchOffset ? new LogOffsetMetadata(asked.fetchOffset) : found,
                    asked.logStartOffset,
                    timeMs,
                    read.logEndOffset(),
                    params.replicaEpoch);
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
