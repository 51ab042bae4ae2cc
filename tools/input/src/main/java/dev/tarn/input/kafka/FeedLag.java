package dev.tarn.input.kafka;

import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/**
 * How far a feed's consumer group is behind its topic. It comes from Kafka alone, so it is right while the feed is stuck or down.
 *
 * @param messages the offsets between the group's and the topic's ends
 * @param caughtUpMs the dataset has every message that the topic had at this time. Empty if the group has never been caught up
 */
public record FeedLag(long messages, OptionalLong caughtUpMs) {
    /** Empty unless the feed with this name reads a topic of that Kafka cluster, through the group that the settings give. Blocks. */
    public static Optional<FeedLag> of(Dataset dataset, String feed, Map<String, String> consumer) {
        int at = feed.lastIndexOf('@');
        if (at <= 0) {
            return Optional.empty();
        }
        String name = feed.substring(0, at);
        try (SourceTopic topic = new SourceTopic(name, Ingest.defaultGroup(dataset), consumer)) {
            return topic.exists() && feed.equals(name + "@" + topic.feedName())
                    ? Optional.of(topic.lag())
                    : Optional.empty();
        } catch (KafkaException e) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Can't ask for topic " + name + ": " + e.getMessage(), e);
        }
    }

    /** The lists are by partition, and the ends were asked for after {@code askedMs}. */
    static FeedLag of(
            String topic,
            List<Long> beginnings,
            List<Long> ends,
            Map<TopicPartition, OffsetAndMetadata> group,
            long askedMs) {
        long messages = 0;
        long caughtUpMs = askedMs;
        for (int partition = 0; partition < ends.size(); partition++) {
            TopicPartition source = new TopicPartition(topic, partition);
            OffsetAndMetadata saved = group.getOrDefault(source, new OffsetAndMetadata(beginnings.get(partition)));
            if (saved.offset() < ends.get(partition)) {
                messages += ends.get(partition) - saved.offset();
                caughtUpMs = Math.min(
                        caughtUpMs, Note.parse(source, saved.metadata()).caughtUpMs());
            }
        }
        return new FeedLag(messages, caughtUpMs > 0 ? OptionalLong.of(caughtUpMs) : OptionalLong.empty());
    }
}
