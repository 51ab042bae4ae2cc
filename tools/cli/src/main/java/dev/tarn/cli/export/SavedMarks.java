package dev.tarn.cli.export;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.SavedWrites;
import dev.tarn.protocol.BackupRuns;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FeedRewind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Judges the feeds' marks that go into a backup, as its restore will. Any thread may add. */
final class SavedMarks {
    private final List<KeptMarks> partitions = new ArrayList<>();

    synchronized void add(KeptMarks partition) {
        partitions.add(partition);
    }

    /**
     * The feeds that a restore could not take back, though the dataset knows how far they have come.
     *
     * @param isPart whether other files have further partitions
     */
    synchronized Set<String> missing(DatasetSpec dataset, boolean isPart) {
        boolean isUsable = isPart
                ? FeedRewind.agree(partitions)
                : FeedRewind.of(dataset, SavedWrites.getDefaultInstance(), partitions)
                        .isPresent();
        if (!isUsable) {
            return names(partitions, _ -> true);
        }
        // Partitions that were saved in different epochs of a feed of files leave it without marks.
        Predicate<Feed> isLost = feed -> feed.getTrust() == Feed.Trust.LOST;
        Set<String> lost = names(BackupRuns.align(partitions), isLost);
        lost.retainAll(names(partitions, isLost.negate()));
        return lost;
    }

    private static Set<String> names(List<KeptMarks> partitions, Predicate<Feed> wanted) {
        Set<String> names = new TreeSet<>();
        partitions.stream()
                .flatMap(partition -> partition.getFeedsList().stream())
                .filter(FeedRules::isNamed)
                .filter(wanted)
                .forEach(feed -> names.add(feed.getName()));
        return names;
    }
}
