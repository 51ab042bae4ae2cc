package dev.tarn.broker;

import com.google.common.collect.Maps;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.log.KafkaLayout;
import dev.tarn.log.Topic;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.control.States;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;

/**
 * Gives no write an offset that the stream has had before, as it would once the log has lost its end. Below a cut no version
 * reads the write, and a replica that is past it takes it for applied. Heartbeats still fill those offsets. Any thread may call.
 */
final class LostOffsets {
    private static final Duration POLL = Duration.ofSeconds(2);

    private final KafkaLayout layout;
    private final Supplier<ClusterState> state;
    private final Supplier<Testimony> servers;
    /** By folder, how far a server has read beyond this node's copy. */
    private volatile Map<String, Long> read = Map.of();

    private volatile Index index = new Index(ClusterState.getDefaultInstance(), Map.of());

    /** Every append looks its dataset up. */
    private record Index(ClusterState state, Map<Long, Dataset> byId) {}

    LostOffsets(KafkaLayout layout, Supplier<ClusterState> state, Supplier<Testimony> servers) {
        this.layout = layout;
        this.state = state;
        this.servers = servers;
    }

    /**
     * At each start, since disks that were all rolled back together agree with each other, and at an override. It then asks again for as long as a server is ahead.
     *
     * @param ends of the copies that should have every saved record, by folder
     */
    void askServers(Supplier<Map<String, Long>> ends) {
        if (!ends.get().isEmpty() && findServersAhead(ends)) {
            Thread.ofVirtual().name("tarn-log-lost").start(() -> {
                do {
                    LockSupport.parkNanos(POLL.toNanos());
                } while (findServersAhead(ends));
            });
        }
    }

    private boolean findServersAhead(Supplier<Map<String, Long>> ends) {
        Map<String, Long> furthest = servers.get().furthest();
        if (furthest.isEmpty()) {
            // Silence changes nothing.
            return !read.isEmpty();
        }
        Map<String, Long> own = ends.get();
        Map<String, Long> ahead = Map.copyOf(
                Maps.filterEntries(furthest, at -> at.getValue() > own.getOrDefault(at.getKey(), Long.MAX_VALUE)));
        read = ahead;
        return !ahead.isEmpty();
    }

    /** Why the records may not be appended at that end of the partition, if there is a reason. */
    Optional<String> objection(TopicPartition partition, long end, MemoryRecords records) {
        return layout.parse(partition.topic())
                .filter(topic ->
                        topic.kind() == Topic.Kind.STREAM && end < reached(topic, partition) && !areHeartbeats(records))
                .map(_ -> "The log has lost records of " + partition
                        + ", and takes no writes in their place. See `tarn status`");
    }

    private long reached(Topic topic, TopicPartition partition) {
        long cut = Optional.ofNullable(datasets().get(topic.datasetId()))
                .filter(dataset -> partition.partition() < dataset.getSpec().getPartitions())
                .map(dataset -> States.reached(dataset, partition.partition()))
                .orElse(0L);
        return Math.max(cut, read.getOrDefault(partition.toString(), 0L));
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

    private static boolean areHeartbeats(MemoryRecords records) {
        try {
            for (Record record : records.records()) {
                if (!record.hasValue()
                        || !StreamRecord.parseFrom(record.value()).hasHeartbeat()) {
                    return false;
                }
            }
            return true;
        } catch (InvalidProtocolBufferException | KafkaException malformed) {
            return false;
        }
    }
}
