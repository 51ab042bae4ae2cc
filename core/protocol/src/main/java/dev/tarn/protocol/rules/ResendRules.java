package dev.tarn.protocol.rules;

import static java.util.stream.Collectors.joining;

import dev.tarn.proto.BeginRestore;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.EndResends;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Resends;
import dev.tarn.proto.StreamRecordOrBuilder;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A restore or an accepted loss makes feeds send messages again, and those belong before all later writes. So until the feeds have caught up, the
 * dataset takes nothing but their messages. See journal/resends.md.
 *
 * <ol>
 *   <li>A restore awaits each feed that has sent anything, by the dataset's record or by the backup's. Its push lets go of the feeds of files
 *       whose runs the backup is known to have. A loss awaits all of the dataset's feeds.
 *   <li>A feed of files has caught up when it has finished its highest run again, or a later run. Only the dataset that the backup was made
 *       of knows that run, so in any other the user says so. A topic's feed or a query says so itself.
 *   <li>A controller then takes a cut, and opens the dataset. No later push or patch may have an earlier cut.
 * </ol>
 */
public final class ResendRules {
    private ResendRules() {}

    public static boolean awaits(DatasetOrBuilder dataset, int feed) {
        return find(dataset.getResends(), feed).isPresent();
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
                .map(awaited -> nameOf(dataset, awaited) + goalOf(awaited))
                .collect(joining(", "));
        return refused
                + " until these feeds have caught up after a restore or a loss, since their old messages would land on top: "
                + feeds + ". Run them. For a feed that will send no more old messages, run `tarn feeds " + name
                + " --caught-up " + asShellWord(nameOf(dataset, resends.getFeeds(0))) + "`";
    }

    private static String goalOf(Resends.Awaited awaited) {
        if (awaited.getUntilTold()) {
            return " (each run since the backup, and then --caught-up)";
        }
        return awaited.hasRun() ? " (to run " + awaited.getRun() + ")" : "";
    }

    private static String asShellWord(String text) {
        return text.matches("[\\w@%+=:,./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
    }

    private static String nameOf(DatasetOrBuilder dataset, Resends.Awaited awaited) {
        List<Feed> planned = dataset.getRestore().getFeedsList();
        return (awaited.getFeed() < planned.size()
                        ? planned.get(awaited.getFeed())
                        : FeedRules.at(dataset, awaited.getFeed()))
                .getName();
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
    private static Resends.Builder ownFeeds(DatasetOrBuilder dataset) {
        Resends.Builder resends = Resends.newBuilder();
        for (int index = 0; index < dataset.getFeedsCount(); index++) {
            Feed feed = dataset.getFeeds(index);
            Optional<Resends.Awaited> earlier = find(dataset.getResends(), index);
            if (earlier.isPresent() || (hasSent(feed) && (dataset.getStreamed() || feed.getRestored()))) {
                Resends.Awaited.Builder awaited = resends.addFeedsBuilder().setFeed(index);
                earlier.ifPresent(awaited::mergeFrom);
                if (feed.hasRun()) {
                    awaited.setRun(Math.max(awaited.getRun(), feed.getRun().getNumber()));
                }
            }
        }
        return resends;
    }

    /** What a restore awaits once it knows its backup's feeds. */
    static Optional<Resends> atLoad(DatasetOrBuilder held, List<Feed> planned) {
        if (!held.getRestore().hasResends()) {
            return Optional.empty();
        }
        Resends atHold = held.getRestore().getResends();
        Resends.Builder resends = atHold.toBuilder().clearFeeds();
        for (int index = 0; index < planned.size(); index++) {
            Feed feed = planned.get(index);
            Optional<Resends.Awaited> own = find(atHold, index);
            if (hasSent(feed) && (own.isEmpty() || feed.getBackupDataset() != held.getId())) {
                resends.addFeedsBuilder().setFeed(index).setUntilTold(FileRuns.isOfFiles(feed));
            } else {
                own.filter(awaited -> !hasFinished(feed, awaited) && !hasOldInputs(feed, held, awaited))
                        .ifPresent(resends::addFeeds);
            }
        }
        return unlessEmpty(resends);
    }

    /** Whether the backup has all that a feed of files had before release 0.6.0 numbered the runs. */
    private static boolean hasOldInputs(Feed planned, DatasetOrBuilder held, Resends.Awaited awaited) {
        return !awaited.hasRun()
                && !awaits(held, awaited.getFeed())
                && planned.getInputsCount() > 0
                && !planned.getUnfinished()
                && planned.getInputsList()
                        .equals(held.getFeeds(awaited.getFeed()).getInputsList());
    }

    private static boolean hasFinished(Feed feed, Resends.Awaited awaited) {
        return !awaited.getUntilTold()
                && feed.hasRun()
                && !feed.getUnfinished()
                && feed.getRun().getNumber() >= awaited.getRun();
    }

    /** Throws if the change lets a feed that isn't awaited send a new input, which old messages could then undo. */
    static void requireOpenFor(DatasetOrBuilder dataset, int index, Feed before, Feed after) {
        boolean begins = FileRuns.isOfFiles(after)
                ? after.getRun().getNumber() != before.getRun().getNumber() || after.hasRun() != before.hasRun()
                : before.getRounds() == 0 && after.getRounds() > 0;
        if (begins && !awaits(dataset, index) && dataset.getResends().getFeedsCount() > 0) {
            refusalOfWrites(dataset).ifPresent(refusal -> {
                throw refusal;
            });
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
