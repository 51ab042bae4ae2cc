package dev.tarn.input.kafka;

import com.google.common.base.Suppliers;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * How far a feed is behind its topic. It needs no running feed. The group's offsets say it, but after a restore or a loss only the marks do.
 *
 * @param messages the offsets between the feed's and the topic's ends
 * @param caughtUpMs the dataset has every message that the topic had at this time. Empty if that is unknown
 */
public record FeedLag(long messages, OptionalLong caughtUpMs) {
    /**
     * Empty unless the feed with this name reads a topic of that Kafka cluster, through the group that the settings give. Also empty if nothing
     * says where it will go on. Blocks.
     */
    public static Optional<FeedLag> of(Admin admin, Dataset dataset, String feed, Map<String, String> consumer) {
        int at = feed.lastIndexOf('@');
        if (at <= 0) {
            return Optional.empty();
        }
        String name = feed.substring(0, at);
        try (SourceTopic topic = new SourceTopic(name, Ingest.defaultGroup(dataset), consumer)) {
            return topic.exists() && feed.equals(name + "@" + topic.feedName())
                    ? of(admin, dataset, feed, topic)
                    : Optional.empty();
        } catch (KafkaException e) {
            throw new TarnException(ErrorCode.UNAVAILABLE, "Can't ask for topic " + name + ": " + e.getMessage(), e);
        }
    }

    /** Any thread may ask. */
    static Optional<FeedLag> of(Admin admin, Dataset dataset, String feed, SourceTopic topic) {
        int index = FeedRules.indexOf(dataset, feed);
        if (index < 0) {
            return Optional.empty();
        }
        FeedEpoch epoch = new FeedEpoch(index, dataset.getFeeds(index), FeedRules.generation(dataset));
        try {
            return of(
                    topic.standing(),
                    dataset.getId(),
                    epoch,
                    Suppliers.memoize(() -> FeedMarks.ask(admin, dataset, epoch)));
        } catch (TarnException e) {
            if (e.code() != ErrorCode.CONFLICT) {
                throw e;
            }
            return Optional.empty();
        }
    }

    /** A topic and its consumer group, by partition. The ends were asked for after {@code askedMs}. */
    record Standing(
            String topic,
            List<Long> beginnings,
            List<Long> ends,
            Map<TopicPartition, OffsetAndMetadata> group,
            long askedMs) {}

    private static Optional<FeedLag> of(Standing now, long datasetId, FeedEpoch epoch, Supplier<FeedMarks> marks) {
        long messages = 0;
        long caughtUpMs = now.askedMs;
        for (int partition = 0; partition < now.ends.size(); partition++) {
            TopicPartition source = new TopicPartition(now.topic, partition);
            long beginning = now.beginnings.get(partition);
            OffsetAndMetadata saved = now.group.getOrDefault(source, new OffsetAndMetadata(beginning));
            Note note = Note.parse(source, saved.metadata());
            long offset = saved.offset();
            // Another dataset's epochs may have the same numbers.
            boolean isForeign = note.origin() != null && note.origin().ends().datasetId() != datasetId;
            Note.Round round = isForeign ? null : note.round();
            if ((isForeign && epoch.feed().getRestored()) || isOutdated(round, epoch)) {
                if (epoch.feed().getPaused()) {
                    return Optional.empty();
                }
                offset = Rounds.reached(marks.get().require(partition, ""), start(round, epoch, partition, beginning));
                note = Note.NONE;
            }
            if (offset < now.ends.get(partition)) {
                messages += now.ends.get(partition) - offset;
                caughtUpMs = Math.min(caughtUpMs, note.caughtUpMs());
            }
        }
        return Optional.of(new FeedLag(messages, caughtUpMs > 0 ? OptionalLong.of(caughtUpMs) : OptionalLong.empty()));
    }

    /** Whether a restore, a loss or a replay has come since the group saved its offset. */
    private static boolean isOutdated(Note.@Nullable Round round, FeedEpoch epoch) {
        return round == null
                ? epoch.feed().getRestored() && epoch.feed().getUnclaimed()
                : round.feed() != epoch.index()
                        || round.epoch() != epoch.epoch()
                        || round.generation() != epoch.generation();
    }

    /** Where the feed goes on if the rows have nothing of the partition. */
    private static long start(Note.@Nullable Round round, FeedEpoch epoch, int partition, long beginning) {
        if (round != null && round.isOf(epoch)) {
            return round.start();
        }
        return partition < epoch.feed().getReplayFromCount() && !epoch.feed().getRestored()
                ? epoch.feed().getReplayFrom(partition)
                : beginning;
    }
}
