package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Feed;
import dev.tarn.proto.Generation;
import dev.tarn.proto.Mark;
import dev.tarn.protocol.rules.FeedRules;
import dev.tarn.protocol.rules.Rejections;
import dev.tarn.protocol.rules.RollbackRules;

/**
 * A log that has lost its end gives those offsets out again. So each accepted loss starts a generation, and a record's
 * <em>position</em> is its offset with its generation in the higher bits. Only the log itself goes by offsets. See journal/restores.md.
 */
public final class Generations {
    /** A get has 47 bits for a position. */
    public static final int MOST = 127;

    private static final int OFFSET_BITS = 40;

    private Generations() {}

    public static long position(DatasetOrBuilder dataset, int partition, long offset) {
        int generation = dataset.getGenerationsCount();
        while (generation > 0 && dataset.getGenerations(generation - 1).getStarts(partition) > offset) {
            generation--;
        }
        return first(generation) + offset;
    }

    /** No position of the generation is lower. */
    public static long first(int generation) {
        return (long) generation << OFFSET_BITS;
    }

    /** How many losses had been accepted when it began. A repeated acceptance counts too, as does one of release 0.3.0. */
    public static int lossesBefore(DatasetOrBuilder dataset, int generation) {
        return generation == 0 || generation > dataset.getGenerationsCount()
                ? generation
                : Math.max(generation, dataset.getGenerations(generation - 1).getLossesAccepted());
    }

    /**
     * Whether the sender of the mark at this position has missed a loss, so that its write must not count. A sender of release 0.4.0 may name no
     * generation. It is judged by the marks, unless those are lost.
     */
    public static boolean outdates(DatasetOrBuilder dataset, Mark write, long position) {
        if (write.hasGeneration()) {
            return write.getGeneration() < lossesBefore(dataset, of(position));
        }
        int generation = Math.min(of(position), dataset.getGenerationsCount());
        if (generation == 0 || write.getFeed() < 0) {
            return false;
        }
        Generation own = dataset.getGenerations(generation - 1);
        return write.getFeed() < own.getLostEpochsCount() && write.getEpoch() <= own.getLostEpochs(write.getFeed());
    }

    /** That of the first record at or after the position, which may have been lost. */
    public static long offset(DatasetOrBuilder dataset, int partition, long position) {
        long offset = ownOffset(position);
        for (int later = of(position); later < dataset.getGenerationsCount(); later++) {
            offset = Math.min(offset, dataset.getGenerations(later).getStarts(partition));
        }
        return offset;
    }

    /** In the log as it was during the position's generation. */
    public static long ownOffset(long position) {
        return position & ((1L << OFFSET_BITS) - 1);
    }

    public static int of(long position) {
        return (int) (position >> OFFSET_BITS);
    }

    /** Whether the state says where the stream goes on after so many accepted losses. */
    public static boolean knowsLoss(DatasetOrBuilder dataset, int losses) {
        return losses <= dataset.getLossesAccepted() - (dataset.getLossUnmarked() ? 1 : 0);
    }

    public static void begin(ClusterStateOrBuilder state, Dataset.Builder dataset, Command marked) {
        if (dataset.getLossUnmarked() && marked.getLossMarked() == dataset.getLossesAccepted()) {
            if (marked.getGeneration().getStartsCount() != dataset.getSpec().getPartitions()) {
                throw Rejections.invalid("A generation needs a start in each partition");
            }
            Generation.Builder next = marked.getGeneration().toBuilder();
            if (States.inFormat(state, 5)) {
                next.setLossesAccepted(dataset.getLossesAccepted());
                FeedRules.noteLoss(dataset, marked, Origins.noteLoss(dataset, next.build()));
                dataset.getFeedsList()
                        .forEach(feed -> next.addLostEpochs(feed.getTrust() == Feed.Trust.LOST ? feed.getEpoch() : 0));
            }
            dataset.setLossUnmarked(false).addGenerations(next);
            if (next.getLostEpochsList().stream().anyMatch(epoch -> epoch != 0)) {
                // The operator will set those feeds by what the served version has.
                RollbackRules.retireCheckpointsOfOthers(dataset, checkpoint -> checkpoint.getRowsEndsCount() == 0);
            }
        }
    }
}
