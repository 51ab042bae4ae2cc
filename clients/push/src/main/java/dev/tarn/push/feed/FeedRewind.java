package dev.tarn.push.feed;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import dev.tarn.log.MarkRecords;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptLoss;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import dev.tarn.proto.Marks;
import dev.tarn.proto.MarksFrom;
import dev.tarn.proto.SavedWrites;
import dev.tarn.proto.SentFeed;
import dev.tarn.protocol.BackupRuns;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.SentFeeds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out what a dataset's feeds are once a backup is served. Each gets a new epoch, which starts with the backup's marks. Until then those
 * wait in the stream under spare indexes, so that the feeds' own marks stay as they are.
 */
public final class FeedRewind {

    private static final int BACKUPS_KEPT = 32;
    /** Leaves room for the origins of all siblings within one generation of positions. */
    private static final long ORIGIN_MASK = -1L << 20;

    private final List<Feed> feeds;
    private final SiblingMarks marks;
    private final SavedWrites writes;
    private final boolean partial;

    private FeedRewind(List<Feed> feeds, SiblingMarks marks, SavedWrites writes, boolean partial) {
        this.feeds = feeds;
        this.marks = marks;
        this.writes = writes;
        this.partial = partial;
    }

    /** Empty unless the backup says which messages each partition has. */
    public static Optional<FeedRewind> of(DatasetSpec saved, SavedWrites writes, List<KeptMarks> asSaved) {
        List<KeptMarks> partitions = BackupRuns.align(asSaved);
        Optional<SiblingMarks> marks = SiblingMarks.of(saved.getPartitions(), partitions);
        if (marks.isEmpty() || !agree(asSaved)) {
            return Optional.empty();
        }
        List<Feed> feeds = new ArrayList<>(partitions.get(0).getFeedsList());
        for (KeptMarks kept : partitions) {
            for (int index = 0; index < feeds.size(); index++) {
                feeds.set(index, join(feeds.get(index), kept.getFeeds(index)));
            }
        }
        return Optional.of(new FeedRewind(
                feeds,
                marks.get(),
                writes,
                partitions.stream().anyMatch(kept -> kept.getMarks().getPartial())));
    }

    /** Whether these partitions of a backup all have marks, and of the same epochs. */
    public static boolean agree(List<KeptMarks> asSaved) {
        List<KeptMarks> partitions = BackupRuns.align(asSaved);
        return partitions.stream()
                .allMatch(kept -> kept.hasMarks()
                        && epochs(kept.getFeedsList())
                                .equals(epochs(partitions.get(0).getFeedsList()))
                        && kept.getMarks().getMarksList().stream()
                                .filter(mark -> mark.getFeed() < FeedRules.MOST_FEEDS)
                                .allMatch(mark -> mark.getFeed() < kept.getFeedsCount()
                                        && mark.getEpoch()
                                                <= kept.getFeeds(mark.getFeed()).getEpoch()));
    }

    /** Whether the dataset has enough partitions to keep apart those that the backup saved at different marks. */
    public boolean fits(Dataset dataset) {
        return marks.fit(Partitions.count(dataset));
    }

    /** Whether a feed may have sent messages since the backup, which it would then send again. */
    public boolean mayResend(ClusterState state, Dataset target) {
        return feeds.stream().anyMatch(ResendRules::hasSent)
                || !sentThere(state, target).isEmpty();
    }

    /** The names of the feeds of the backup's dataset, of which some may have begun after the backup. */
    private List<String> sentThere(ClusterState state, Dataset target) {
        return SentFeeds.since(state, writes.getDatasetId(), target.getSpec().getName()).orElse(List.of()).stream()
                .map(SentFeed::getName)
                .toList();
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

        /** What the push has of the messages that the feeds will send again. */
        public List<KeptLoss> origins() {
            return marks.agree() || planned.isEmpty() ? List.of() : List.of(marks.origins(firstOrigin()));
        }

        private long firstOrigin() {
            return (held.getRestore().getId() | Long.MIN_VALUE) & ORIGIN_MASK;
        }

        /** What the partition needs before the cut: the start of the held epochs, and the backup's marks. */
        public byte[] record(int partition) {
            List<List<Mark>> steps = requireNonNull(marks.steps().get(partition));
            List<Mark> own = new ArrayList<>(FeedRules.beginnings(held));
            own.addAll(spare(steps.get(0)));
            List<Marks> ahead = IntStream.range(1, steps.size())
                    .mapToObj(step -> Marks.newBuilder()
                            .setBelow(firstOrigin() + step)
                            .addAllMarks(spare(steps.get(step)))
                            .build())
                    .toList();
            return MarkRecords.restoring(held, own, ahead);
        }

        private List<Mark> spare(List<Mark> saved) {
            Map<Integer, List<Mark>> byFeed = saved.stream()
                    .filter(mark -> mark.getSource() >= 0
                            && mark.getEpoch() == feeds.get(mark.getFeed()).getEpoch())
                    .collect(groupingBy(Mark::getFeed));
            // A feed's last mark says that a replica had room for all the others.
            Mark whole = Mark.newBuilder()
                    .setSource(MarkTable.NO_SOURCE)
                    .addPosition(0)
                    .build();
            return planned.stream()
                    .filter(Feed::hasMarksFrom)
                    .flatMap(feed -> Stream.concat(
                                    byFeed.getOrDefault(feed.getBackupIndex(), List.of()).stream(), Stream.of(whole))
                            .map(mark -> mark.toBuilder()
                                    .setFeed(feed.getMarksFrom().getFeed())
                                    .setEpoch(feed.getMarksFrom().getFirstEpoch())
                                    .build()))
                    .toList();
        }
    }

    /** Throws CONFLICT if the dataset has no room for the backup's feeds. */
    public Plan plan(ClusterState state, Dataset held) {
        Map<String, Feed> saved = new LinkedHashMap<>();
        held.getFeedsList().forEach(feed -> saved.put(feed.getName(), Feed.getDefaultInstance()));
        feeds.forEach(feed -> saved.put(feed.getName(), feed));
        sentThere(state, held).forEach(name -> saved.putIfAbsent(name, Feed.getDefaultInstance()));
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
        return marks.all().stream()
                .anyMatch(
                        mark -> mark.getFeed() == index && mark.getEpoch() == feed.getEpoch() && mark.getSource() >= 0);
    }

    private boolean mayBePartial(Feed feed) {
        return partial && feed.getEpoch() != 0 && feed.getTrust() != Feed.Trust.WHOLE;
    }

    /** Whether the backup's rows may have messages of the feed that its marks don't show. */
    boolean lacksMarks(Feed feed) {
        int index = feeds.indexOf(feed);
        List<MarkTable> tables = marks.lowest().stream()
                .map(own -> new MarkTable()
                        .add(Marks.newBuilder()
                                .addAllMarks(Iterables.filter(own, mark -> mark.getFeed() == index))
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
