package dev.tarn.broker.kafka;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * A follower's end of a fetch session, which is told only of the partitions that may have changed. Kafka's own must be given them
 * all for each fetch. For one thread.
 */
final class FollowerSession {
    /** What a request must say. */
    record Changes(
            FetchMetadata metadata, Map<TopicPartition, PartitionData> named, List<TopicIdPartition> forgotten) {}

    private final Map<TopicPartition, PartitionData> positions = new HashMap<>();
    private final Map<Uuid, String> topicNames = new HashMap<>();
    private FetchMetadata next = FetchMetadata.INITIAL;

    /** If so, the next {@link #update} must consider every partition. */
    boolean startsAnew() {
        return next.isFull();
    }

    /** All that the leader takes this follower to ask for. It changes with each {@link #update}. */
    Map<TopicPartition, PartitionData> positions() {
        return positions;
    }

    Map<Uuid, String> topicNames() {
        return topicNames;
    }

    /**
     * Counts on the changes being sent, or else on {@link #end}.
     *
     * @param wanted those of the considered partitions that are to be fetched
     */
    Changes update(Collection<TopicPartition> considered, Map<TopicPartition, PartitionData> wanted) {
        if (next.isFull()) {
            positions.clear();
            topicNames.clear();
        }
        List<TopicIdPartition> forgotten = new ArrayList<>();
        for (TopicPartition partition : considered) {
            PartitionData before = positions.get(partition);
            PartitionData now = wanted.get(partition);
            if (before != null && (now == null || !now.topicId.equals(before.topicId))) {
                positions.remove(partition);
                forgotten.add(new TopicIdPartition(before.topicId, partition));
            }
        }
        Map<TopicPartition, PartitionData> named = new LinkedHashMap<>();
        wanted.forEach((partition, from) -> {
            if (!from.equals(positions.put(partition, from))) {
                named.put(partition, from);
                topicNames.put(from.topicId, partition.topic());
            }
        });
        if (!forgotten.isEmpty()) {
            topicNames.clear();
            positions.forEach((partition, from) -> topicNames.put(from.topicId, partition.topic()));
        }
        return new Changes(next, named, forgotten);
    }

    /** Returns whether the response answers for its partitions. */
    boolean answered(FetchResponse response) {
        if (response.error() != Errors.NONE) {
            next = response.error() == Errors.FETCH_SESSION_ID_NOT_FOUND
                    ? FetchMetadata.INITIAL
                    : next.nextCloseExistingAttemptNew();
            return false;
        }
        if (response.sessionId() == FetchMetadata.INVALID_SESSION_ID) {
            next = FetchMetadata.INITIAL;
        } else {
            next = next.isFull() ? FetchMetadata.newIncremental(response.sessionId()) : next.nextIncremental();
        }
        return true;
    }

    /** Has the next request begin another session. */
    void end() {
        next = next.nextCloseExistingAttemptNew();
    }
}
