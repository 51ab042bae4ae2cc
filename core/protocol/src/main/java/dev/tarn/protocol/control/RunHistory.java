package dev.tarn.protocol.control;

import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/**
 * What a dataset remembers of the runs of a feed of files: which followed which, and their checksums. After a restore or a loss it says which
 * run is missing next. See journal/missing-runs.md.
 *
 * @param records each is a highest run with the runs before it. The first that has an answer gives it
 */
public record RunHistory(List<Feed.Run> records) {
    /** Stands for the run before a feed's first. */
    public static final long START = -1;

    public static final int RUNS_KEPT = 256;

    private static final long NO_CHECKSUM = 0;

    /** The feed's highest run, with all that is known of the earlier ones. */
    public static Feed.Run recordOf(FeedOrBuilder feed) {
        Feed.Run run = feed.getRun();
        // Release 0.6.0 noted each new epoch as a start, though runs had come before.
        boolean isFirstEpoch = feed.getRestored()
                ? feed.getBackupEpoch() == 0
                : (feed.hasMarksFrom() ? feed.getMarksFrom().getFirstEpoch() : feed.getEpoch()) == 1;
        return hasOnlyPrevious(run) && (run.getPrevious() != START || isFirstEpoch)
                ? run.toBuilder()
                        .addEarlierNumbers(run.getPrevious())
                        .addEarlierChecksums(NO_CHECKSUM)
                        .build()
                : run;
    }

    /** A run that comes after all that the feed has had. */
    public static Feed.Run.Builder following(Feed feed) {
        Feed.Run.Builder next = Feed.Run.newBuilder();
        if (!feed.hasRun()) {
            return feed.getInputsCount() > 0
                    ? next
                    : next.addEarlierNumbers(START).addEarlierChecksums(NO_CHECKSUM);
        }
        Feed.Run last = recordOf(feed);
        if (last.hasUnmarkedThrough()) {
            next.setUnmarkedThrough(last.getUnmarkedThrough());
        }
        return next.addAllEarlierNumbers(latest(numbers(last))).addAllEarlierChecksums(latest(checksums(last)));
    }

    /** The run that came after this one, if that is known. */
    public OptionalLong after(long run) {
        for (Feed.Run record : records) {
            List<Long> numbers = numbers(record);
            int index = numbers.indexOf(run);
            if (index >= 0 && index + 1 < numbers.size()) {
                return OptionalLong.of(numbers.get(index + 1));
            }
        }
        return OptionalLong.empty();
    }

    /** Whether no run is known or able to lie between the two. */
    public boolean areNeighbours(long first, long second) {
        OptionalLong next = after(first);
        return next.isPresent() ? next.getAsLong() == second : second == first + 1;
    }

    /** Whether the run is known to have had another input. */
    public boolean hadOtherInput(long run, long checksum) {
        for (Feed.Run record : records) {
            int index = numbers(record).indexOf(run);
            long stored = index < 0 ? NO_CHECKSUM : checksums(record).get(index);
            if (stored != NO_CHECKSUM) {
                return stored != checksum;
            }
        }
        return false;
    }

    private static List<Long> numbers(Feed.Run run) {
        List<Long> all = new ArrayList<>(run.getEarlierNumbersList());
        all.add(run.getNumber());
        return all;
    }

    private static List<Long> checksums(Feed.Run run) {
        List<Long> all = new ArrayList<>(run.getEarlierChecksumsList());
        all.add(run.getChecksum());
        return all;
    }

    /** Whether release 0.6.0 began the run. */
    public static boolean hasOnlyPrevious(Feed.Run run) {
        return run.hasPrevious() && run.getEarlierNumbersCount() == 0;
    }

    private static List<Long> latest(List<Long> all) {
        return all.subList(Math.max(0, all.size() - RUNS_KEPT), all.size());
    }
}
