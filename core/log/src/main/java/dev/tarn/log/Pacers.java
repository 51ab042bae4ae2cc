package dev.tarn.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Pacer} for each log node that leads a push. One for all would follow their mean delay, and so bury the slowest until
 * its followers drop out of sync. See journal/bugs/H1681-push-buries-the-slowest-leader.md.
 */
final class Pacers {
    private static final int NO_LEADER = Node.noNode().id();

    private record Leaders(List<PartitionInfo> source, Map<Integer, Integer> byPartition, int count) {
        static Leaders of(List<PartitionInfo> partitions) {
            Map<Integer, Integer> leaders = new HashMap<>();
            for (PartitionInfo partition : partitions) {
                if (partition.leader() != null) {
                    leaders.put(partition.partition(), partition.leader().id());
                }
            }
            return new Leaders(partitions, leaders, (int)
                    leaders.values().stream().distinct().count());
        }
    }

    private final Map<Integer, Pacer> byLeader = new ConcurrentHashMap<>();
    private volatile Leaders last = Leaders.of(List.of());

    /** By what the producer knows now. An outdated leader only costs some accuracy. */
    @SuppressWarnings("ReferenceEquality") // The producer replaces the list with its metadata.
    Pacer of(@Nullable Producer<?, ?> producer, String topic, int partition) {
        List<PartitionInfo> partitions = partitionsOf(producer, topic);
        Leaders leaders = last;
        if (leaders.source() != partitions) {
            leaders = Leaders.of(partitions);
            last = leaders;
        }
        int count = Math.max(1, leaders.count());
        return byLeader.computeIfAbsent(
                leaders.byPartition().getOrDefault(partition, NO_LEADER), unused -> new Pacer(Pacer.BACKLOG, count));
    }

    long nanosSinceSave() {
        return byLeader.values().stream().mapToLong(Pacer::nanosSinceSave).min().orElse(0);
    }

    private static List<PartitionInfo> partitionsOf(@Nullable Producer<?, ?> producer, String topic) {
        try {
            return producer == null ? List.of() : producer.partitionsFor(topic);
        } catch (KafkaException | IllegalStateException reportedByTheSend) {
            return List.of();
        }
    }
}
