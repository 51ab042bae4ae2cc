package dev.tarn.client;

import java.util.List;

/**
 * The result of comparing all live replicas of a version.
 *
 * @param keys the keys in the version, by the count of each partition's majority
 * @param compared how many replicas gave a digest
 * @param differing replicas whose contents differ from their partition's majority, or all of them if there is none
 * @param unchecked replicas that gave no digest
 * @param down the servers whose replicas were left out, because they count as down
 */
public record VerifyReport(
        long version, long keys, int compared, List<Finding> differing, List<Finding> unchecked, List<String> down) {
    public record Finding(int partition, String server, String detail) {}

    /** Whether every live replica was compared, and none differs. */
    public boolean clean() {
        return differing.isEmpty() && unchecked.isEmpty();
    }
}
