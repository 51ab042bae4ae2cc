package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.proto.LogFault;
import dev.tarn.proto.Mark;
import dev.tarn.proto.NoteMarks;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The rules for a dataset's feeds. Marks outlive the stream, so it is trimmed only to where they have been noted. */
public final class FeedRules {
    public static final int MOST_FEEDS = 256;
    /** Of the name of a Spark query's feed. */
    public static final String SPARK_PREFIX = "spark-";
    /** Begins the names that release 0.5.0 made up for inputs without {@code --feed}. */
    public static final String UNNAMED = "unnamed:";

    private static final int MOST_FEED_BYTES = 64 << 10;

    private FeedRules() {}

    /** Changes whenever marks may have gone back, so that senders can't trust what they know to be saved. */
    public static long generation(DatasetOrBuilder dataset) {
        return dataset.getLossesAccepted();
    }

    /** The index of the feed with this name, or -1. */
    public static int indexOf(DatasetOrBuilder dataset, String name) {
        return dataset.getFeedsList().stream().map(Feed::getName).toList().indexOf(name);
    }

    public static boolean isUnnamed(FeedOrBuilder feed) {
        return feed.getName().startsWith(UNNAMED);
    }

    /** Unnamed inputs need no marks to be safe, as a rerun of one is then refused. */
    public static boolean isNamed(FeedOrBuilder feed) {
        return !feed.getName().isEmpty() && !isUnnamed(feed);
    }

    /** Past the end of the list, it has no name and no epoch. */
    public static Feed at(DatasetOrBuilder dataset, int index) {
        return index < dataset.getFeedsCount() ? dataset.getFeeds(index) : Feed.getDefaultInstance();
    }

    /**
     * Whether the record with this mark may belong to a step of a restore that the dataset doesn't show yet. A replica then waits for the control
     * state, since it would lay the messages that are sent again over a version that has them.
     */
    public static boolean precedesRestore(DatasetOrBuilder dataset, Mark mark) {
        Feed feed = at(dataset, mark.getFeed());
        return mark.getSource() < 0
                ? mark.getEpoch() > feed.getEpoch()
                : feed.getPaused() && mark.getEpoch() >= feed.getEpoch();
    }

    /** An undone restore leaves a feed in a new epoch, which goes on where the last one ended. This is the first of such a row. */
    public static long firstEpoch(int index, FeedOrBuilder feed) {
        return feed.hasMarksFrom() && feed.getMarksFrom().getFeed() == index
                ? feed.getMarksFrom().getFirstEpoch()
                : feed.getEpoch();
    }

    /** The marks that begin the feeds' current epochs, where a restore began those. Appending them again does no harm. */
    public static List<Mark> beginnings(DatasetOrBuilder dataset) {
        return IntStream.range(0, dataset.getFeedsCount())
                .filter(index -> dataset.getFeeds(index).hasMarksFrom())
                .mapToObj(index -> Mark.newBuilder()
                        .setFeed(index)
                        .setEpoch(dataset.getFeeds(index).getEpoch())
                        .setSource(MarkTable.BEGINNING)
                        .addPosition(0)
                        .setMarksFrom(dataset.getFeeds(index).getMarksFrom())
                        .build())
                .toList();
    }

    /** The offset of the record that has the marks below the trim, or 0 if there are none. */
    public static long noteOffset(DatasetOrBuilder dataset, int partition) {
        return partition < dataset.getMarkNotesCount() ? dataset.getMarkNotes(partition) : 0;
    }

    /** That of an epoch which begins now. */
    public static Feed.Trust trustOfNewEpoch(ClusterStateOrBuilder state, DatasetOrBuilder dataset) {
        if (!States.inFormat(state, 5)) {
            return Feed.Trust.UNRECORDED;
        }
        return lacksRecords(dataset) ? Feed.Trust.MAY_BE_PARTIAL : Feed.Trust.WHOLE;
    }

    /** After the dataset's log fault has changed. A replica that is rebuilt from such a log may find no note. */
    static void noteFault(Dataset.Builder dataset) {
        if (lacksRecords(dataset)) {
            presentAndPlanned(dataset)
                    .filter(feed -> feed.getTrust() == Feed.Trust.WHOLE)
                    .forEach(feed -> feed.setTrust(Feed.Trust.MAY_BE_PARTIAL));
        }
    }

    private static Stream<Feed.Builder> presentAndPlanned(Dataset.Builder dataset) {
        return Stream.concat(
                dataset.getFeedsBuilderList().stream(),
                dataset.hasRestore() ? dataset.getRestoreBuilder().getFeedsBuilderList().stream() : Stream.empty());
    }

    private static boolean lacksRecords(DatasetOrBuilder dataset) {
        return dataset.getLogFault().getKind() == LogFault.Kind.RECORDS_MISSING;
    }

    /**
     * A loss takes the marks back to the stream's surviving end. They still explain the rows if that end is at least this position.
     * Otherwise a push has later writes, or the note with the earlier marks is gone.
     */
    public static long neededBelow(DatasetOrBuilder dataset, int partition) {
        long note = noteOffset(dataset, partition);
        return States.neededPushes(dataset).stream()
                .filter(push -> push.getRewrites() == 0 && dataset.getStreamed())
                .mapToLong(push ->
                        push.hasCheckpointOf() ? States.minPosition(push).get(partition) : push.getCut(partition))
                .reduce(note == 0 ? 0 : note + 1, Math::max);
    }

