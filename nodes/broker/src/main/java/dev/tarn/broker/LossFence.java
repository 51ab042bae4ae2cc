package dev.tarn.broker;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.tarn.broker.copy.Tail;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.Server;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Holds the streams back once the log may have lost records. To a replica that never had them the log looks whole, so a
 * partition takes no record and proves no end, and no replica of it gets fresh. That lasts until all its replicas have shown
 * that they hold no more than the log, or an operator accepts the loss. Any later record shows that its leader saw one of those.
 *
 * <p>Any thread may call, but only one may review.
 */
final class LossFence {
    private static final String UNCHECKED = "its replicas are being asked";

    /** Once a dataset has grown, a server may have several replicas of one stream. The last in this order speaks for them. */
    private static final Comparator<ReplicaReport> BY_DOUBT = Comparator.comparing(
                    (ReplicaReport replica) -> !Testimony.hasOpened(replica))
            .thenComparingInt(ReplicaReport::getLossesAccepted)
            .thenComparing(ReplicaReport::getLogLost)
            .thenComparingInt(ReplicaReport::getEpoch)
            .thenComparingLong(ReplicaReport::getPosition);

    /** Where this node's copy ends. */
    record End(TopicPartition partition, Supplier<Tail> tail, LongSupplier lastTimeMs) {
        static End of(UnifiedLog log) {
            return new End(log.topicPartition(), () -> Copies.tail(log), () -> lastTimeMs(log));
        }

        static End ofNoCopy(TopicPartition partition) {
            return new End(partition, () -> Tail.EMPTY, () -> 0);
        }

