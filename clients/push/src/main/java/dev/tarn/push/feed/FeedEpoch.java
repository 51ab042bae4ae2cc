package dev.tarn.push.feed;

import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.Admin;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.FeedOrBuilder;
import dev.tarn.proto.PutFeed;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.ResendRules;
import dev.tarn.protocol.rules.RestoreRules;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A feed as its sender found it in the control state.
 *
 * @param generation see {@link FeedRules#generation}
 */
public record FeedEpoch(int index, Feed feed, long generation) {
    private static final Duration RESTORE_PATIENCE = Duration.ofSeconds(90);
    private static final Duration OPENING_PATIENCE = Duration.ofSeconds(30);

    /** A feed as it is to be, and its index. */
    public record Placed(int index, Feed.Builder feed) {}

    /** Finds or creates a feed, and changes it. The change runs again if another came first. Blocks. */
    public static FeedEpoch open(Admin admin, Dataset known, String name, Consumer<Feed.Builder> change) {
        return put(admin, known, dataset -> {
            int index = indexFor(dataset, name);
            Feed before = FeedRules.at(dataset, index);
            Feed.Builder after = before.getName().isEmpty()
                    ? Feed.newBuilder().setName(name).setEpoch(before.getEpoch() + 1)
                    : before.toBuilder();
            change.accept(after);
            return new Placed(index, after);
        });
    }

    /** Changes this feed, unless its epoch has ended, and returns what is in its place. Blocks. */
    public Feed change(Admin admin, Dataset known, Consumer<Feed.Builder> change) {
        return put(admin, known, dataset -> {
                    Feed.Builder now = FeedRules.at(dataset, index).toBuilder();
                    if (now.getEpoch() == epoch() && now.getName().equals(feed.getName())) {
                        change.accept(now);
                    }
                    return new Placed(index, now);
                })
                .feed();
    }

    /** Says that the feed has sent again all that a restore or a loss took back, unless its epoch or generation has ended. Blocks. */
    public void reportCaughtUp(Admin admin, Dataset known) {
        for (Dataset now = current(admin, known); ResendRules.awaits(now, index) && holdsIn(now); ) {
            Feed same = now.getFeeds(index);
            try {
                submit(
                        admin,
                        now,
                        PutFeed.newBuilder()
                                .setIndex(index)
                                .setBefore(same)
                                .setAfter(same)
                                .setCaughtUp(true));
            } catch (TarnException e) {
                if (e.code() != ErrorCode.CONFLICT) {
                    throw e;
                }
            }
            now = current(admin, known);
        }
        outwaitOpening(admin, known);
    }

    /** After the last feed has caught up, a controller needs a moment to open the dataset. Blocks. */
    public static void outwaitOpening(Admin admin, Dataset known) {
        await(admin.awaitState(
                        state -> States.dataset(state, known.getId())
                                .filter(ResendRules::isDue)
                                .isEmpty(),
                        OPENING_PATIENCE)
                .exceptionally(stillClosed -> admin.state()));
    }

    /** Stores a feed. The function runs again if another change came first. Blocks. */
    public static FeedEpoch put(Admin admin, Dataset known, Function<Dataset, Placed> place) {
        for (Dataset dataset = current(admin, known); ; ) {
            if (dataset.getLossUnmarked()) {
                throw new TarnException(
                        ErrorCode.UNAVAILABLE,
                        "The controllers are still finding out what "
                                + dataset.getSpec().getName() + " has lost");
            }
            Placed placed = place.apply(dataset);
            int index = placed.index;
            Feed before = FeedRules.at(dataset, index);
            Feed.Builder after = placed.feed;
            if (after.getPaused() || RestoreRules.holdsFeeds(dataset)) {
                throw waitsForRestore(dataset);
            }
            if (after.getEpoch() != before.getEpoch()) {
                after.clearMarksFrom();
            }
            if (after.getEpoch() != before.getEpoch() && after.getTrust() != Feed.Trust.LOST) {
                after.setTrust(FeedRules.trustOfNewEpoch(admin.state(), dataset));
            }
            try {
                if (!after.build().equals(before)) {
                    replace(admin, dataset, index, after.build());
                }
                return new FeedEpoch(index, after.build(), FeedRules.generation(dataset));
            } catch (TarnException e) {
                Dataset tried = dataset;
                dataset = e.code() == ErrorCode.CONFLICT ? current(admin, known) : tried;
                if (dataset.getFeedsList().equals(tried.getFeedsList())) {
                    throw e;
                }
            }
        }
    }

    /** For a command that would otherwise fail at once. It waits for as long as the controllers need to undo a restore that has died. */
    public static void outwaitRestore(Admin admin, Dataset known, Consumer<String> notes) {
        if (RestoreRules.holdsFeeds(current(admin, known))) {
            notes.accept(waitsForRestore(current(admin, known)).getMessage() + ".");
            await(admin.awaitState(
                            state -> States.dataset(state, known.getId())
                                    .filter(RestoreRules::holdsFeeds)
                                    .isEmpty(),
                            RESTORE_PATIENCE)
                    .exceptionally(stillRunning -> admin.state()));
        }
    }

    public static TarnException waitsForRestore(Dataset dataset) {
        return new TarnException(
                ErrorCode.UNAVAILABLE,
                "The feed waits for a restore of " + dataset.getSpec().getName()
                        + (dataset.hasRestore()
                                ? ""
                                : ", which an earlier release left unfinished. Run `tarn restore` again"));
    }

    /** Throws CONFLICT unless the feed at that index is still as the given dataset has it. Blocks. */
    public static void replace(Admin admin, Dataset dataset, int index, Feed after) {
        submit(
                admin,
                dataset,
                PutFeed.newBuilder()
                        .setIndex(index)
                        .setBefore(FeedRules.at(dataset, index))
                        .setAfter(after));
    }

    private static void submit(Admin admin, Dataset dataset, PutFeed.Builder put) {
        await(admin.submit(Command.newBuilder()
                .setDataset(dataset.getSpec().getName())
                .setDatasetId(dataset.getId())
                .setPutFeed(put)
                .build()));
    }

    /** Makes all of the feed's messages count again, and ends the epoch of its running senders. */
    public static Feed.Builder nextEpoch(Feed.Builder feed) {
        Feed last = feed.build();
        feed.clear();
        if (last.hasCompacted()) {
            feed.setCompacted(last.getCompacted());
        }
        return feed.setName(last.getName())
                .setSource(last.getSource())
                .setDeleteFlag(last.getDeleteFlag())
                .setForeignKeys(last.getForeignKeys())
                .setPaused(last.getPaused())
                .addAllEarlierReplays(Replays.of(last))
                .setEpoch(last.getEpoch() + 1);
    }

    /** By the controllers' word. Blocks. */
    public static Dataset current(Admin admin, Dataset known) {
        await(admin.describe(known.getSpec().getName()));
        return States.requireDataset(admin.state(), known.getSpec().getName(), known.getId());
    }

    public long epoch() {
        return feed.getEpoch();
    }

    /** Whether this epoch has the marks of that one: it is the same, or only undone restores lie between. */
    public boolean continues(int feedIndex, long earlier) {
        return feedIndex == index && earlier >= FeedRules.firstEpoch(index, feed) && earlier <= epoch();
    }

    /** Whether a sender must ask for its {@link FeedMarks} before it sends anything a second time. */
    public boolean mayLackMarks() {
        return mayLackMarks(feed, generation);
    }

    static boolean mayLackMarks(FeedOrBuilder feed, long generation) {
        // A loss may have taken the marks with which a restore began the epoch.
        return (feed.hasMarksFrom() && generation > 0)
                || (feed.getTrust() != Feed.Trust.WHOLE
                        && (feed.getTrust() != Feed.Trust.UNRECORDED || generation > 0));
    }

    /** If not, writes that the log has acknowledged since may not have counted. */
    public boolean holdsIn(Dataset dataset) {
        Feed now = FeedRules.at(dataset, index);
        return FeedRules.generation(dataset) == generation
                && now.getEpoch() == epoch()
                && now.getName().equals(feed.getName());
    }

    /** A forgotten feed's index is taken last, since that silences any sender that it still has. */
    public static int indexFor(DatasetOrBuilder dataset, String name) {
        if (name.isEmpty()) {
            throw new TarnException(ErrorCode.INVALID, "A feed's name can't be empty");
        }
        int index = FeedRules.indexOf(dataset, name);
        if (index < 0) {
            index = dataset.getFeedsCount() < FeedRules.MOST_FEEDS
                    ? dataset.getFeedsCount()
                    : FeedRules.indexOf(dataset, "");
        }
        if (index < 0) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "A dataset can have " + FeedRules.MOST_FEEDS
                            + " feeds. Give up one that has ended, with `tarn feeds "
                            + dataset.getSpec().getName() + " --forget FEED`");
        }
        return index;
    }
}
