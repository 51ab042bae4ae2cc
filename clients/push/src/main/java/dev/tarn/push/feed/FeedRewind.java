package dev.tarn.push.feed;

import static dev.tarn.client.TarnClient.await;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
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
import dev.tarn.proto.Marks;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.BackupRuns;
import dev.tarn.protocol.MarkTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Takes a dataset's feeds back to where a backup has them. Each gets a new epoch, which silences its running senders and starts with the
 * backup's marks. It stays paused until the backup is served, since what it sends again would count twice in any earlier version. Blocks.
 */
public final class FeedRewind {

    private static final int BACKUPS_KEPT = 32;

    private final List<Feed> feeds;
    private final Map<Integer, List<Mark>> marksByPartition;
    private final SavedWrites writes;
    private final boolean partial;

    private FeedRewind(
            List<Feed> feeds, Map<Integer, List<Mark>> marksByPartition, SavedWrites writes, boolean partial) {
        this.feeds = feeds;
        this.marksByPartition = marksByPartition;
        this.writes = writes;
        this.partial = partial;
    }

    /** Empty unless the backup has one set of marks for each partition of the stream. */
    public static Optional<FeedRewind> of(DatasetSpec saved, SavedWrites writes, List<KeptMarks> asSaved) {
        List<KeptMarks> partitions = BackupRuns.align(asSaved);
        if (partitions.stream()
                        .map(kept -> kept.getPartition() % saved.getPartitions())
                        .distinct()
                        .count()
                != saved.getPartitions()) {
            return Optional.empty();
        }
        List<Feed> feeds = new ArrayList<>(partitions.get(0).getFeedsList());
        Map<Integer, List<Mark>> marks = new HashMap<>();
        for (KeptMarks kept : partitions) {
            List<Mark> own = kept.getMarks().getMarksList();
            if (!kept.hasMarks()
                    || !epochs(kept.getFeedsList()).equals(epochs(feeds))
                    || own.stream()
                            .anyMatch(mark -> mark.getFeed() >= feeds.size()
                                    || mark.getEpoch()
                                            > feeds.get(mark.getFeed()).getEpoch())
                    || !marks.computeIfAbsent(kept.getPartition() % saved.getPartitions(), unused -> own)
                            .equals(own)) {
                return Optional.empty();
            }
            for (int index = 0; index < feeds.size(); index++) {
                feeds.set(index, join(feeds.get(index), kept.getFeeds(index)));
            }
        }
        return Optional.of(new FeedRewind(
                feeds,
                marks,
                writes,
                partitions.stream().anyMatch(kept -> kept.getMarks().getPartial())));
    }

    private static List<Long> epochs(List<Feed> feeds) {
        return feeds.stream().map(Feed::getEpoch).toList();
    }

    /** Partitions are saved at different times, and these two only rise within an epoch. */
    private static Feed join(Feed one, Feed other) {
        return one.toBuilder()
                .setRounds(Math.max(one.getRounds(), other.getRounds()))
                .setTrustValue(Math.max(one.getTrustValue(), other.getTrustValue()))
                .build();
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
            boolean keepsIds = then.getRestored() && then.getIdsEpoch() != 0;
            // A replay that stays in a command line must not begin anew.
            List<Long> replay = List.copyOf((feed.getReplayFromCount() > 0 ? feed : then).getReplayFromList());
            List<Long> replays = Replays.of(then, feed);
            feed.clear()
                    .mergeFrom(then)
                    .setName(name)
                    .setEpoch(epoch)
                    .setRounds(rounds)
                    .clearReplayFrom()
                    .addAllReplayFrom(replay)
                    .setBackupEpoch(hadBegun(then) ? then.getEpoch() : 0)
                    .setBackupRounds(then.getRounds())
                    .setBackupIndex(feeds.indexOf(then))
                    .clearEarlierReplays()
                    .addAllEarlierReplays(replays)
                    .setBackupDataset(writes.getDatasetId())
                    .setBackupBeforeMs(writes.getBeforeMs())
                    .setBackupMarksStarts(marksStarts(then))
                    .clearEarlierBackups()
                    .addAllEarlierBackups(backupsOf(then))
                    .setIdsIndex(keepsIds ? then.getIdsIndex() : feeds.indexOf(then))
                    .setIdsEpoch(keepsIds ? then.getIdsEpoch() : then.getEpoch())
                    .setTrust(lacksMarks(then) ? Feed.Trust.LOST : Feed.Trust.UNRECORDED)
                    .setUnclaimed(true)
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

    /** The latest backups whose rows the feed's epoch began with, oldest first. */
    public static List<Feed.Backup> backupsOf(Feed feed) {
        if (!feed.getRestored()) {
            return List.of();
        }
        List<Feed.Backup> all = new ArrayList<>(feed.getEarlierBackupsList());
        all.add(Feed.Backup.newBuilder()
                .setEpoch(feed.getBackupEpoch())
                .setDataset(feed.getBackupDataset())
                .setBeforeMs(feed.getBackupBeforeMs())
                .build());
        return all.subList(Math.max(0, all.size() - BACKUPS_KEPT), all.size());
    }

    /** A sender that names its source also marks where each partition begins, once it has run in the epoch. */
    boolean marksStarts(Feed feed) {
        return feed.getUnclaimed()
                ? feed.getBackupMarksStarts()
                : !feed.getSource().isEmpty()
                        && hasMarks(feed)
                        && feed.getReplayFromCount() == 0
                        && !mayBePartial(feed);
    }

    /** A command registers its feed before it may be refused, and a restore keeps the feeds that its backup lacks. */
    boolean hadBegun(Feed feed) {
        return hasMarks(feed)
                || (feed.getUnclaimed()
                        ? feed.getBackupEpoch() != 0
                        : feed.getRounds() > 0 || feed.getReplayFromCount() > 0);
    }

    private boolean hasMarks(Feed feed) {
        int index = feeds.indexOf(feed);
        return marksByPartition.values().stream()
                .flatMap(List::stream)
                .anyMatch(mark -> mark.getFeed() == index
                        && mark.getEpoch() == feed.getEpoch()
                        && mark.getSource() != MarkTable.NO_SOURCE);
    }

    private boolean mayBePartial(Feed feed) {
        return partial && feed.getEpoch() != 0 && feed.getTrust() != Feed.Trust.WHOLE;
    }

    /** Whether the backup's rows may have messages of the feed that its marks don't show. */
    boolean lacksMarks(Feed feed) {
        int index = feeds.indexOf(feed);
        List<MarkTable> tables = marksByPartition.values().stream()
                .map(marks -> new MarkTable()
                        .add(Marks.newBuilder()
                                .addAllMarks(Iterables.filter(marks, mark -> mark.getFeed() == index))
                                .setPartial(mayBePartial(feed))
                                .build()))
                .toList();
        Set<Integer> sources = tables.stream()
                .flatMap(table -> table.sources(index, feed.getEpoch()).stream())
                .collect(toSet());
        return (sources.isEmpty() ? Set.of(0) : sources)
                .stream()
                        .anyMatch(source -> tables.stream()
                                .anyMatch(table ->
                                        table.lookUp(index, feed, source).isEmpty()));
    }

    private List<Mark> marks(int partition, Map<String, FeedEpoch> begun) {
        List<Mark> marks = new ArrayList<>();
        begun.values()
                .forEach(epoch -> marks.add(in(
                        epoch, Mark.newBuilder().setSource(MarkTable.NO_SOURCE).addPosition(0))));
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
