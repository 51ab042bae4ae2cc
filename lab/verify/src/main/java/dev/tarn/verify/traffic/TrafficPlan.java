package dev.tarn.verify.traffic;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * One recorder's share of the traffic on a dataset.
 *
 * @param recorder from 0 to {@code recorders - 1}. It writes only the keys that leave this remainder.
 * @param keys how many keys are pushed and overwritten, the same for all recorders. Write-once keys lie above them.
 * @param readsPerSecond batch-gets, over all its regions
 */
public record TrafficPlan(
        String dataset,
        int recorder,
        int recorders,
        int keys,
        int keysPerRead,
        double readsPerSecond,
        double writesPerSecond) {

    public TrafficPlan {
        checkArgument(recorder >= 0 && recorder < recorders, "No recorder %s among %s", recorder, recorders);
        checkArgument(keys >= recorders && keysPerRead > 0, "Too few keys");
    }

    /** For the only recorder. */
    public static TrafficPlan alone(String dataset, int keys, double readsPerSecond, double writesPerSecond) {
        return new TrafficPlan(dataset, 0, 1, keys, 8, readsPerSecond, writesPerSecond);
    }
}
