package dev.tarn.input.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.FileRuns;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FeedEpoch;
import dev.tarn.push.feed.FeedMarks;
import dev.tarn.push.feed.Replays;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a dataset's feeds a process continues. A feed's name has its consumer group, which changes with the dataset or by the user's
 * choice. So a restored feed passes to the first group that reads the same topic by the same rules.
 *
 * @param source see {@link Feed#getSource}
 * @param defaultNames those that the topic's default groups give, by which a feed of release 0.4.0 is known. Its rules
 *     are not, so it passes only from one dataset's default group to another's
 */
record FeedIdentity(String topic, String name, String source, Supplier<List<String>> defaultNames) {
    static final Pattern DEFAULT_GROUP = Pattern.compile("tarn-.+-[0-9a-f]{8,16}");

    static FeedIdentity of(SourceTopic topic, Ingest.Options options) {
        String prefix = options.topic() + "@";
        return new FeedIdentity(
                options.topic(),
                prefix + topic.feedName(),
                topic.sourceName() + "/"
                        + Note.text(KeyHash.of(options.rules().text().getBytes(UTF_8))),
                options.consumer().containsKey(ConsumerConfig.GROUP_ID_CONFIG)
                        ? List::of
                        : Suppliers.memoize(() -> topic.groups(DEFAULT_GROUP).stream()
                                .map(group -> prefix + topic.feedName(group))
                                .toList()));
    }

    /**
     * Gives this name to the restored feed that it continues, and returns whether there was one. Blocks.
     *
     * @param replayFrom as the user gave it
     */
    boolean takeOver(Admin admin, Dataset known, @Nullable List<Long> replayFrom) {
        Dataset dataset = FeedEpoch.current(admin, known);
        if (replayFrom == null
                || dataset.getFeedsList().stream().anyMatch(feed -> Replays.hasBegun(feed, replayFrom))) {
            refuseRestoreOfLastRelease(
                    dataset, own -> FeedMarks.ask(admin, known, own).highest().isEmpty());
        }
        while (true) {
            Optional<Feed> found = predecessor(dataset, replayFrom);
            if (found.isEmpty()) {
                return false;
            }
            Dataset tried = dataset;
            try {
                rename(admin, dataset, found.get());
                return true;
            } catch (TarnException e) {
                dataset = e.code() == ErrorCode.CONFLICT ? FeedEpoch.current(admin, known) : tried;
                if (dataset.getFeedsList().equals(tried.getFeedsList())) {
                    throw e;
                }
            }
        }
    }

    /** A restore by release 0.4.0 set a feed that its backup lacked back to the topic's start, though another group's may have had the messages. */
    void refuseRestoreOfLastRelease(Dataset dataset, Predicate<FeedEpoch> hasSentNothing) {
        List<Feed> restored = dataset.getFeedsList().stream()
                .filter(feed ->
                        feed.getName().startsWith(topic + "@") && feed.getRestored() && !feed.hasBackupDataset())
                .toList();
        int index = FeedRules.indexOf(dataset, name);
        if (restored.stream().anyMatch(feed -> feed.getName().equals(name) && feed.getBackupEpoch() == 0)
                && restored.stream().anyMatch(feed -> feed.getBackupEpoch() != 0)
                && hasSentNothing.test(new FeedEpoch(index, dataset.getFeeds(index), FeedRules.generation(dataset)))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Release 0.4.0 restored a backup that has messages of " + topic
                            + " from another consumer group, so they could count twice. Run `tarn restore` again with this release, or give --replay-from the first offsets that the backup lacks");
        }
    }

    private void rename(Admin admin, Dataset dataset, Feed restored) {
        // This group's notes say nothing of the backup's rounds.
        Feed.Builder renamed = restored.toBuilder()
                .setName(name)
                .setSource(source)
                .setBackupDataset(0)
                .setFormerName(restored.getName());
        int index = FeedRules.indexOf(dataset, name);
        if (index >= 0) {
            Feed own = dataset.getFeeds(index);
            renamed.clearEarlierReplays().addAllEarlierReplays(Replays.of(restored, own));
            FeedEpoch.replace(
                    admin,
                    dataset,
                    index,
                    Feed.newBuilder().setEpoch(own.getEpoch()).build());
        }
        FeedEpoch.replace(admin, dataset, FeedRules.indexOf(dataset, restored.getName()), renamed.build());
    }

    /** Throws if the backup may have this feed's messages under another name, and doesn't say so for certain. */
    Optional<Feed> predecessor(Dataset dataset, @Nullable List<Long> replayFrom) {
        List<Feed> ofTopic = dataset.getFeedsList().stream()
                .filter(feed -> feed.getName().startsWith(topic + "@") && !FileRuns.isOfFiles(feed))
                .toList();
        Feed own = ofTopic.stream()
                .filter(feed -> feed.getName().equals(name))
                .findAny()
                .orElse(null);
        boolean replays = replayFrom != null && ofTopic.stream().noneMatch(feed -> Replays.hasBegun(feed, replayFrom));
        if (own == null
                && !replays
                && ofTopic.stream().anyMatch(feed -> feed.getFormerName().equals(name))) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Another consumer group has gone on with this one's feed of " + topic + " since "
                            + dataset.getSpec().getName()
                            + " was restored, so this one's offsets no longer hold. Use that group. Or stop it, and give its offsets to --replay-from");
        }
        if (own != null && !(isUnclaimed(own) && own.getBackupEpoch() == 0)) {
            return Optional.empty();
        }
        if (ofTopic.stream().anyMatch(Feed::getPaused)) {
            if (replays) {
                return Optional.empty();
            }
            throw FeedEpoch.waitsForRestore(dataset);
        }
        // A backup also has the groups that ended long ago, and only a running one is known to be the last.
        boolean isRunning = ofTopic.stream()
                .anyMatch(feed -> !isUnclaimed(feed) && feed.getSource().equals(source));
        if (isRunning && own == null) {
            return Optional.empty();
        }
        List<Feed> candidates = ofTopic.stream()
                .filter(feed -> feed.getRestored() && feed.getBackupEpoch() != 0)
                .filter(feed -> feed.getUnclaimed() || feed.getSource().equals(source))
                .toList();
        List<Feed> alike = candidates.stream()
                .filter(feed -> feed.getSource().isEmpty() || feed.getSource().equals(source))
                .toList();
        // A later push may have the messages since the backup.
        boolean isServed = States.pushBeneath(
                        dataset, States.currentVersion(dataset).getPushId())
                .filter(Push::getOfRestore)
                .isPresent();
        if (isServed && !isRunning && alike.size() == 1 && hasSameSource(alike.getFirst())) {
            return Optional.of(alike.getFirst());
        }
        if (candidates.isEmpty() || replays) {
            return Optional.empty();
        }
        throw new TarnException(
                ErrorCode.CONFLICT,
                "The restored backup has messages of a topic named " + topic + ", from "
                        + String.join(" and ", Lists.transform(candidates, Feed::getName))
                        + ". Nothing shows that this command goes on from there, so they could count twice. To go on where the backup ends, run once with"
                        + " the options of that time, or, if the dataset has kept its name, give the consumer group of that time as group.id. To start elsewhere, give --replay-from new offsets. If this is another"
                        + " feed, start it after the backup's, or give that up with `tarn feeds "
                        + dataset.getSpec().getName() + " --forget FEED`");
    }

    private boolean hasSameSource(Feed feed) {
        return feed.getSource().isEmpty()
                ? defaultNames.get().contains(feed.getName())
                : feed.getSource().equals(source);
    }

    private static boolean isUnclaimed(Feed feed) {
        return feed.getRestored() && feed.getUnclaimed();
    }
}
