package dev.tarn.push.feed;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.migrate.OldInputs;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * One input of a feed of files. The feed keeps only its highest run, and judges each run by its number:
 *
 * <ol>
 *   <li>A higher run is new. It is refused while the highest is unfinished, whose remaining rows could never count after it.
 *   <li>An equal run is sent again, and the marks leave out what has counted. It must have the same checksum.
 *   <li>A lower run is refused, unless a loss or a restore has taken some of its rows and no later run has been sent since.
 *   <li>After a loss or a restore, a run is sent again only once all partitions have the run before it, whose rows it would shut out.
 * </ol>
 *
 * <p>The run's number leads the position of each mark, so the marks alone say which runs a partition has. See journal/numbered-runs.md.
 *
 * @param digits the number as the user wrote it
 * @param checksum of the files, and of the options that say what their rows mean
 */
public record FileRun(String digits, long checksum) {
    private static final long NONE = -1;

    /** The feed's mark in each partition. */
    public interface Positions {
        /** Replicas lag, so it asks for a moment until they pass the test. Throws if the marks can't tell. */
        List<List<Long>> of(Feed feed, Predicate<List<List<Long>>> wanted);
    }

    public long number() {
        return Long.parseLong(digits);
    }

    /**
     * Records the run in the feed, and returns whether it is new.
     *
     * @param nowMs on the log's clock
     */
    public boolean begin(Dataset dataset, Feed.Builder feed, long nowMs, Positions positions, Confirmed confirmed) {
        if (!feed.getSource().isEmpty()
                || feed.getRounds() > 0
                || feed.getName().equals(Replays.OF_BACKUP)) {
            throw refusal(feed, "is not a feed of files. Give --feed another name");
        }
        OldInputs.compare(dataset, feed, this, confirmed);
        long generation = FeedRules.generation(dataset);
        if (feed.hasRun() && number() <= feed.getRun().getNumber()) {
            resume(dataset, feed, positions, confirmed);
            return false;
        }
        long last = feed.getRun().getNumber();
        if (feed.getUnfinished() && !confirmed.has(Check.UNFINISHED_INPUT, last)) {
            throw refusal(
                    feed,
                    "has not finished " + (feed.hasRun() ? "run " + last : "its last input")
                            + ". Write that again first. To go on without the rest of it, though rows that are in both"
                            + " inputs count twice, add " + Check.UNFINISHED_INPUT.flag(last));
        }
        if (feed.getInputsCount() > 0 || FeedEpoch.mayLackMarks(feed, generation)) {
            FeedEpoch.nextEpoch(feed);
        }
        feed.setRun(Feed.Run.newBuilder()
                        .setPrevious(feed.hasRun() ? last : NONE)
                        .setNumber(number())
                        .setChecksum(checksum)
                        .setGeneration(generation))
                .setInputMs(nowMs)
                .setUnfinished(true);
        return true;
    }

    private void resume(Dataset dataset, Feed.Builder feed, Positions positions, Confirmed confirmed) {
        long generation = FeedRules.generation(dataset);
        Feed.Run highest = feed.getRun();
        boolean mayLackRows = !highest.hasGeneration() || highest.getGeneration() != generation;
        if (number() < highest.getNumber() && (!mayLackRows || highest.getUnnumberedMarks())) {
            throw isLower(feed, highest.getNumber());
        }
        if (FileRuns.wasLeftByRestore(dataset, States.currentVersion(dataset), feed)) {
            throw refusal(
                    feed,
                    "had run " + highest.getNumber()
                            + " before a restore that left the feeds as they were, so nothing says which rows of run "
                            + number() + " are there. If the backup is older than that run, " + underAnotherName(feed));
        }
        boolean mayHaveGap = mayLackRows && !highest.getUnnumberedMarks();
        if (mayHaveGap || FeedEpoch.mayLackMarks(feed, generation)) {
            List<List<Long>> marks = positions.of(
                    feed.build(), asked -> !mayHaveGap || gap(highest, asked).isEmpty());
            if (number() < highest.getNumber() && FileRuns.haveAllOf(number(), marks)) {
                throw isLower(feed, highest.getNumber());
            }
            Optional<List<Long>> gap = mayHaveGap ? gap(highest, marks) : Optional.empty();
            gap.ifPresent(lowest -> requireConfirmed(feed, lowest, confirmed));
        }
        if (number() == highest.getNumber()) {
            if (highest.hasChecksum() && highest.getChecksum() != checksum) {
                throw refusal(
                        feed,
                        "has had run " + number() + " with other bytes, or with other options for its rows. To resume"
                                + " that run, give its own input. If this input is new, give --run " + (number() + 1));
            }
            feed.setUnfinished(feed.getUnfinished() || mayLackRows)
                    .getRunBuilder()
                    .setChecksum(checksum)
                    .setGeneration(generation);
        }
    }

    /** The lowest mark, if a run between it and this one may lack rows. The feed knows only which run came before the highest. */
    private Optional<List<Long>> gap(Feed.Run highest, List<List<Long>> marks) {
        long before = number() == highest.getNumber() && highest.hasPrevious() ? highest.getPrevious() : number() - 1;
        return marks.stream()
                .min(MarkTable.ORDER)
                .filter(lowest -> before != NONE && !FileRuns.haveAllOf(before, List.of(lowest)));
    }

    private void requireConfirmed(FeedOrBuilder feed, List<Long> lowest, Confirmed confirmed) {
        Object reached = lowest.isEmpty() ? "start" : lowest.get(0);
        if (!confirmed.has(Check.UNFINISHED_INPUT, reached)) {
            throw refusal(
                    feed,
                    "lacks rows since a loss or a restore, from "
                            + (lowest.isEmpty()
                                    ? "its first run"
                                    : (lowest.equals(FileRuns.end(lowest.get(0))) ? "the run after " : "run ")
                                            + reached)
                            + " on. Write those runs again in their order, since run " + number()
                            + " would shut the earlier ones out. If it is the first of them, or to go on without the others, add "
                            + Check.UNFINISHED_INPUT.flag(reached));
        }
    }

    public TarnException isLower(FeedOrBuilder feed, long highest) {
        return refusal(
                feed,
                "has had run " + highest + ", and run " + number() + " is lower. A run that finished needs no retry."
                        + " If this input was never written, or a restore has discarded all of it, "
                        + underAnotherName(feed));
    }

    /** The end of an advice. */
    public String underAnotherName(FeedOrBuilder feed) {
        return "write it with --feed " + feed.getName() + "-backfill --run " + number();
    }

    public static TarnException refusal(FeedOrBuilder feed, String cause) {
        return new TarnException(ErrorCode.CONFLICT, "The feed " + feed.getName() + " " + cause);
    }

    /** Has a feed refuse the runs of a backup that was loaded without its marks. */
    public static void noteWithoutMarks(Feed.Builder feed, Feed saved) {
        if (saved.hasRun()
                && (!feed.hasRun() || feed.getRun().getNumber() < saved.getRun().getNumber())) {
            feed.setRun(saved.getRun()).setUnfinished(saved.getUnfinished()).setTrust(Feed.Trust.LOST);
        }
        OldInputs.noteWithoutMarks(feed, saved);
    }
}
