package dev.tarn.protocol;

import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.control.FileRuns;
import java.util.List;
import java.util.Optional;

/**
 * Gives all partitions of a backup the same feeds of files. Partitions are saved one after another, so any number of runs may have passed
 * in between. A feed gets the highest of them, and is unfinished unless each partition has the mark that ends that run.
 */
public final class BackupRuns {
    private BackupRuns() {}

    public static List<KeptMarks> align(List<KeptMarks> saved) {
        List<KeptMarks.Builder> partitions =
                saved.stream().map(KeptMarks::toBuilder).toList();
        int count = saved.stream().mapToInt(KeptMarks::getFeedsCount).max().orElse(0);
        for (int index = 0; index < count; index++) {
            Optional<Feed> common = common(saved, index);
            for (KeptMarks.Builder partition : partitions) {
                if (common.isPresent() && index < partition.getFeedsCount()) {
                    partition.setFeeds(index, common.get());
                } else if (common.isPresent() && index == partition.getFeedsCount()) {
                    partition.addFeeds(common.get());
                }
            }
        }
        return partitions.stream().map(KeptMarks.Builder::build).toList();
    }

    /** Empty if a partition has another kind of feed at that index. */
    private static Optional<Feed> common(List<KeptMarks> saved, int index) {
        List<Feed> seen = saved.stream()
                .filter(kept -> index < kept.getFeedsCount())
                .map(kept -> kept.getFeeds(index))
                .filter(feed -> !feed.getName().isEmpty())
                .toList();
        Optional<Feed> latest = seen.stream().max(FileRuns.BY_PROGRESS).filter(FileRuns::isOfFiles);
        // A restore leaves a feed that its backup lacks without a run.
        if (latest.isEmpty() || seen.stream().anyMatch(feed -> !FileRuns.isOfFiles(feed) && feed.getRounds() > 0)) {
            return Optional.empty();
        }
        Feed.Builder feed = latest.get().toBuilder();
        seen.forEach(other -> feed.setTrustValue(Math.max(feed.getTrustValue(), other.getTrustValue())));
        if (seen.stream().anyMatch(other -> other.getEpoch() != feed.getEpoch())) {
            // An epoch's marks say nothing of the runs of earlier ones.
            feed.setTrust(Feed.Trust.LOST).setUnfinished(true);
        } else if (feed.hasRun() && !feed.getRun().getUnnumberedMarks()) {
            goByMarks(
                    feed,
                    saved.stream()
                            .map(kept -> position(kept, index, feed.getEpoch()))
                            .toList());
        } else {
            feed.setUnfinished(seen.size() < saved.size() || seen.stream().anyMatch(Feed::getUnfinished));
        }
        return Optional.of(feed.build());
    }

    /** A replica's control state can be ahead of its rows, or behind them. */
    private static void goByMarks(Feed.Builder feed, List<List<Long>> positions) {
        for (List<Long> position : positions) {
            if (!position.isEmpty() && position.get(0) > feed.getRun().getNumber()) {
                feed.setRun(Feed.Run.newBuilder().setNumber(position.get(0)));
            }
        }
        feed.setUnfinished(!FileRuns.haveAllOf(feed.getRun().getNumber(), positions));
        if (feed.getUnfinished()) {
            feed.getRunBuilder().clearGeneration();
        }
    }

    private static List<Long> position(KeptMarks kept, int index, long epoch) {
        return kept.getMarks().getMarksList().stream()
                .filter(mark -> mark.getFeed() == index && mark.getEpoch() == epoch && mark.getSource() == 0)
                .findAny()
                .map(Mark::getPositionList)
                .orElse(List.of());
    }
}
