package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.LeftFeeds;
import dev.tarn.proto.Resends;
import dev.tarn.proto.SentFeed;
import dev.tarn.protocol.control.FileRuns;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Says which feeds have sent anything to a dataset, also after it was deleted. A dataset that is made anew from its backup awaits those, since
 * the backup lacks the feeds that began later.
 */
public final class SentFeeds {
    /** For all deleted datasets together. */
    private static final int MOST_BYTES = 128 << 10;

    private SentFeeds() {}

    /**
     * Those of a backup's dataset, and of the datasets with the target's name that were made anew and deleted since. Empty if the cluster
     * can't tell, as for a dataset of another cluster.
     */
    public static Optional<List<SentFeed>> since(ClusterStateOrBuilder state, long source, String target) {
        List<Long> retired = state.getRetiredIdsList();
        int deletedAs = retired.indexOf(source);
        List<LeftFeeds> successors = state.getLeftFeedsList().stream()
                .filter(left -> deletedAs >= 0
                        && left.getDatasetName().equals(target)
                        && retired.indexOf(left.getDatasetId()) > deletedAs)
                .toList();
        return of(state, source)
                .filter(unused -> successors.stream().allMatch(left -> left.getFeedsCount() > 0))
                .map(own -> {
                    Map<String, SentFeed> latest = new LinkedHashMap<>();
                    own.forEach(feed -> latest.put(feed.getName(), feed));
                    successors.forEach(left -> left.getFeedsList()
                            .forEach(feed -> latest.merge(feed.getName(), feed, SentFeeds::further)));
                    return List.copyOf(latest.values());
                });
    }

    private static SentFeed further(SentFeed earlier, SentFeed later) {
        return earlier.getRecord().getNumber() > later.getRecord().getNumber() ? earlier : later;
    }

    private static Optional<List<SentFeed>> of(ClusterStateOrBuilder state, long datasetId) {
        Optional<Dataset> present = state.getDatasetsMap().values().stream()
                .filter(dataset -> dataset.getId() == datasetId)
                .findAny();
        if (present.isPresent()) {
            return present.map(SentFeeds::of);
        }
        Optional<LeftFeeds> left = state.getLeftFeedsList().stream()
                .filter(entry -> entry.getDatasetId() == datasetId)
                .findAny();
        if (left.isPresent()) {
            return left.map(LeftFeeds::getFeedsList).filter(feeds -> !feeds.isEmpty());
        }
        return state.getRetiredIdsList().contains(datasetId) ? Optional.of(List.of()) : Optional.empty();
    }

    private static List<SentFeed> of(DatasetOrBuilder dataset) {
        return ResendRules.ownFeeds(dataset).getFeedsList().stream()
                .map(awaited -> describe(dataset.getFeeds(awaited.getFeed()), awaited))
                .toList();
    }

    private static SentFeed describe(Feed feed, Resends.Awaited awaited) {
        SentFeed.Builder sent = SentFeed.newBuilder()
                .setName(feed.getName())
                .setSource(feed.getSource().isEmpty() ? awaited.getSource() : feed.getSource())
                .setOfFiles(FileRuns.isOfFiles(feed) || awaited.hasRun() || awaited.getUntilTold());
        return (awaited.hasRecord() ? sent.setRecord(awaited.getRecord()) : sent).build();
    }

    /** As the dataset is deleted. The oldest entries give up their feeds to make room. */
    static void keep(ClusterState.Builder state, Dataset deleted) {
        List<SentFeed> feeds = of(deleted);
        if (feeds.isEmpty()) {
            return;
        }
        state.addLeftFeedsBuilder()
                .setDatasetId(deleted.getId())
                .setDatasetName(deleted.getSpec().getName())
                .addAllFeeds(feeds);
        long bytes = 0;
        for (int index = state.getLeftFeedsCount() - 1; index >= 0; index--) {
            bytes += state.getLeftFeeds(index).getSerializedSize();
            if (bytes > MOST_BYTES) {
                state.getLeftFeedsBuilder(index).clearFeeds();
            }
        }
    }
}
