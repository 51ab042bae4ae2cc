package dev.tarn.protocol.control;

import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import java.util.List;

/**
 * Questions about the partitions of a dataset that may have grown. Its stream keeps the count that it was created with, and so do
 * cuts and sessions. Its rows have that count, doubled some times. Whatever has fewer partitions than the rows, be that the stream
 * or an earlier push, has the keys of partition {@code p} in its partition {@code p % count}. See journal/growth.md.
 */
public final class Partitions {
    private Partitions() {}

    /** Those that pushes write and scans read. */
    public static int count(DatasetOrBuilder dataset) {
        return dataset.getSpec().getPartitions() << dataset.getSpec().getDoublings();
    }

    /** Those that servers hold, which includes the new ones of a running growth. */
    public static int placed(DatasetOrBuilder dataset) {
        return dataset.getSpec().getPartitions() << placedDoublings(dataset);
    }

    public static int placedDoublings(DatasetOrBuilder dataset) {
        return Math.max(dataset.getSpec().getDoublings(), dataset.getGrowth().getDoublings());
    }

    /** Those that clients send their gets to. */
    public static int read(DatasetOrBuilder dataset) {
        return dataset.getSpec().getPartitions() << readDoublings(dataset);
    }

    public static int readDoublings(DatasetOrBuilder dataset) {
        return dataset.getGrowth().hasReadSinceHeartbeats()
                ? placedDoublings(dataset)
                : dataset.getSpec().getDoublings();
    }

    /** After how many doublings a partition has the keys that it must keep. One that is being split keeps all until the growth ends. */
    public static int keptDoublings(DatasetOrBuilder dataset, int partition) {
        return partition < count(dataset) ? dataset.getSpec().getDoublings() : placedDoublings(dataset);
    }

    public static int inStream(DatasetOrBuilder dataset, int partition) {
        return partition % dataset.getSpec().getPartitions();
    }

    /** Those that a push has. A growth doesn't end while one runs. */
    public static int of(DatasetOrBuilder dataset, Push push) {
        return push.hasManifest() ? push.getManifest().getPartitionsCount() : count(dataset);
    }

    /** What a cut or a manifest has for a partition. */
    public static <T> T at(List<T> byPartition, int partition) {
        return byPartition.get(partition % byPartition.size());
    }
}