    /** As a loss is accepted. A restore of release 0.5.0 may have lost its marks, and nothing appends them again. */
    static void noteAcceptance(ClusterStateOrBuilder state, Dataset.Builder dataset) {
        dataset.getFeedsBuilderList().stream()
                .filter(feed -> States.inFormat(state, 5) && feed.getPaused() && !feed.hasMarksFrom())
                .forEach(feed -> feed.setTrust(Feed.Trust.LOST));
        if (States.inFormat(state, 6)) {
            ResendRules.atLoss(dataset);
        }
    }

    /** Before the loss's generation is added. Where no replica has handed its marks over, the surviving stream must have them. */
    public static void noteLoss(Dataset.Builder dataset, Command marked, boolean layersAgree) {
        boolean lost = marked.getMarksLost() || !layersAgree;
        for (int partition = 0; partition < dataset.getSpec().getPartitions(); partition++) {
            if (!marked.getGeneration().containsMarkNotes(partition)) {
                lost |= Generations.offset(dataset, partition, neededBelow(dataset, partition))
                        > marked.getGeneration().getStarts(partition);
            } else if (noteOffset(dataset, partition) != 0) {
                dataset.setMarkNotes(
                        partition,
                        Generations.first(dataset.getGenerationsCount() + 1)
                                + marked.getGeneration().getMarkNotesOrThrow(partition));
            }
        }
        if (lost) {
            presentAndPlanned(dataset).forEach(feed -> feed.setTrust(Feed.Trust.LOST));
        }
    }

    static void put(ClusterStateOrBuilder state, Dataset.Builder dataset, Command command) {
        PutFeed put = command.getPutFeed();
        States.requireFormat(state, 4, "A feed of this release");
        RestoreRules.requireFeedsFree(dataset);
        Feed after = put.getAfter();
        int namesake = after.getName().isEmpty() ? -1 : indexOf(dataset, after.getName());
        Limits.check("The size in bytes of a feed's name and offsets", after.getSerializedSize(), MOST_FEED_BYTES);
        int index = put.getIndex();
        if (index < 0
                || index > dataset.getFeedsCount()
                || index >= MOST_FEEDS
                || after.getEpoch() < put.getBefore().getEpoch()) {
            throw Rejections.invalid("The feed has no such index or epoch");
        }
        Feed now = at(dataset, index);
        if (now.equals(after)) {
            ResendRules.follow(dataset, index, put.getCaughtUp());
            return;
        }
        if (!now.equals(put.getBefore()) || (namesake >= 0 && namesake != index)) {
            throw Rejections.conflict("Another command has changed the dataset's feeds");
        }
        ResendRules.passOn(dataset, index, after);
        ResendRules.requireOpenFor(dataset, index, now, after);
        if (States.inFormat(state, 5) && (now.getPaused() || after.getPaused())) {
            dataset.setRestoreSteps(dataset.getRestoreSteps() + 1);
        }
        if (index == dataset.getFeedsCount()) {
            dataset.addFeeds(after);
        } else {
            dataset.setFeeds(index, after);
        }
        ResendRules.follow(dataset, index, put.getCaughtUp());
    }

    /** Nothing keeps this claim of release 0.5.0 true any more. Without it, that release's feeds stop at a tombstone. */
    static void forgetOnlyWriters(Dataset.Builder dataset) {
        for (int index = 0; index < dataset.getFeedsCount(); index++) {
            if (dataset.getFeeds(index).getOnlyWriter()) {
                dataset.setFeeds(
                        index,
                        dataset.getFeeds(index).toBuilder().clearOnlyWriter().clearUnvouchedTombstones());
            }
        }
    }

    /** Nothing needs the stream below these offsets, but for its marks. */
    static void trim(Dataset.Builder dataset, List<Long> offsets) {
        dataset.clearWantedTrim();
        if (dataset.hasRestore()) {
            // Its backup's marks may be in the stream before the dataset has a feed.
            return;
        }
        if (dataset.getFeedsCount() == 0 || !dataset.getStreamed()) {
            dataset.clearTrim().addAllTrim(offsets);
            return;
        }
        List<Long> wanted = VersionRules.highest(offsets, dataset.getTrimList());
        if (!wanted.equals(dataset.getTrimList())) {
            dataset.addAllWantedTrim(wanted);
        }
    }

    static void note(Dataset.Builder dataset, NoteMarks note) {
        int partitions = dataset.getTrimCount();
        if (note.getTrimList().equals(dataset.getTrimList())) {
            return;
        }
        if (note.getGeneration() != generation(dataset)
                || IntStream.of(note.getTrimCount(), note.getMarkNotesCount(), dataset.getWantedTrimCount())
                        .anyMatch(count -> count != partitions)
                || IntStream.range(0, partitions)
                        .anyMatch(i ->
                                note.getTrim(i) < dataset.getTrim(i) || note.getTrim(i) > dataset.getWantedTrim(i))) {
            throw Rejections.conflict("The stream can't be trimmed to where these marks were noted");
        }
        dataset.clearTrim().addAllTrim(note.getTrimList()).clearMarkNotes().addAllMarkNotes(note.getMarkNotesList());
    }
}
