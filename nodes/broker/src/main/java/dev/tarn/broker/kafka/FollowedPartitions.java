package dev.tarn.broker.kafka;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.PartitionStates;
import org.apache.kafka.server.PartitionFetchState;

/** A fetcher's partitions, with a note of each that Kafka adds, changes or removes. The fetcher's lock guards it. */
final class FollowedPartitions extends PartitionStates<PartitionFetchState> {
    private Set<TopicPartition> changed = new LinkedHashSet<>();

    Set<TopicPartition> takeChanged() {
        Set<TopicPartition> taken = changed;
        changed = new LinkedHashSet<>();
        return taken;
    }

    @Override
    public void updateAndMoveToEnd(TopicPartition partition, PartitionFetchState state) {
        changed.add(partition);
        super.updateAndMoveToEnd(partition, state);
    }

    @Override
    public void update(TopicPartition partition, PartitionFetchState state) {
        changed.add(partition);
        super.update(partition, state);
    }

    @Override
    public void remove(TopicPartition partition) {
        changed.add(partition);
        super.remove(partition);
    }

    @Override
    public void clear() {
        changed.addAll(partitionSet());
        super.clear();
    }

    @Override
    public void set(Map<TopicPartition, PartitionFetchState> states) {
        changed.addAll(partitionSet());
        changed.addAll(states.keySet());
        super.set(states);
    }
}
