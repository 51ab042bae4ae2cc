package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;

/**
 * A log that has lost its end gives those offsets out again. So each accepted loss starts a generation, and a record's
 * <em>position</em> is its offset with its generation in the higher bits. Only the log itself goes by offsets. See journal/restores.md.
 */
public final class Generations {
    /** A get has 47 bits for a position. */
    static final int MOST = 127;

    private static final int OFFSET_BITS = 40;

    private Generations() {}

    public static long position(DatasetOrBuilder dataset, int partition, long offset) {
        int generation = dataset.getGenerationsCount();
        while (generation > 0 && dataset.getGenerations(generation - 1).getStarts(partition) > offset) {
            generation--;
        }
        return ((long) generation << OFFSET_BITS) + offset;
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

    static void begin(ClusterStateOrBuilder state, Dataset.Builder dataset, Command marked) {
        if (dataset.getLossUnmarked() && marked.getLossMarked() == dataset.getLossesAccepted()) {
            if (marked.getGeneration().getStartsCount() != dataset.getSpec().getPartitions()) {
                throw Rejections.invalid("A generation needs a start in each partition");
            }
            FeedRules.noteLoss(state, dataset, marked.getGeneration().getStartsList());
            dataset.setLossUnmarked(false).addGenerations(marked.getGeneration());
        }
    }
}
