package dev.tarn.protocol.control;

import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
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

    /** The position to which a finished run moves the mark of every partition. */
    public static List<Long> end(long run) {
        return List.of(run, Long.MAX_VALUE);
    }

    /** Whether the feed's mark has reached the run's end in each partition. */
    public static boolean haveAllOf(long run, List<List<Long>> positions) {
        return positions.stream().allMatch(position -> MarkTable.ORDER.compare(position, end(run)) >= 0);
    }
}
