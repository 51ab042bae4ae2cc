package dev.tarn.broker;

import com.google.common.collect.Iterables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Gives no write an offset below a cut, as it would once the log has lost its end. No version would read that write.
 * Heartbeats still fill those offsets. It also tells a writer that asks whether it has missed a loss, after which its
 * offsets may be those of lost records. Its index of the datasets serves {@link UnshownSchemas} and {@link RestoreFence} too. Any thread may call.
 */
final class LostOffsets {
    private final KafkaLayout layout;
    private final Supplier<ClusterState> state;
    private final NotedHeartbeats accepted;
    private final LongSupplier monotonicMs;
    private final Leadership leadership;
    private final Map<TopicPartition, Shortfall> shortfalls = new ConcurrentHashMap<>();

    private volatile Index index = new Index(ClusterState.getDefaultInstance(), Map.of());

    /** Every append looks its dataset up. */
    private record Index(ClusterState state, Map<Long, Known> byId) {}

    /** @param losses those that were accepted, and one that is only reported */
    private record Known(Dataset dataset, int losses, UnshownSchemas unshown) {
        static Known of(ClusterState state, Dataset dataset) {
            return new Known(
                    dataset,
                    dataset.getLossesAccepted() + (States.lossReported(state, dataset.getId()) ? 1 : 0),
                    UnshownSchemas.of(dataset));
        }
    }

    /** When, by the monotonic clock, the partition was first found to end below this cut. */
    private record Shortfall(long cut, long sinceMs) {}

    interface Leadership {
        /** Whether metadata that was current after that time has this node lead the partition. */
        boolean isProvenAfter(TopicPartition partition, long monotonicMs);
    }

    LostOffsets(
            KafkaLayout layout,
            Supplier<ClusterState> state,
            NotedHeartbeats accepted,
            LongSupplier monotonicMs,
            Leadership leadership) {
        this.layout = layout;
        this.state = state;
        this.accepted = accepted;
        this.monotonicMs = monotonicMs;
        this.leadership = leadership;
    }

    /** Why the records may not be appended at that end of the partition, if there is a reason. */
    Optional<ApiException> objection(TopicPartition partition, long end, MemoryRecords records) {
        return layout.parse(partition.topic())
                .filter(topic -> topic.kind() == Topic.Kind.STREAM)
                .flatMap(topic -> objection(topic.datasetId(), partition, end, records));
    }

    private Optional<ApiException> objection(
            long datasetId, TopicPartition partition, long end, MemoryRecords records) {
        int losses = accepted.losses(datasetId);
        Known known = datasets().get(datasetId);
        Optional<ApiException> closed = RestoreFence.objection(
                known == null ? Dataset.getDefaultInstance() : known.dataset(),
                accepted.restoreSteps(datasetId),
                records);
        if (closed.isPresent()) {
            return closed;
        }
        if (known != null && partition.partition() < known.dataset().getSpec().getPartitions()) {
            long cut = States.reached(known.dataset(), partition.partition());
            if (Generations.position(known.dataset(), partition.partition(), end) < cut
                    && !areAll(records, StreamRecord::hasHeartbeat)) {
                return Optional.of(refusal(partition, cut));
            }
            Optional<ApiException> unshown = known.unshown().objection(records);
            if (unshown.isPresent()) {
                return unshown;
            }
            losses = Math.max(losses, known.losses());
        }
        return losses > 0 && missesALoss(records, losses)
                ? Optional.of(new PolicyViolationException(
                        "The log has lost records of " + partition + ", and this writer hasn't heard of an acceptance"))
                : Optional.empty();
    }

    private static boolean missesALoss(MemoryRecords records, int losses) {
        return any(records, record -> missesALoss(record, losses));
    }

    /** Tarn's clients compress no batch. */
    static boolean any(MemoryRecords records, Predicate<Record> kind) {
        try {
            for (RecordBatch batch : records.batches()) {
                if (!batch.isCompressed() && Iterables.any(batch, kind::test)) {
                    return true;
                }
            }
            return false;
        } catch (KafkaException malformed) {
            return false;
        }
    }

    private static boolean missesALoss(Record record, int losses) {
        return NotedHeartbeats.heartbeat(record)
                .filter(mark -> mark.hasLossesAccepted() && mark.getLossesAccepted() < losses && !mark.getAcceptsLoss())
                .isPresent();
    }

    /** A leader that was deposed without knowing it ends below later cuts too, and its writers should try the new one. */
    private ApiException refusal(TopicPartition partition, long cut) {
        Shortfall found = shortfalls.merge(
                partition,
                new Shortfall(cut, monotonicMs.getAsLong()),
                (earlier, now) -> earlier.cut() == now.cut() ? earlier : now);
        return leadership.isProvenAfter(partition, found.sinceMs())
                ? new PolicyViolationException("The log has lost records of " + partition
                        + ", and takes no writes in their place. See `tarn status`")
                : new NotLeaderOrFollowerException("This copy of " + partition + " ends below a cut");
    }

    @SuppressWarnings("ReferenceEquality") // Comparing two states would take longer than the lookup.
    private Map<Long, Known> datasets() {
        ClusterState now = state.get();
        Index known = index;
        if (known.state() != now) {
            known = new Index(
                    now,
                    now.getDatasetsMap().values().stream()
                            .collect(Collectors.toMap(
                                    Dataset::getId, dataset -> Known.of(now, dataset), (one, _) -> one)));
            index = known;
        }
        return known.byId();
    }

    static boolean areAll(MemoryRecords records, Predicate<StreamRecord> kind) {
        try {
            for (Record record : records.records()) {
                if (!record.hasValue() || !kind.test(StreamRecord.parseFrom(record.value()))) {
                    return false;
                }
            }
            return true;
        } catch (InvalidProtocolBufferException | KafkaException malformed) {
            return false;
        }
    }
}
