package dev.tarn.protocol.control;

import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.proto.Version;
import dev.tarn.protocol.MarkTable;
import java.util.Comparator;
import java.util.List;

/** Questions about the feeds of {@code tarn write}. The position of such a mark is a run's number, a row's, and the kind of write. */
public final class FileRuns {
    /** Orders the states that one feed goes through. */
    public static final Comparator<Feed> BY_PROGRESS = Comparator.comparingLong(Feed::getEpoch)
            .thenComparing(Feed::hasRun)
            .thenComparingLong(feed -> feed.getRun().getNumber());

    private FileRuns() {}

    public static boolean isOfFiles(FeedOrBuilder feed) {
        return feed.hasRun() || feed.getInputsCount() > 0;
    }

    /** Whether its last input was begun by release 0.5.0 or earlier, whose marks have no run's number. */
    public static boolean isUnnumbered(FeedOrBuilder feed) {
        return feed.hasRun() ? feed.getRun().getUnnumberedMarks() : feed.getInputsCount() > 0;
    }

    /** Whether a restore has replaced the version's rows since the feed's highest run began, and left the feed's marks as they were. */
    public static boolean wasLeftByRestore(DatasetOrBuilder dataset, Version version, FeedOrBuilder feed) {
        return isOfFiles(feed)
                && feed.getTrust() != Feed.Trust.LOST
                && States.pushBeneath(dataset, version.getPushId())
                        .filter(push -> push.getOfRestore() && feed.getInputMs() <= push.getAsOfMs())
                        .filter(push -> !feed.getRestored()
                                || (feed.getRestoredPush() != 0 && feed.getRestoredPush() != push.getId()))
                        .isPresent();
    }

    /** The dataset's feeds, for a backup of this version. Marks that don't describe its rows count as lost. */
    public static List<Feed> inBackupOf(DatasetOrBuilder dataset, Version version) {
        return dataset.getFeedsList().stream()
                .map(feed -> wasLeftByRestore(dataset, version, feed)
                        ? feed.toBuilder().setTrust(Feed.Trust.LOST).build()
                        : feed)
                .toList();
    }

    /** The position to which a finished run moves the mark of every partition. */
    public static List<Long> end(long run) {
        return List.of(run, Long.MAX_VALUE);
    }

    /** Whether the feed's mark has reached the run's end in each partition. */
    public static boolean haveAllOf(long run, List<List<Long>> positions) {
        return positions.stream().allMatch(position -> MarkTable.ORDER.compare(position, end(run)) >= 0);
    }
}
