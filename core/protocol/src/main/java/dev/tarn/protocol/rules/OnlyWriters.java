package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Push;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.States;
import java.util.List;
import java.util.function.Predicate;

/**
 * Records whether all rows of an ordered dataset came from one topic. A tombstone doesn't say when its delete was, so only its
 * topic's order can place it among rows. Any other row may be newer than the delete, though it is older than the message.
 */
public final class OnlyWriters {
    private OnlyWriters() {}

    /** If so, any other writer must make itself known before it puts or sets. */
    public static boolean exist(DatasetOrBuilder dataset) {
        return !dataset.getSpec().getOrderBy().isEmpty()
                && dataset.getFeedsList().stream().anyMatch(Feed::getOnlyWriter);
    }

    /** Tombstones that are saved already would count on top of the push too. */
    public static void requireNoTombstones(DatasetOrBuilder dataset, Push push, Confirmed confirmed) {
        if (PushKind.of(push).makesVersion()
                && !push.getOfRestore()
                && !confirmed.has(Check.TOMBSTONE_TIMES)
                && dataset.getFeedsList().stream().anyMatch(Feed::getUnvouchedTombstones)) {
            throw Rejections.conflict(
                    "A topic has been the only writer of " + dataset.getSpec().getName()
                            + ", and its tombstones have no value in '"
                            + dataset.getSpec().getOrderBy()
                            + "'. One that was sent late would delete a newer row of this push. If tombstones carry the times of their deletes,"
                            + " or the topic also gets every row that is made again, add "
                            + Check.TOMBSTONE_TIMES.flag()
                            + " to `tarn ingest`, and push once with " + Check.TOMBSTONE_TIMES.flagOrSparkOption()
                            + ". Otherwise send deletes as rows for --delete-if, and confirm a push that is newer than the last tombstone's write");
        }
    }

    /** A restore has given its paused feeds what the backup says of them. */
    static void notePush(Dataset.Builder dataset, Push push, Confirmed confirmed) {
        requireNoTombstones(dataset, push, confirmed);
        if (PushKind.of(push).makesVersion()) {
            end(dataset, feed -> !(push.getOfRestore() && feed.getPaused()));
        }
    }

    static Dataset.Builder notePlainRows(Dataset.Builder dataset, Command command) {
        end(dataset, feed -> command.getPlainRows());
        return dataset;
    }

    /** A command registers its feed before it may be refused, and an unnamed input says for itself whether it sets fields. */
    static void noteFeed(Dataset.Builder dataset, Feed writer) {
        if (hasBegun(writer)) {
            end(dataset, feed -> !origin(feed).equals(origin(writer)));
        }
    }

    /** A feed as it is to be stored. Only a restore can say that it is the only writer. */
    static Feed settle(ClusterStateOrBuilder state, DatasetOrBuilder dataset, Feed now, Feed asked) {
        if (!States.inFormat(state, 5) || dataset.getSpec().getOrderBy().isEmpty() || asked.getPaused()) {
            return asked;
        }
        Feed.Builder feed = asked.toBuilder().setOnlyWriter(now.getOnlyWriter());
        boolean hadTombstones = now.getUnvouchedTombstones();
        if (asked.getName().isEmpty()) {
            // The topic may be read again under a new feed.
            feed.setSource(now.getOnlyWriter() ? now.getSource() : "");
        } else if (now.getName().isEmpty()) {
            List<Feed> earlier = dataset.getFeedsList().stream()
                    .filter(other -> other.getOnlyWriter() && origin(other).equals(origin(asked)))
                    .toList();
            feed.setOnlyWriter(!origin(asked).isEmpty() && (!earlier.isEmpty() || hasNoWriter(dataset)));
            hadTombstones = earlier.stream().anyMatch(Feed::getUnvouchedTombstones);
        }
        return feed.setUnvouchedTombstones(feed.getOnlyWriter() && (hadTombstones || asked.getUnvouchedTombstones()))
                .build();
    }

    private static boolean hasNoWriter(DatasetOrBuilder dataset) {
        return States.neverLoaded(dataset) && dataset.getFeedsList().stream().noneMatch(OnlyWriters::hasBegun);
    }

    private static boolean hasBegun(Feed feed) {
        return !FeedRules.isUnnamed(feed)
                && (feed.getRounds() > 0 || feed.getInputsCount() > 0 || feed.getReplayFromCount() > 0);
    }

    private static void end(Dataset.Builder dataset, Predicate<Feed> which) {
        for (int index = 0; index < dataset.getFeedsCount(); index++) {
            Feed feed = dataset.getFeeds(index);
            if (feed.getOnlyWriter() && which.test(feed)) {
                dataset.setFeeds(index, feed.toBuilder().clearOnlyWriter().clearUnvouchedTombstones());
            }
        }
    }

    /** The same for all groups and rules that read one topic, and empty for other feeds. */
    private static String origin(Feed feed) {
        return feed.getSource().substring(0, feed.getSource().indexOf('/') + 1);
    }
}
