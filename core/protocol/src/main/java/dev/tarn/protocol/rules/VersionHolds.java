package dev.tarn.protocol.rules;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.VersionHold;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;

/**
 * The fold's rules for versions that exports read. Neither newer versions nor age retire a held one. A restore or a rollback still
 * does, since it gives up versions that must not be served again.
 */
public final class VersionHolds {
    public static final long RENEW_MS = 10_000;
    /** The controllers end a hold that has not been renewed for so long. */
    public static final long LAPSE_MS = 120_000;

    /** Each takes room on the servers, and a reader can ask for it. */
    private static final int MOST_VERSIONS = 2;

    private static final int MOST_HOLDS = 256;

    private VersionHolds() {}

    public static boolean isHeld(DatasetOrBuilder dataset, long version) {
        return dataset.getVersionHoldsList().stream().anyMatch(hold -> hold.getVersion() == version);
    }

    static void put(ClusterState.Builder state, Dataset.Builder dataset, VersionHold asked) {
        States.requireFormat(state, 5, "Keeping a version for an export");
        List<VersionHold> holds = new ArrayList<>(dataset.getVersionHoldsList());
        holds.removeIf(hold -> hold.getId() == asked.getId() || !isKept(dataset, hold));
        if (asked.hasVersion()) {
            if (!isKept(dataset, asked)) {
                throw Rejections.conflict("Version " + asked.getVersion() + " is no longer kept");
            }
            holds.add(VersionHold.newBuilder()
                    .setId(asked.getId())
                    .setVersion(asked.getVersion())
                    .setRenewedHeartbeats(state.getHeartbeats())
                    .build());
            if (holds.size() > MOST_HOLDS
                    || holds.stream().map(VersionHold::getVersion).distinct().count() > MOST_VERSIONS) {
                throw Rejections.conflict("Too many other exports of the dataset are running");
            }
        }
        List<VersionHold> before = List.copyOf(dataset.getVersionHoldsList());
        dataset.clearVersionHolds().addAllVersionHolds(holds);
        if (before.stream().anyMatch(hold -> !isHeld(dataset, hold.getVersion()))) {
            VersionRules.evict(state, dataset);
            VersionRules.dropUnneeded(dataset);
        }
    }

    private static boolean isKept(DatasetOrBuilder dataset, VersionHold hold) {
        return dataset.getVersionsList().stream().anyMatch(version -> version.getNumber() == hold.getVersion());
    }
}
