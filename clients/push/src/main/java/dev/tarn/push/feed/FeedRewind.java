package dev.tarn.push.feed;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.proto.MarksFrom;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.BackupRuns;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.rules.FeedRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Works out what a dataset's feeds are once a backup is served. Each gets a new epoch, which starts with the backup's marks. Until then those
 * wait in the stream under spare indexes, so that the feeds' own marks stay as they are.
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
            List<Mark> own = kept.getMarks().getMarksList().stream()
                    .filter(mark -> mark.getFeed() < FeedRules.MOST_FEEDS)
                    .toList();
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

    /** The feeds' future, and the marks for it. */
    public final class Plan {
        private final Dataset held;
        private final List<Feed> planned;

        private Plan(Dataset held, List<Feed> planned) {
            this.held = held;
            this.planned = planned;
        }

        /** All of the dataset's, once the backup is served. */
        public List<Feed> feeds() {
            return planned;
        }

        /** What the partition needs before the cut: the start of the held epochs, and the backup's marks. */
        public List<Mark> marks(int partition) {
            List<Mark> marks = new ArrayList<>(FeedRules.beginnings(held));
            Map<Integer, List<Mark>> saved = marksByPartition.getOrDefault(partition, List.of()).stream()
                    .filter(mark -> mark.getSource() >= 0
                            && mark.getEpoch() == feeds.get(mark.getFeed()).getEpoch())
                    .collect(groupingBy(Mark::getFeed));
            for (Feed feed : Iterables.filter(planned, Feed::hasMarksFrom)) {
                // The last mark says that a replica had room for all the others.
                Mark whole = Mark.newBuilder()
                        .setSource(MarkTable.NO_SOURCE)
                        .addPosition(0)
                        .build();
                Stream.concat(saved.getOrDefault(feed.getBackupIndex(), List.of()).stream(), Stream.of(whole))
                        .forEach(mark -> marks.add(mark.toBuilder()
                                .setFeed(feed.getMarksFrom().getFeed())
                                .setEpoch(feed.getMarksFrom().getFirstEpoch())
                                .build()));
            }
            return marks;
        }
    }

    /** Throws CONFLICT if the dataset has no room for the backup's feeds. */
    public Plan plan(ClusterState state, Dataset held) {
        Map<String, Feed> saved = new LinkedHashMap<>();
        held.getFeedsList().forEach(feed -> saved.put(feed.getName(), Feed.getDefaultInstance()));
        feeds.forEach(feed -> saved.put(feed.getName(), feed));
        saved.remove("");

        Dataset.Builder next = held.toBuilder();
        saved.forEach((name, then) -> {
            int index = FeedEpoch.indexFor(next, name);
            long spare = held.getRestore().getSpareEpoch();
            Feed.Builder feed = rewound(FeedRules.at(next, index), then)
                    .setName(name)
                    .setTrust(lacksMarks(then) ? Feed.Trust.LOST : FeedRules.trustOfNewEpoch(state, held))
                    .setMarksFrom(MarksFrom.newBuilder()
                            .setFeed(FeedRules.MOST_FEEDS + index)
                            .setFirstEpoch(spare)
                            .setLastEpoch(spare));
            if (index == next.getFeedsCount()) {
                next.addFeeds(feed);
            } else {
                next.setFeeds(index, feed);
            }
        });
        return new Plan(held, next.getFeedsList());
    }

    /** @param then as the backup has it, and empty if that lacks it */
    private Feed.Builder rewound(Feed now, Feed then) {
        int index = feeds.indexOf(then);
        boolean keepsIds = then.getRestored() && then.getIdsEpoch() != 0;
        return then.toBuilder()
                .setEpoch(Math.max(now.getEpoch(), then.getEpoch()) + 1)
                .setRounds(Math.max(now.getRounds(), then.getRounds()))
                .clearReplayFrom()
                // A replay that stays in a command line must not begin anew.
                .addAllReplayFrom((now.getReplayFromCount() > 0 ? now : then).getReplayFromList())
                .setBackupEpoch(hadBegun(then) ? then.getEpoch() : 0)
                .setBackupRounds(then.getRounds())
                .setBackupIndex(index)
                .clearEarlierReplays()
                .addAllEarlierReplays(Replays.of(then, now))
                .setBackupDataset(writes.getDatasetId())
                .setBackupBeforeMs(writes.getBeforeMs())
                .setBackupMarksStarts(marksStarts(then))
                .clearEarlierBackups()
                .addAllEarlierBackups(backupsOf(then))
                .setIdsIndex(keepsIds ? then.getIdsIndex() : index)
                .setIdsEpoch(keepsIds ? then.getIdsEpoch() : FeedRules.firstEpoch(index, then))
                .setUnclaimed(true)
                .setRestored(true);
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
                .anyMatch(
                        mark -> mark.getFeed() == index && mark.getEpoch() == feed.getEpoch() && mark.getSource() >= 0);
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
}
