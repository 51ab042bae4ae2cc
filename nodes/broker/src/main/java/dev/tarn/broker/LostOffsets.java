package dev.tarn.broker;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.States;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/**
 * Gives no write an offset below a cut, as it would once the log has lost its end. No version would read that write.
 * Heartbeats still fill those offsets. Any thread may call.
 */
final class LostOffsets {
    private final KafkaLayout layout;
    private final Supplier<ClusterState> state;

    private volatile Index index = new Index(ClusterState.getDefaultInstance(), Map.of());

    /** Every append looks its dataset up. */
    private record Index(ClusterState state, Map<Long, Dataset> byId) {}

    LostOffsets(KafkaLayout layout, Supplier<ClusterState> state) {
        this.layout = layout;
        this.state = state;
    }

    /** Why the records may not be appended at that end of the partition, if there is a reason. */
    Optional<String> objection(TopicPartition partition, long end, MemoryRecords records) {
        return layout.parse(partition.topic())
                .filter(topic -> topic.kind() == Topic.Kind.STREAM
                        && end < reached(topic, partition)
                        && !areAll(records, StreamRecord::hasHeartbeat))
                .map(_ -> "The log has lost records of " + partition
                        + ", and takes no writes in their place. See `tarn status`");
    }

    private long reached(Topic topic, TopicPartition partition) {
        return Optional.ofNullable(datasets().get(topic.datasetId()))
                .filter(dataset -> partition.partition() < dataset.getSpec().getPartitions())
                .map(dataset -> States.reached(dataset, partition.partition()))
                .orElse(0L);
    }

    @SuppressWarnings("ReferenceEquality") // Comparing two states would take longer than the lookup.
    private Map<Long, Dataset> datasets() {
        ClusterState now = state.get();
        Index known = index;
        if (known.state() != now) {
            known = new Index(
                    now,
                    now.getDatasetsMap().values().stream()
                            .collect(Collectors.toMap(Dataset::getId, dataset -> dataset, (one, _) -> one)));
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
