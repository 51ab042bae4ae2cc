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
 * thousands of servers reads a few partitions of thousands. So of a large topic only those are kept. A small one is kept
 * whole, so that a new cursor on it need not wait for an answer. The fetcher's thread owns it.
 */
final class CursorMetadata extends Metadata {
    private final MetadataPace pace;
    private final FallenEpochs epochs = new FallenEpochs();
    private Set<TopicPartition> read = Set.of();
    private Set<String> topics = Set.of();
    private boolean connectionsBusy;

    CursorMetadata(ConsumerConfig settings, LogContext context, boolean bulk) {
        super(
                settings.getLong(ConsumerConfig.RETRY_BACKOFF_MS_CONFIG),
                settings.getLong(ConsumerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                settings.getLong(ConsumerConfig.METADATA_MAX_AGE_CONFIG),
                context,
                new ClusterResourceListeners());
        pace = new MetadataPace(bulk);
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

    /** A broker takes one request at a time, so behind a large topic's long fetch a question would time out, and end the connection. */
    void setConnectionsBusy(boolean busy) {
        connectionsBusy = busy;
    }

    boolean isLarge() {
        return gapMs() > 0;
    }

    /** How long it takes at most until it may ask again. */
    long gapMs() {
        return pace.urgentGapMs();
    }

    @Override
    protected MetadataRequest.Builder newMetadataRequestBuilder() {
        return MetadataRequest.Builder.forTopicNames(List.copyOf(topics), false);
    }

    @Override
    public synchronized MetadataRequestAndVersion newMetadataRequestAndVersion(long nowMs) {
        pace.asked(nowMs);
        return super.newMetadataRequestAndVersion(nowMs);
    }

    @Override
    public synchronized long timeToNextUpdate(long nowMs) {
        if (connectionsBusy && isLarge()) {
            return Long.MAX_VALUE;
        }
        return Math.max(super.timeToNextUpdate(nowMs), pace.untilNextMs(updateRequested(), nowMs));
    }

    @Override
    public synchronized void update(
            int requestVersion, MetadataResponse response, boolean isPartialUpdate, long nowMs) {
        pace.answered(response, nowMs);
        for (MetadataResponseTopic topic : response.data().topics()) {
            if (MetadataPace.isLarge(topic)) {
                topic.partitions()
                        .removeIf(partition ->
                                !read.contains(new TopicPartition(topic.name(), partition.partitionIndex())));
            }
        }
        super.update(
                requestVersion,
                epochs.screen(new MetadataResponse(response.data(), ApiKeys.METADATA.latestVersion()), this, nowMs),
                isPartialUpdate,
                nowMs);
    }
}
