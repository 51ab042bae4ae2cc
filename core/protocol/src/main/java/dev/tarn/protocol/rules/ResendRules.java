package dev.tarn.protocol.rules;

import static java.util.stream.Collectors.joining;

import dev.tarn.proto.BeginRestore;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.EndResends;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.proto.Resends;
import dev.tarn.proto.SentFeed;
import dev.tarn.proto.StreamRecordOrBuilder;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.RunHistory;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A restore or an accepted loss makes feeds send messages again, and those belong before all later writes. So until the feeds have caught up, the
 * dataset takes nothing but their messages. See journal/resends.md.
 *
 * <ol>
 *   <li>A restore awaits each feed that has sent anything, by the record of the dataset, of the backup or of the backup's dataset. Its push
 *       lets go of the feeds of files whose runs the backup is known to have. A loss awaits all of the dataset's feeds.
 *   <li>A feed of files has caught up when it has finished its highest run again, and takes no higher one until then. Where that run is
 *       unknown, the user says so: in another dataset than the backup's, and for inputs without numbers. A topic's feed or a query says so itself.
 *   <li>A controller then takes a cut, and opens the dataset. No later push or patch may have an earlier cut.
 * </ol>
 */
public final class ResendRules {
    private ResendRules() {}

    public static boolean awaits(DatasetOrBuilder dataset, int feed) {
        return find(dataset.getResends(), feed).isPresent();
    }

    /** Whether the feed is awaited, or will be once the running restore is served. */
    public static boolean isClosedFor(DatasetOrBuilder dataset, int feed) {
        return awaits(dataset, feed)
                || find(dataset.getRestore().getResends(), feed).isPresent();
    }

    /** The run with which an awaited feed of files catches up, if that is known. */
    public static OptionalLong goal(DatasetOrBuilder dataset, int feed) {
        return find(dataset.getResends(), feed)
                .filter(ResendRules::hasGoal)
                .map(awaited -> OptionalLong.of(awaited.getRun()))
                .orElse(OptionalLong.empty());
    }

    private static boolean hasGoal(Resends.Awaited awaited) {
        return awaited.hasRun() && !awaited.getUntilTold();
    }

    /** The feed's runs by its own record, and by that from before a restore. */
    public static RunHistory history(DatasetOrBuilder dataset, int index, FeedOrBuilder feed) {
        return new RunHistory(Stream.concat(
                        feed.hasRun() ? Stream.of(RunHistory.recordOf(feed)) : Stream.empty(),
                        find(dataset.getResends(), index)
                                .filter(Resends.Awaited::hasRecord)
                                .map(Resends.Awaited::getRecord)
                                .stream())
                .toList());
    }

    /** The hashes of the inputs that an awaited feed had from release 0.5.0 or earlier, oldest first. */
    public static List<Long> oldInputs(DatasetOrBuilder dataset, int feed) {
        return find(dataset.getResends(), feed)
                .map(Resends.Awaited::getInputsList)
                .orElse(List.of());
    }

    /** Whether the dataset takes no push or patch. */
    public static boolean isClosed(DatasetOrBuilder dataset) {
        return dataset.hasResends() || dataset.getRestore().hasResends();
    }

    /** Whether the dataset takes no record for which {@link #isPlainWrite} holds. */
    public static boolean refusesWrites(DatasetOrBuilder dataset) {
        return (dataset.hasResends() && !dataset.getResends().getSeparateKeys())
                || (dataset.getRestore().hasResends()
                        && !dataset.getRestore().getResends().getSeparateKeys());
    }

    /** Whether the record changes a row, and is no feed's message. */
    public static boolean isPlainWrite(StreamRecordOrBuilder record) {
        return !record.hasHeartbeat() && !record.hasErased() && record.getMarksCount() == 0;
    }

    public static Optional<TarnException> refusalOfWrites(DatasetOrBuilder dataset) {
        return refusesWrites(dataset)
                ? Optional.of(TarnException.remote(ErrorCode.UNAVAILABLE, explain(dataset)))
                : Optional.empty();
    }

