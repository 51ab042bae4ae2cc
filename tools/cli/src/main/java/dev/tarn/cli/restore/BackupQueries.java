package dev.tarn.cli.restore;

import com.google.common.collect.Iterables;
import dev.tarn.client.Admin;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Feed;
import dev.tarn.proto.KeptMarks;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.MarkTable;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.push.feed.FeedEpoch;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;

/** Tells a dataset how far Spark's queries had come in a backup that is loaded without its marks. A checkpoint that is behind that then stops. */
public final class BackupQueries {
    private final Map<String, List<Long>> highest = new ConcurrentHashMap<>();

    /** Any thread may add. */
    void add(KeptMarks partition) {
        for (Mark mark : partition.getMarks().getMarksList()) {
            Feed feed = mark.getFeed() >= 0 && mark.getFeed() < partition.getFeedsCount()
                    ? partition.getFeeds(mark.getFeed())
                    : Feed.getDefaultInstance();
            if (feed.getName().startsWith(FeedRules.SPARK_PREFIX)
                    && mark.getEpoch() == feed.getEpoch()
                    && mark.getSource() >= 0) {
                raise(feed, mark.getPositionList());
            }
        }
        partition.getFeedsList().stream()
                .filter(feed -> feed.getPushedMarkCount() > 0)
                .forEach(feed -> raise(feed, feed.getPushedMarkList()));
    }

    /** Blocks. */
    public void noteIn(Admin admin, Dataset dataset) {
        for (String name : highest.keySet()) {
            var _ = FeedEpoch.open(admin, dataset, name, feed -> {
                List<Long> mark = raise(feed.build(), List.copyOf(feed.getPushedMarkList()));
                feed.clearPushedMark().addAllPushedMark(mark);
            });
        }
    }

    /** A position begins with a round, which means nothing in another dataset. */
    private List<Long> raise(Feed feed, List<Long> position) {
        return highest.merge(
                feed.getName(),
                position,
                BinaryOperator.maxBy(Comparator.comparing(mark -> Iterables.skip(mark, 1), MarkTable.ORDER)));
    }
}
