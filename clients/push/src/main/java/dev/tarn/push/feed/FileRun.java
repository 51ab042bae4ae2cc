package dev.tarn.push.feed;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.RunHistory;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.push.migrate.OldInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * One input of a feed of files. The feed judges each run by its number:
 *
 * <ol>
 *   <li>A higher run is new. It is refused while the highest is unfinished, whose remaining rows could never count after it.
 *   <li>An equal run is sent again, and the marks leave out what has counted. It must have the same checksum.
 *   <li>A lower run is refused, unless a loss or a restore has taken some of its rows and no later run has been sent since.
 *   <li>After a loss or a restore, the missing runs are taken in their {@link RunOrder} and with their own checksums. No new run is taken
 *       before them.
 * </ol>
 *
 * <p>The run's number leads the position of each mark, so the marks alone say which runs a partition has. See journal/numbered-runs.md.
 *
 * @param digits the number as the user wrote it
 * @param checksum of the files, and of the options that say what their rows mean
 */
public record FileRun(String digits, long checksum) {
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
        int index = FeedRules.indexOf(dataset, feed.getName());
        ResendRules.requireMissing(dataset, index, number());
        long last = feed.getRun().getNumber();
        if (feed.getUnfinished() && !confirmed.has(Check.UNFINISHED_INPUT, last)) {
            throw refusal(
                    feed,
                    "has not finished " + (feed.hasRun() ? "run " + last : "its last input")
                            + ". Write that again first. To go on without the rest of it, though rows that are in both"
                            + " inputs count twice, add " + Check.UNFINISHED_INPUT.flag(last));
        }
        if (ResendRules.awaits(dataset, index)) {
            requireNextMissing(dataset, feed.build(), positions, confirmed);
        }
        Feed.Run.Builder run = RunHistory.following(feed.build());
        if (feed.getInputsCount() > 0 || FeedEpoch.mayLackMarks(feed, generation)) {
            if (FileRuns.isOfFiles(feed)) {
                run.setUnmarkedThrough(number() - 1);
            }
            FeedEpoch.nextEpoch(feed);
        }
        if (run.getEarlierNumbersCount() > 0) {
            run.setPrevious(feed.hasRun() ? last : RunHistory.START);
        }
        feed.setRun(run.setNumber(number()).setChecksum(checksum).setGeneration(generation))
                .setInputMs(nowMs)
                .setUnfinished(true);
        return true;
    }

    /** For a run above all that a restore has left. */
    private void requireNextMissing(Dataset dataset, Feed feed, Positions positions, Confirmed confirmed) {
        RunOrder order = order(dataset, feed);
        List<List<Long>> marks = reached(dataset, order, positions);
        OptionalLong last = lastRun(feed);
        if (feed.getUnfinished()
                && last.isPresent()
                && new RunOrder(feed, order.history(), last.getAsLong()).isNext(marks)) {
            // The user has given up the rest of that run, but no other.
            order.require(List.of(FileRuns.end(last.getAsLong())), "after-", confirmed);
        } else {
            order.require(marks, "", confirmed);
        }
        if (order.history().hadOtherInput(number(), checksum) && !confirmed.has(Check.CHANGED_INPUT, number())) {
            throw refusal(
                    feed,
                    "had run " + number() + " with other bytes before the restore, or with other options for its rows."
                            + " Give its own input. If this one is to take its place, add "
                            + Check.CHANGED_INPUT.flag(number()));
        }
    }

    /** How far the rows have come. A loss may have taken some of the last input, though that was finished. */
    private List<List<Long>> reached(Dataset dataset, RunOrder order, Positions positions) {
        Feed feed = order.feed();
        boolean isWhole = feed.getRun().getGeneration() == FeedRules.generation(dataset);
        if (!FileRuns.isOfFiles(feed)) {
            return List.of(List.of());
        }
        if (feed.hasRun() && !FileRuns.isUnnumbered(feed) && feed.getTrust() != Feed.Trust.LOST) {
            return positions.of(feed, order::isNext);
        }
        OptionalLong last = lastRun(feed);
        if (last.isEmpty()) {
            return List.of(RunOrder.UNKNOWN);
        }
        return List.of(isWhole ? FileRuns.end(last.getAsLong()) : List.of(last.getAsLong()));
    }

    private OptionalLong lastRun(Feed feed) {
        return feed.hasRun() ? OptionalLong.of(feed.getRun().getNumber()) : OldInputs.lastNumber(feed, this);
    }

    private RunOrder order(Dataset dataset, Feed feed) {
        int index = FeedRules.indexOf(dataset, feed.getName());
        List<Feed.Run> records =
                new ArrayList<>(ResendRules.history(dataset, index, feed).records());
        OldInputs.asNext(ResendRules.oldInputs(dataset, index), feed, lastRun(feed), this)
                .ifPresent(records::add);
        return new RunOrder(feed, new RunHistory(records), number());
    }

    /** Whether this run is new, and the feed is awaited only because nothing has yet shown that a loss spared all its runs. */
    public boolean findsNothingMissing(Dataset dataset, int index, Positions positions) {
        Feed feed = FeedRules.at(dataset, index);
        OptionalLong goal = ResendRules.goal(dataset, index);
        Predicate<List<List<Long>>> haveAll = marks -> FileRuns.haveAllOf(goal.getAsLong(), marks);
        return goal.isPresent()
                && number() > goal.getAsLong()
                && feed.hasRun()
                && feed.getRun().getNumber() == goal.getAsLong()
                && !feed.getUnfinished()
                && !FileRuns.isUnnumbered(feed)
                && feed.getTrust() != Feed.Trust.LOST
                && haveAll.test(positions.of(feed, haveAll));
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
        if (highest.hasUnmarkedThrough() && number() <= highest.getUnmarkedThrough()) {
            throw refusal(
                    feed,
                    "has had run " + highest.getNumber() + ", and no longer has the record of which rows of run "
                            + number() + " are there. If none is, " + underAnotherName(feed));
        }
        RunOrder order = order(dataset, feed.build());
        boolean mayHaveGap = mayLackRows && !highest.getUnnumberedMarks();
        if (mayHaveGap || FeedEpoch.mayLackMarks(feed, generation)) {
            List<List<Long>> marks = positions.of(feed.build(), asked -> !mayHaveGap || order.isNext(asked));
            if (number() < highest.getNumber() && FileRuns.haveAllOf(number(), marks)) {
                throw isLower(feed, highest.getNumber());
            }
            if (mayHaveGap) {
                order.require(marks, "", confirmed);
            }
        }
        if (order.history().hadOtherInput(number(), checksum)) {
            throw refusal(
                    feed,
                    "has had run " + number() + " with other bytes, or with other options for its rows. To resume"
                            + " that run, give its own input. If this input is new, give --run "
                            + (highest.getNumber() + 1));
        }
        if (number() == highest.getNumber()) {
            feed.setUnfinished(feed.getUnfinished() || mayLackRows)
                    .getRunBuilder()
                    .setChecksum(checksum)
                    .setGeneration(generation);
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