    /** Says what a closed dataset refuses, and how to go on. */
    public static String explain(DatasetOrBuilder dataset) {
        String name = dataset.getSpec().getName();
        boolean isRestoring = dataset.getRestore().hasResends();
        Resends resends = isRestoring ? dataset.getRestore().getResends() : dataset.getResends();
        String refused = name + " takes no " + (refusesWrites(dataset) ? "other writes, " : "") + "patches or pushes";
        if (resends.getFeedsCount() == 0) {
            return refused
                    + (isRestoring
                            ? " until the feeds of the backup that is being restored have caught up. `tarn feeds "
                                    + name + "` will list them"
                            : " for a moment, as its feeds have just caught up");
        }
        String feeds = resends.getFeedsList().stream()
                .map(awaited -> nameOf(dataset, awaited) + goalOf(dataset, awaited))
                .collect(joining(", "));
        return refused
                + " until these feeds have caught up after a restore or a loss, since their old messages would land on top: "
                + feeds + ". Run them. For a feed that will send no more old messages, run "
                + caughtUpCommand(dataset, nameOf(dataset, resends.getFeeds(0)));
    }

    private static String caughtUpCommand(DatasetOrBuilder dataset, String feed) {
        return "`tarn feeds " + dataset.getSpec().getName() + " --caught-up " + asShellWord(feed) + "`";
    }

    private static String goalOf(DatasetOrBuilder dataset, Resends.Awaited awaited) {
        if (hasGoal(awaited)) {
            return " (to run " + awaited.getRun() + ")";
        }
        return awaited.getUntilTold() || FileRuns.isOfFiles(feedOf(dataset, awaited))
                ? " (each missing run, and then --caught-up)"
                : "";
    }

