package dev.tarn.client.route;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Region;
import dev.tarn.protocol.control.States;

/** What the control state says of one dataset in one region. */
final class Standing {
    volatile boolean drained;
    /** Whether it is healthy, and reports no partition that is unserved or lags. */
    volatile boolean keepsUp;

    volatile long allLagUntilMs = Long.MIN_VALUE;

    void update(ClusterState state, String region, long datasetId) {
        Region recorded = state.getRegionsOrDefault(region, Region.getDefaultInstance());
        drained = recorded.getDrained();
        keepsUp = States.healthy(state, region)
                && !recorded.getProgress().getBehindDatasetsList().contains(datasetId)
                && !recorded.getProgress().getLaggingDatasetsList().contains(datasetId);
    }
}
