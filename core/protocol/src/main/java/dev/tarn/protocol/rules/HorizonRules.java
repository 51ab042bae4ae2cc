package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Horizon;
import dev.tarn.proto.MoveHorizon;
import dev.tarn.protocol.control.States;

/** The fold's rules for a dataset's {@link Horizon}. A later one covers every earlier one, which is all that tokens rely on. */
public final class HorizonRules {
    /** A token names up to so many partitions' positions whatever their age, in about 1,000 characters. */
    public static final int POSITIONS_ALWAYS_NAMED = 128;

    private HorizonRules() {}

    public static long position(Horizon horizon, int partition) {
        return partition < horizon.getPositionsCount() ? horizon.getPositions(partition) : 0;
    }

    static void move(ClusterState.Builder state, long offset, MoveHorizon move) {
        States.requireFormat(state, 3, "A horizon");
        Dataset dataset = States.requireDataset(state, move.getDataset(), move.getDatasetId());
        Horizon from = dataset.getHorizon();
        if (move.getFromOffset() != from.getOffset()) {
            throw Rejections.conflict("The horizon has moved meanwhile");
        }
        if (move.getStepsCount() != dataset.getSpec().getPartitions()
                || move.getStepsList().stream().anyMatch(step -> step < 0)) {
            throw Rejections.invalid("A horizon takes one step for each partition, and none back");
        }
        Horizon.Builder to = from.toBuilder().setOffset(offset).clearPositions();
        for (int partition = 0; partition < move.getStepsCount(); partition++) {
            to.addPositions(Math.addExact(position(from, partition), move.getSteps(partition)));
        }
        state.putDatasets(move.getDataset(), dataset.toBuilder().setHorizon(to).build());
    }

    /** After an accepted loss, a position may lie beyond the stream's end. */
    static void reset(Dataset.Builder dataset, long offset) {
        if (dataset.getSpec().getPartitions() > POSITIONS_ALWAYS_NAMED) {
            dataset.setHorizon(Horizon.newBuilder().setOffset(offset).setResetOffset(offset));
        }
    }
}