    private static String asShellWord(String text) {
        return text.matches("[\\w@%+=:,./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }

    private static String nameOf(DatasetOrBuilder dataset, Resends.Awaited awaited) {
        return feedOf(dataset, awaited).getName();
    }

    private static Feed feedOf(DatasetOrBuilder dataset, Resends.Awaited awaited) {
        List<Feed> planned = dataset.getRestore().getFeedsList();
        return awaited.getFeed() < planned.size()
                ? planned.get(awaited.getFeed())
                : FeedRules.at(dataset, awaited.getFeed());
    }

    /** Whether a controller should open the dataset now. */
    public static boolean isDue(DatasetOrBuilder dataset) {
        return dataset.hasResends()
                && dataset.getResends().getFeedsCount() == 0
                && !RestoreRules.holdsFeeds(dataset)
                && !dataset.getLossUnmarked();
    }

    /** Whether the feed may have messages to send again once its marks go back. */
    public static boolean hasSent(Feed feed) {
        return feed.hasRun()
                || feed.getRounds() > 0
                || feed.getReplayFromCount() > 0
                || (feed.getInputsCount() > 0 && !FeedRules.isUnnamed(feed));
    }

    /** What a restore awaits before its backup's feeds have their indexes. Those close the dataset already, since the cut comes next. */
    static Optional<Resends> atHold(DatasetOrBuilder dataset, BeginRestore begin) {
        Resends.Builder resends = ownFeeds(dataset).setId(begin.getId()).setSeparateKeys(begin.getSeparateKeys());
        return begin.getFedIdsList().contains(dataset.getId()) ? Optional.of(resends.build()) : unlessEmpty(resends);
    }

    /** Nothing says which feeds have lost messages. The step lets the acceptance's heartbeats tell log nodes that their state is old. */
    static void atLoss(Dataset.Builder dataset) {
        long step = dataset.getRestoreSteps() + 1;
        unlessEmpty(ownFeeds(dataset).setId(step))
                .filter(unused -> dataset.getStreamed())
                .ifPresent(resends -> dataset.setResends(resends).setRestoreSteps(step));
    }

    /** How far each feed has come by the dataset's record. A feed may still be behind from an earlier restore. */
    static Resends.Builder ownFeeds(DatasetOrBuilder dataset) {
        Resends.Builder resends = Resends.newBuilder();
        for (int index = 0; index < dataset.getFeedsCount(); index++) {
            Feed feed = dataset.getFeeds(index);
            Optional<Resends.Awaited> earlier = find(dataset.getResends(), index);
            if (earlier.isPresent() || (hasSent(feed) && (dataset.getStreamed() || feed.getRestored()))) {
                Resends.Awaited.Builder awaited = resends.addFeedsBuilder().setFeed(index);
                earlier.ifPresent(awaited::mergeFrom);
                if (feed.hasRun() && feed.getRun().getNumber() >= awaited.getRun()) {
                    awaited.setRun(feed.getRun().getNumber()).setRecord(RunHistory.recordOf(feed));
                }
                if (FileRuns.isOfFiles(feed)
                        && earlier.map(before -> !hasGoal(before)).orElse(FileRuns.isUnnumbered(feed))) {
                    awaited.setUntilTold(true);
                }
                if (earlier.isEmpty()) {
                    awaited.addAllInputs(feed.getInputsList());
                }
            }
        }
        return resends;
    }

    /**
     * What a restore awaits once it knows its backup's feeds.
     *
     * @param sentThere the feeds of the backup's dataset, if that is another
     */
    static Optional<Resends> atLoad(DatasetOrBuilder held, List<Feed> planned, List<SentFeed> sentThere) {
        if (!held.getRestore().hasResends()) {
            return Optional.empty();
        }
        Resends atHold = held.getRestore().getResends();
        Resends.Builder resends = atHold.toBuilder().clearFeeds();
        for (int index = 0; index < planned.size(); index++) {
            Feed feed = planned.get(index);
            Optional<Resends.Awaited> own = find(atHold, index);
            Optional<SentFeed> there = sentThere.stream()
                    .filter(sent -> sent.getName().equals(feed.getName()))
                    .findAny();
            if (there.isPresent()) {
                Resends.Awaited.Builder awaited = awaitedFrom(there.get(), index, feed);
                own.filter(here -> here.hasRecord()
                                && here.getRecord().getNumber()
                                        >= awaited.getRecord().getNumber())
                        .ifPresent(here -> awaited.setRecord(here.getRecord()));
                resends.addFeeds(awaited);
            } else if (hasSent(feed)
                    && (own.isEmpty() || feed.getBackupDataset() != held.getId() || isAhead(feed, own.get()))) {
                resends.addFeedsBuilder().setFeed(index).setUntilTold(FileRuns.isOfFiles(feed));
            } else {
                own.filter(awaited -> !hasFinished(feed, awaited) && !hasOldInputs(feed, held, awaited))
                        .ifPresent(resends::addFeeds);
            }
        }
        return unlessEmpty(resends);
    }

    /** The other dataset may take further runs, so its record gives their order but not their end. */
    private static Resends.Awaited.Builder awaitedFrom(SentFeed sent, int index, Feed planned) {
        Resends.Awaited.Builder awaited = Resends.Awaited.newBuilder()
                .setFeed(index)
                .setUntilTold(sent.getOfFiles() || FileRuns.isOfFiles(planned))
                .setSource(hasSent(planned) ? "" : sent.getSource());
        return sent.hasRecord() ? awaited.setRecord(sent.getRecord()) : awaited;
    }

    /** Before a feed is stored. A topic's default consumer group, and so its feed's name, changes with the dataset. */
    static void passOn(Dataset.Builder dataset, int index, Feed feed) {
        if (!feed.getSource().isEmpty() && dataset.hasResends() && !awaits(dataset, index)) {
            dataset.getResendsBuilder().getFeedsBuilderList().stream()
                    .filter(awaited -> awaited.getSource().equals(feed.getSource())
                            && !hasSent(dataset.getFeeds(awaited.getFeed())))
                    .findFirst()
                    .ifPresent(awaited -> awaited.setFeed(index).clearSource());
        }
    }

    /** Whether the backup has a run that the dataset's record has given up, so that the record doesn't say how far the feed had come. */
    private static boolean isAhead(Feed planned, Resends.Awaited awaited) {
        return planned.hasRun() && hasGoal(awaited) && planned.getRun().getNumber() > awaited.getRun();
    }

    /** Whether the backup has all that a feed of files had before release 0.6.0 numbered the runs. */
    private static boolean hasOldInputs(Feed planned, DatasetOrBuilder held, Resends.Awaited awaited) {
        Feed own = held.getFeeds(awaited.getFeed());
        return FileRuns.isUnnumbered(own)
                && !awaits(held, awaited.getFeed())
                && !planned.getUnfinished()
                && planned.getInputsList().equals(own.getInputsList());
    }

    private static boolean hasFinished(Feed feed, Resends.Awaited awaited) {
        return hasGoal(awaited)
                && feed.hasRun()
                && !feed.getUnfinished()
                && feed.getRun().getNumber() >= awaited.getRun();
    }

    /** Throws if an awaited feed of files has not had this run before the restore or the loss. It would shut the missing runs out. */
    public static void requireMissing(DatasetOrBuilder dataset, int index, long run) {
        OptionalLong goal = goal(dataset, index);
        if (goal.isPresent() && run > goal.getAsLong()) {
            Feed feed = dataset.getFeeds(index);
            String first = feed.hasRun() && feed.getRun().getNumber() < goal.getAsLong() && !feed.getUnfinished()
                    ? " after run " + feed.getRun().getNumber()
                    : "";
            throw Rejections.conflict("The feed " + feed.getName() + " has not finished run " + goal.getAsLong()
                    + " since a restore or a loss, and run " + run
                    + " would shut the missing runs out. First write those" + first
                    + " again, in their order. To go on without them, run " + caughtUpCommand(dataset, feed.getName()));
        }
    }

    /** Throws while feeds are awaited. Their marks are behind what they had sent, so a backup that came without marks would get those messages twice. */
    static void requireFeedsMayStay(DatasetOrBuilder dataset) {
        if (dataset.getResends().getFeedsCount() > 0) {
            throw Rejections.conflict("A restore or a loss has set feeds of "
                    + dataset.getSpec().getName()
                    + " back, and they would send messages again that this backup may have: "
                    + dataset.getResends().getFeedsList().stream()
                            .map(awaited ->
                                    FeedRules.at(dataset, awaited.getFeed()).getName())
                            .collect(joining(", "))
                    + ". Nothing was changed. Restore without --leave-feeds, or first let them catch up");
        }
    }

    /** Throws if the change lets a feed send a new input, which old messages could undo, or which would shut those out. */
    static void requireOpenFor(DatasetOrBuilder dataset, int index, Feed before, Feed after) {
        boolean begins = FileRuns.isOfFiles(after)
                ? after.getRun().getNumber() != before.getRun().getNumber() || after.hasRun() != before.hasRun()
                : before.getRounds() == 0 && after.getRounds() > 0;
        if (!begins || dataset.getResends().getFeedsCount() == 0) {
            return;
        }
        if (!awaits(dataset, index)) {
            refusalOfWrites(dataset).ifPresent(refusal -> {
                throw refusal;
            });
        } else if (after.hasRun()) {
            requireMissing(dataset, index, after.getRun().getNumber());
            requireOrderChecked(dataset, index, before, after.getRun());
        }
    }

    /** The command of release 0.6.0 doesn't check a new run against the missing ones, and has no way to confirm one. */
    private static void requireOrderChecked(DatasetOrBuilder dataset, int index, Feed before, Feed.Run run) {
        RunHistory history = history(dataset, index, before);
        long last = before.hasRun() ? before.getRun().getNumber() : RunHistory.START;
        if (RunHistory.hasOnlyPrevious(run)
                && (!history.areNeighbours(last, run.getNumber())
                        || history.hadOtherInput(run.getNumber(), run.getChecksum()))) {
            throw Rejections.conflict(
                    "Run " + run.getNumber() + " may not be what the feed " + before.getName()
                            + " lacks next since a restore or a loss. Write it with the `tarn` of this release, which checks that");
        }
    }

    /** After a feed has been stored, or has said that it has caught up. */
    static void follow(Dataset.Builder dataset, int index, boolean saysCaughtUp) {
        Feed feed = FeedRules.at(dataset, index);
        find(dataset.getResends(), index)
                .filter(awaited -> saysCaughtUp
                        || feed.getName().isEmpty()
                        || (hasFinished(feed, awaited)
                                && feed.getRun().getGeneration() == FeedRules.generation(dataset)))
                .ifPresent(awaited -> dataset.getResendsBuilder()
                        .removeFeeds(dataset.getResends().getFeedsList().indexOf(awaited)));
    }

    static void end(Dataset.Builder dataset, EndResends end) {
        if (isDue(dataset) && dataset.getResends().getId() == end.getId()) {
            dataset.clearResends().clearResentBelow().addAllResentBelow(end.getCutList());
        }
    }

    /** For a push or a patch that is no restore's. */
    static void requireAfterResends(DatasetOrBuilder dataset, List<Long> cut) {
        if (isClosed(dataset)) {
            throw Rejections.conflict(explain(dataset));
        }
        if (IntStream.range(0, dataset.getResentBelowCount()).anyMatch(i -> cut.get(i) < dataset.getResentBelow(i))) {
            String name = dataset.getSpec().getName();
            throw Rejections.conflict("The data is from before the feeds of " + name
                    + " had caught up after a restore or a loss, so their old messages would count on top of it. Nothing was changed. Run `tarn cut "
                    + name + "`, read the inputs again, and give that cut to --as-of");
        }
    }

    private static Optional<Resends.Awaited> find(Resends resends, int feed) {
        return resends.getFeedsList().stream()
                .filter(awaited -> awaited.getFeed() == feed)
                .findAny();
    }

    private static Optional<Resends> unlessEmpty(Resends.Builder resends) {
        return Optional.of(resends.build()).filter(built -> built.getFeedsCount() > 0);
    }
}
