package dev.tarn.push.feed;

import static dev.tarn.client.TarnClient.await;

import com.google.common.collect.Maps;
import dev.tarn.client.TarnClient;
import dev.tarn.log.MarkRecords;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Takes a dataset's feeds back to where a backup has them. Each gets a new epoch, which silences its running senders and starts with the
 * backup's marks. It stays paused until the backup is served, since what it sends again would count twice in any earlier version. Blocks.
 */
public final class FeedRewind {
    /** Of a mark that only begins its epoch in a partition. */
    private static final int NO_SOURCE = -1;

    private final List<Feed> feeds;
    private final Map<Integer, List<Mark>> marksByPartition;

    private FeedRewind(List<Feed> feeds, Map<Integer, List<Mark>> marksByPartition) {
        this.feeds = feeds;
        this.marksByPartition = marksByPartition;
    }

    /** Empty unless the backup says for each partition of the stream exactly which messages its rows have. */
    public static Optional<FeedRewind> of(DatasetSpec saved, List<KeptMarks> partitions) {
        if (partitions.size() != saved.getPartitions() << saved.getDoublings()) {
            return Optional.empty();
        }
        List<Feed> feeds = partitions.get(0).getFeedsList();
        Map<Integer, List<Mark>> marks = new HashMap<>();
        for (KeptMarks kept : partitions) {
            List<Mark> own = kept.getMarks().getMarksList();
            if (!kept.hasMarks()
                    || kept.getMarks().getPartial()
                    || !epochs(kept.getFeedsList()).equals(epochs(feeds))
                    || own.stream()
                            .anyMatch(mark -> mark.getFeed() >= feeds.size()
                                    || mark.getEpoch()
                                            > feeds.get(mark.getFeed()).getEpoch())
                    || !marks.computeIfAbsent(kept.getPartition() % saved.getPartitions(), unused -> own)
                            .equals(own)) {
                return Optional.empty();
            }
        }
        return Optional.of(new FeedRewind(feeds, marks));
    }

    private static List<Long> epochs(List<Feed> feeds) {
        return feeds.stream().map(Feed::getEpoch).toList();
    }

    /** Call it before the restore takes its cut. */
    public PausedFeeds pause(TarnClient client, Dataset known) {
        Dataset dataset = FeedEpoch.current(client.admin(), known);
        Map<String, Feed> saved = new LinkedHashMap<>();
        dataset.getFeedsList().forEach(feed -> saved.put(feed.getName(), Feed.getDefaultInstance()));
        feeds.forEach(feed -> saved.put(feed.getName(), feed));
        saved.remove("");

        Map<String, FeedEpoch> begun = new LinkedHashMap<>();
        saved.forEach((name, then) -> begun.put(name, FeedEpoch.open(client.admin(), dataset, name, feed -> {
            long epoch = Math.max(feed.getEpoch(), then.getEpoch()) + 1;
            long rounds = Math.max(feed.getRounds(), then.getRounds());
            // A replay that stays in a command line must not begin anew.
            List<Long> replay = List.copyOf((feed.getReplayFromCount() > 0 ? feed : then).getReplayFromList());
            feed.clear()
                    .mergeFrom(then)
                    .setName(name)
                    .setEpoch(epoch)
                    .setRounds(rounds)
                    .clearReplayFrom()
                    .addAllReplayFrom(replay)
                    .setBackupEpoch(then.getEpoch())
                    .setBackupRounds(then.getRounds())
                    .setRestored(true)
                    .setPaused(true);
        })));
        await(StreamMarks.all(IntStream.range(0, begun.isEmpty() ? 0 : marksByPartition.size())
                .mapToObj(partition -> client.log()
                        .append(
                                Topic.stream(dataset),
                                partition,
                                MarkRecords.passing(dataset, marks(partition, begun))))
                .toList()));
        return new PausedFeeds(Map.copyOf(Maps.transformValues(begun, FeedEpoch::epoch)));
    }

    private List<Mark> marks(int partition, Map<String, FeedEpoch> begun) {
        List<Mark> marks = new ArrayList<>();
        begun.values()
                .forEach(epoch -> marks.add(
                        in(epoch, Mark.newBuilder().setSource(NO_SOURCE).addPosition(0))));
        for (Mark mark : marksByPartition.getOrDefault(partition, List.of())) {
            Feed feed = feeds.get(mark.getFeed());
            FeedEpoch epoch = begun.get(feed.getName());
            if (epoch != null && mark.getEpoch() == feed.getEpoch()) {
                marks.add(in(epoch, mark.toBuilder()));
            }
        }
        return marks;
    }

    private static Mark in(FeedEpoch epoch, Mark.Builder mark) {
        return mark.setFeed(epoch.index()).setEpoch(epoch.epoch()).build();
    }
}
