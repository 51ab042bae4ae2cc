package dev.tarn.push.feed;

import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.rules.FeedRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Unnamed inputs may come and go while a backup's partitions are saved one after another. Each such input gets a feed of its own
 * in all of them, and counts as unfinished, so that a rerun after the restore sends just the rows that the backup lacks.
 */
final class PassingInputs {
    /** A restore also needs room for the feeds that the dataset has by then. */
    private static final int MOST_FEEDS = FeedRules.MOST_FEEDS / 2;

    private PassingInputs() {}

    /** Their feeds still differ if there were too many such inputs, or any other changes. */
    static List<KeptMarks> align(List<KeptMarks> saved) {
        List<KeptMarks.Builder> partitions =
                saved.stream().map(KeptMarks::toBuilder).toList();
        int places = saved.stream().mapToInt(KeptMarks::getFeedsCount).max().orElse(0);
        Map<Integer, List<Feed>> displaced = new TreeMap<>();
        for (int index = 0; index < places; index++) {
            List<Feed> seen = seenAt(saved, index);
            Feed first = seen.get(0);
            Feed last = seen.get(seen.size() - 1);
            if (!FeedRules.isUnnamed(last) || !(first.getName().isEmpty() || FeedRules.isUnnamed(first))) {
                if (first.getEpoch() != last.getEpoch()) {
                    return saved;
                }
                continue;
            }
            boolean isWhole =
                    first.getEpoch() == last.getEpoch() && seen.stream().noneMatch(Feed::getUnfinished);
            for (KeptMarks.Builder partition : partitions) {
                (index < partition.getFeedsCount() ? partition.getFeedsBuilder(index) : partition.addFeedsBuilder())
                        .clear()
                        .mergeFrom(last)
                        .setUnfinished(!isWhole);
            }
            displaced.put(index, between(first, last));
        }
        displaced.forEach((index, inputs) ->
                inputs.forEach(input -> partitions.forEach(partition -> add(partition, index, input))));
        return partitions.stream().allMatch(PassingInputs::isSound)
                ? partitions.stream().map(KeptMarks.Builder::build).toList()
                : saved;
    }

    /** In the order in which they were saved. */
    private static List<Feed> seenAt(List<KeptMarks> partitions, int index) {
        return partitions.stream()
                .map(kept -> index < kept.getFeedsCount() ? kept.getFeeds(index) : Feed.getDefaultInstance())
                .sorted(Comparator.comparingLong(Feed::getEpoch).thenComparing(feed -> !feed.getUnfinished()))
                .toList();
    }

    /** Each input that takes a place has the next epoch, and adds its fingerprint to those of the earlier ones. */
    private static List<Feed> between(Feed first, Feed last) {
        List<Feed> inputs = new ArrayList<>();
        long lowest = first.getEpoch() + (first.getUnfinished() ? 0 : 1);
        for (int back = 1; last.getEpoch() - back >= lowest && back < last.getInputsCount(); back++) {
            long fingerprint = last.getInputs(last.getInputsCount() - 1 - back);
            inputs.add(last.toBuilder()
                    .setName(FeedRules.UNNAMED + HexFormat.of().toHexDigits(fingerprint))
                    .setEpoch(last.getEpoch() - back)
                    .clearInputs()
                    .addInputs(fingerprint)
                    .setUnfinished(true)
                    .build());
        }
        return inputs;
    }

    /** An input loses its place only once it has finished, so a partition with a later one's mark has all of it. */
    private static void add(KeptMarks.Builder partition, int index, Feed input) {
        for (Mark mark : List.copyOf(partition.getMarks().getMarksList())) {
            if (mark.getFeed() == index && mark.getEpoch() >= input.getEpoch()) {
                Mark.Builder own =
                        mark.toBuilder().setFeed(partition.getFeedsCount()).setEpoch(input.getEpoch());
                partition
                        .getMarksBuilder()
                        .addMarks(mark.getEpoch() == input.getEpoch() ? own : own.setPosition(0, Long.MAX_VALUE));
            }
        }
        partition.addFeeds(input);
    }

    private static boolean isSound(KeptMarks.Builder partition) {
        List<String> names = partition.getFeedsList().stream()
                .map(Feed::getName)
                .filter(name -> !name.isEmpty())
                .toList();
        return names.size() <= MOST_FEEDS && Set.copyOf(names).size() == names.size();
    }
}
