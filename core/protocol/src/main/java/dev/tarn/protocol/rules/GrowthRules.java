package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.ClusterStateOrBuilder;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Growth;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.States;

/**
 * The rules for giving a dataset's rows more partitions. First servers build the new ones from the log, while the old ones answer for all
 * keys. Then reads move over. Once nobody can still be asking the old ones for the keys that have moved, the growth ends.
 */
public final class GrowthRules {
    /** Embedded readers have this long to copy the new partitions, unless the dataset retires its versions sooner or later. */
    private static final long OVERLAP_MS = 600_000;

    private GrowthRules() {}

    static void begin(ClusterState.Builder state, Dataset.Builder dataset, int partitions) {
        States.requireFormat(state, 4, "Growing a dataset");
        String name = dataset.getSpec().getName();
        int count = Partitions.count(dataset);
        if (partitions == Partitions.placed(dataset)) {
            return;
        }
        if (partitions == Partitions.read(dataset)) {
            dataset.clearGrowth();
            dataset.build()
                    .getPlacementsMap()
                    .forEach((region, placed) -> dataset.putPlacements(
                            region,
                            placed.toBuilder()
                                    .clearPartitions()
                                    .addAllPartitions(placed.getPartitionsList().stream()
                                            .limit(count)
                                            .toList())
                                    .build()));
            return;
        }
        if (dataset.hasGrowth()) {
            throw Rejections.conflict("Dataset " + name + " is still growing to " + Partitions.placed(dataset)
                    + " partitions. Wait for the end of that");
        }
        if (partitions < count || partitions % count != 0 || Integer.bitCount(partitions / count) != 1) {
            throw Rejections.invalid(
                    "Dataset " + name + " has " + count + " partitions, and can only double them, as to " + 2 * count
                            + " or " + 4 * count + ", not " + partitions);
        }
        if (dataset.hasLogFault() || States.lossReported(state, dataset.getId())) {
            throw Rejections.conflict(
                    "New partitions are built from the log, and that of " + name + " is at fault. See `tarn status`");
        }
        int doublings =
                Integer.numberOfTrailingZeros(partitions / dataset.getSpec().getPartitions());
        check(dataset.getSpec(), doublings);
        // A new partition starts with all the rows of the one that it comes from.
        long bytes = States.storedPushes(dataset).stream()
                .mapToLong(push -> States.bytes(push.getManifest()) / Partitions.of(dataset, push))
                .sum();
        PushRules.checkRoom(state, dataset, "The growth", bytes * (partitions - count));
        dataset.setGrowth(Growth.newBuilder()
                .setId(dataset.getId() + state.getNextOffset())
                .setDoublings(doublings));
    }

    static void check(DatasetSpec spec, int doublings) {
        Limits.check(
                "The number of times that a dataset's partitions are doubled",
                Integer.toUnsignedLong(doublings),
                Limits.DOUBLINGS);
        Limits.check("The number of partitions", (long) spec.getPartitions() << doublings, Limits.PARTITIONS);
    }

    public static boolean mayAdvance(ClusterStateOrBuilder state, DatasetOrBuilder dataset) {
        Growth growth = dataset.getGrowth();
        if (!dataset.hasGrowth() || !States.readyToActivate(state, growth.getId())) {
            return false;
        }
        long readMs = (state.getHeartbeats() - growth.getReadSinceHeartbeats())
                * States.HEARTBEAT_MS
                / state.getRegionsCount();
        long overlapMs = dataset.getSpec().getRetireMs() > 0 ? dataset.getSpec().getRetireMs() : OVERLAP_MS;
        return !growth.hasReadSinceHeartbeats()
                || (readMs >= overlapMs && dataset.getPushesList().stream().noneMatch(States::running));
    }

    static void advance(ClusterState.Builder state, Dataset.Builder dataset, Growth from) {
        if (!dataset.getGrowth().equals(from) || !mayAdvance(state, dataset)) {
            return;
        }
        if (from.hasReadSinceHeartbeats()) {
            dataset.clearGrowth().getSpecBuilder().setDoublings(from.getDoublings());
        } else {
            dataset.getGrowthBuilder().setReadSinceHeartbeats(state.getHeartbeats());
        }
    }
}