        private static long lastTimeMs(UnifiedLog log) {
            try {
                for (LogSegment segment : log.logSegments().reversed()) {
                    if (segment.size() > 0) {
                        return segment.maxTimestampSoFar();
                    }
                }
                return 0;
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
    }

    private static final class Loss {
        final long timeMs;
        final Set<TopicPartition> released = ConcurrentHashMap.newKeySet();
        /** Those that there were at the first review. */
        volatile @Nullable Set<String> topics;

        volatile Map<TopicPartition, String> causes = Map.of();
        volatile boolean open;
        /** A control state that hasn't got as far as the servers' may lack replicas. */
        long controlOffset = Long.MAX_VALUE;

        Loss(long timeMs) {
            this.timeMs = timeMs;
        }
    }

    private final KafkaLayout layout;
    private final Supplier<ClusterState> state;
    private volatile Loss loss = new Loss(0);

    LossFence(KafkaLayout layout, Supplier<ClusterState> state, long possibleLossMs) {
        this.layout = layout;
        this.state = state;
        raise(possibleLossMs);
    }

    /** @param timeMs by the log's time, or 0 for no loss */
    synchronized void raise(long timeMs) {
        if (timeMs > 0 && timeMs >= loss.timeMs) {
            Loss latest = timeMs > loss.timeMs ? new Loss(timeMs) : loss;
            latest.open = true;
            loss = latest;
        }
    }

    /** The time of the loss for which something may be held back, or 0. */
    long possibleLossMs() {
        Loss latest = loss;
        return latest.open ? latest.timeMs : 0;
    }

    boolean holds(End copy) {
        return holds(loss, copy);
    }

    private boolean holds(Loss loss, End copy) {
        Set<String> topics = loss.topics;
        return loss.open
                && (topics == null || topics.contains(copy.partition().topic()))
                && !loss.released.contains(copy.partition())
                && datasetId(copy.partition()).isPresent()
                && copy.lastTimeMs().getAsLong() < loss.timeMs;
    }

    /** Why the records may not be appended, if there is a reason. */
    Optional<String> objection(End copy, MemoryRecords records) {
        return holds(copy) && !endsAHold(records)
                ? Optional.of(explain(loss.causes.getOrDefault(copy.partition(), UNCHECKED)))
                : Optional.empty();
    }

    static boolean endsAHold(MemoryRecords records) {
        return LostOffsets.areAll(records, StreamRecord::getAcceptsLoss);
    }

    /** By dataset, why some partition is held back. */
    Map<String, String> describe() {
        Map<String, String> described = new HashMap<>();
        loss.causes.forEach((partition, cause) -> dataset(state.get(), partition)
                .ifPresent(known -> described.put(known.getSpec().getName(), explain(cause))));
        return described;
    }

    private static String explain(String cause) {
        return "The log may have lost records, and holds the stream back: " + cause
                + ". To go on without them, use `tarn dataset accept-loss`";
    }

    /** Whether the replica's records still count. Those from before an accepted loss have been given up. */
    boolean counts(ReplicaReport replica) {
        return !replica.hasLossesAccepted()
                || replica.getLossesAccepted()
                        >= States.dataset(state.get(), replica.getDatasetId())
                                .map(Dataset::getLossesAccepted)
                                .orElse(0);
    }

    /**
     * Releases the partitions that have lost nothing.
     *
     * @param topics all of the log's
     * @param copies all that this node should have
     */
    void review(Set<String> topics, Collection<End> copies, Supplier<Testimony> servers) {
        Loss reviewed = loss;
        if (reviewed.topics == null) {
            reviewed.topics = Set.copyOf(topics);
        }
        List<End> held = copies.stream().filter(copy -> holds(reviewed, copy)).toList();
        reviewed.causes = held.isEmpty() ? Map.of() : causes(reviewed, held, servers.get());
        reviewed.open = !reviewed.causes.isEmpty();
    }

    private Map<TopicPartition, String> causes(Loss reviewed, List<End> held, Testimony servers) {
        ClusterState known = state.get();
        boolean current = servers.witnesses().regions().isEmpty()
                || (known.getNextOffset() >= reviewed.controlOffset
                        && !known.getRewound()
                        && !servers.reports().isEmpty());
        Table<TopicPartition, String, ReplicaReport> replicas = HashBasedTable.create();
        servers.reports()
                .forEach((server, report) -> report.getReplicasList().stream()
                        .sorted(BY_DOUBT)
                        .forEach(replica -> replicas.put(servers.partitionOf(replica), server.getName(), replica)));
        reviewed.controlOffset = servers.reports().values().stream()
                .mapToLong(report -> Math.max(1, report.getControlOffset()))
                .max()
                .orElse(Long.MAX_VALUE);
        Map<TopicPartition, String> causes = new HashMap<>();
        for (End copy : held) {
            Map<String, ReplicaReport> heard = replicas.row(copy.partition());
            ahead(copy.tail().get(), heard)
                    .or(() -> unheard(known, copy.partition(), heard))
                    .or(() -> current ? Optional.empty() : Optional.of("it waits for the servers' control state"))
                    .ifPresentOrElse(
                            cause -> causes.put(copy.partition(), cause),
                            () -> reviewed.released.add(copy.partition()));
        }
        return causes;
    }

    private Optional<String> ahead(Tail own, Map<String, ReplicaReport> heard) {
        return heard.entrySet().stream()
                .filter(replica -> isAhead(replica.getValue(), own) && counts(replica.getValue()))
                .findFirst()
                .map(replica -> replica.getKey() + " has records that the log lacks");
    }

    /** The copy may be as long as the replica by records of an earlier epoch, which were never saved. */
    private static boolean isAhead(ReplicaReport replica, Tail own) {
        return replica.getLogLost()
                || Generations.ownOffset(replica.getPosition()) > own.end()
                || (own.epoch() != Tail.NO_EPOCH && replica.getEpoch() > own.epoch());
    }

    private Optional<String> unheard(ClusterState known, TopicPartition partition, Map<String, ReplicaReport> heard) {
        List<String> unheard = dataset(known, partition).filter(Dataset::getStreamed).stream()
                .flatMap(dataset -> KnownWitnesses.replicas(known, dataset, partition.partition()))
                .map(Server::getName)
                .filter(server -> Optional.ofNullable(heard.get(server))
                        .filter(Testimony::hasOpened)
                        .isEmpty())
                .sorted()
                .toList();
        return unheard.isEmpty() ? Optional.empty() : Optional.of("it waits for " + unheard + ", which may have them");
    }

    private Optional<Dataset> dataset(ClusterState known, TopicPartition partition) {
        return datasetId(partition)
                .flatMap(id -> States.dataset(known, id))
                .filter(dataset -> partition.partition() < dataset.getSpec().getPartitions());
    }

    private Optional<Long> datasetId(TopicPartition partition) {
        return layout.parse(partition.topic())
                .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                .map(Topic::datasetId);
    }
}
