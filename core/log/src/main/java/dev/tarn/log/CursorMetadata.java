package dev.tarn.log;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Kafka's metadata for the partitions that one {@link Fetcher} reads. A broker describes only whole topics, and each of
 * thousands of servers reads a few partitions of thousands. So of a large topic only those are kept, and the larger the
 * answers are, the less often they are asked for. The fetcher's thread owns it.
 */
final class CursorMetadata extends Metadata {
    /** A smaller topic is kept whole, so that a new cursor on it need not wait for an answer. */
    private static final int LARGE_TOPIC_PARTITIONS = 512;

    private static final int ROUTINE_MS_PER_PARTITION = 10;
    private static final int URGENT_PARTITIONS_PER_MS = 10;
    private static final int LONGEST_URGENT_GAP_MS = 1_000;

    private final long routineMs;
    private Set<TopicPartition> read = Set.of();
    private Set<String> topics = Set.of();
    private long describedPartitions;

    CursorMetadata(ConsumerConfig settings, LogContext context) {
        super(
                settings.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
                settings.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                settings.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
                context,
                new ClusterResourceListeners());
        routineMs = settings.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG);
    }

    /** Returns whether one of them is new and unknown, so that it needs an answer at once. */
    boolean follow(Set<TopicPartition> partitions) {
        if (partitions.equals(read)) {
            return false;
        }
        boolean lacking = Sets.difference(partitions, read).stream()
                .anyMatch(added -> !topics.contains(added.topic()) || fetch().partition(added) == null);
        read = partitions;
        topics = partitions.stream().map(TopicPartition::topic).collect(Collectors.toSet());
        if (lacking) {
            requestUpdate(true);
        }
        return lacking;
    }

    @Override
    protected MetadataRequest.Builder newMetadataRequestBuilder() {
        return MetadataRequest.Builder.forTopicNames(List.copyOf(topics), false);
    }

    @Override
    public synchronized long timeToNextUpdate(long nowMs) {
        long gapMs = updateRequested()
                ? Math.min(describedPartitions / URGENT_PARTITIONS_PER_MS, LONGEST_URGENT_GAP_MS)
                : Math.max(routineMs, describedPartitions * ROUTINE_MS_PER_PARTITION);
        return Math.max(super.timeToNextUpdate(nowMs), lastSuccessfulUpdate() + gapMs - nowMs);
    }

    @Override
    public synchronized void update(
            int requestVersion, MetadataResponse response, boolean isPartialUpdate, long nowMs) {
        describedPartitions = 0;
        for (MetadataResponseTopic topic : response.data().topics()) {
            if (topic.partitions().size() > LARGE_TOPIC_PARTITIONS) {
                describedPartitions += topic.partitions().size();
                topic.partitions()
                        .removeIf(partition ->
                                !read.contains(new TopicPartition(topic.name(), partition.partitionIndex())));
            }
        }
        super.update(
                requestVersion,
                new MetadataResponse(response.data(), ApiKeys.METADATA.latestVersion()),
                isPartialUpdate,
                nowMs);
    }
}
