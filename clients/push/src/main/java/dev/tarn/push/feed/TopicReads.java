package dev.tarn.push.feed;

import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.TopicsRead;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** How far an export's rows have come in the topics that fed them. Producers' timestamps can't show that. */
public final class TopicReads {
    /** In a topic's marks, after the round and the leader's epoch. That of a write has one more number, and the others are of the next message. */
    private static final int OFFSET_AT = 2;

    private TopicReads() {}

    /** Empty if that is unknown, as when replicas have halted, or the user lacks the right to write. Blocks. */
    public static Optional<TopicsRead> ask(Admin admin, Dataset dataset) {
        SavedWrites restored = States.restoredWrites(dataset);
        if (restored.getDatasetId() != 0 && !restored.hasTopics()) {
            return Optional.empty();
        }
        try {
            TopicsRead.Builder own = TopicsRead.newBuilder();
            List<MarkTable> marks = List.of();
            for (int index = 0; index < dataset.getFeedsCount(); index++) {
                Feed feed = dataset.getFeeds(index);
                if (feed.getName().contains("@") && !FileRuns.isOfFiles(feed)) {
                    if (feed.getSource().isEmpty() || feed.getTrust() == Feed.Trust.LOST) {
                        return Optional.empty();
                    }
                    marks = marks.isEmpty() ? FeedMarks.ofAllFeeds(admin, dataset) : marks;
                    own.addTopicsBuilder()
                            .setSource(feed.getSource()
                                    .substring(0, feed.getSource().indexOf('/')))
                            .addAllOffsets(offsets(marks, index, feed));
                }
            }
            return Optional.of(furthest(own.build(), restored.getTopics()));
        } catch (TarnException unanswered) {
            return Optional.empty();
        }
    }

    /** By partition of the topic, the first message that the rows surely lack. A partition past the list's end has given none. */
    public static List<Long> offsets(TopicsRead read, String source) {
        List<Long> offsets = new ArrayList<>();
        read.getTopicsList().stream()
                .filter(topic -> topic.getSource().equals(source))
                .forEach(topic -> IntStream.range(0, topic.getOffsetsCount())
                        .forEach(partition -> raise(offsets, partition, topic.getOffsets(partition))));
        return offsets;
    }

    /** With one entry for each topic. */
    public static TopicsRead furthest(TopicsRead one, TopicsRead other) {
        TopicsRead both = one.toBuilder().mergeFrom(other).build();
        TopicsRead.Builder furthest = TopicsRead.newBuilder();
        both.getTopicsList().stream()
                .map(TopicsRead.Topic::getSource)
                .distinct()
                .forEach(source -> furthest.addTopicsBuilder().setSource(source).addAllOffsets(offsets(both, source)));
        return furthest.build();
    }

    private static List<Long> offsets(List<MarkTable> marks, int index, Feed feed) {
        List<Long> offsets = new ArrayList<>(feed.getRestored() ? List.of() : feed.getReplayFromList());
        for (MarkTable table : marks) {
            for (int source : table.sources(index, feed.getEpoch())) {
                table.lookUp(index, feed, source)
                        .filter(mark -> mark.size() > OFFSET_AT)
                        .ifPresent(mark ->
                                raise(offsets, source, mark.get(OFFSET_AT) + (mark.size() > OFFSET_AT + 1 ? 1 : 0)));
            }
        }
        return offsets;
    }

    private static void raise(List<Long> offsets, int partition, long offset) {
        while (offsets.size() <= partition) {
            offsets.add(0L);
        }
        offsets.set(partition, Math.max(offsets.get(partition), offset));
    }
}
