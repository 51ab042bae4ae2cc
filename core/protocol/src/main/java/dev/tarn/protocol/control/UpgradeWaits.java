package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Region;
import dev.tarn.proto.UpgradeVote;
import dev.tarn.protocol.migrate.DoubtfulRewrites;
import dev.tarn.protocol.rules.ControlFold;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What keeps a cluster from the newest control format, in sentences that tell an operator the way on. */
public final class UpgradeWaits {
    private UpgradeWaits() {}

    /** Empty in the newest format, and in the moment before it. */
    public static List<String> of(ClusterState state) {
        return States.inFormat(state, ControlFold.FORMAT)
                ? List.of()
                : Stream.concat(
                                state.getRegionsMap().keySet().stream()
                                        .sorted()
                                        .flatMap(region -> ofRegion(state, region)),
                                ofDatasets(state).stream())
                        .distinct()
                        .toList();
    }

    /** The format that the region's active controller has voted for, or 0. */
    public static int vote(ClusterState state, String name) {
        Region region = state.getRegionsOrDefault(name, Region.getDefaultInstance());
        UpgradeVote vote = region.getProgress().getUpgrade();
        return region.getTerm() > 0 && vote.getTerm() == region.getTerm() ? vote.getFormat() : 0;
    }

    private static Stream<String> ofRegion(ClusterState state, String name) {
        if (vote(state, name) >= ControlFold.FORMAT) {
            return Stream.empty();
        }
        List<String> waits = state.getRegionsOrThrow(name).getProgress().getUpgradeWaitsList();
        return waits.isEmpty() || !States.alive(state, name)
                ? Stream.of("Region " + name + " needs an active controller that has run this release for some seconds")
                : waits.stream();
    }

    /** The conditions that no vote covers. */
    public static List<String> ofDatasets(ClusterState state) {
        List<String> waits = new ArrayList<>();
        new TreeMap<>(state.getDatasetsMap()).forEach((name, dataset) -> {
            if (DoubtfulRewrites.of(dataset).findAny().isPresent()) {
                waits.add("A kept version of " + name
                        + " rests on a push that release 0.4.0 may have rewritten without its"
                        + " dictionary. Push " + name
                        + " again. The earlier version goes at the push after that, or with"
                        + " `tarn dataset set " + name + " --retire-after 1m`");
            }
            if (!States.inFormat(state, FormatGate.LAST_RELEASES_FORMAT) && isBeingRestored(dataset)) {
                waits.add("Release 0.5.0 left a restore of " + name + " unfinished. Run `tarn abort " + name + "`");
            }
        });
        return waits;
    }

    /** Before format 6 only a restore's command could wake the feeds that it had paused. */
    private static boolean isBeingRestored(Dataset dataset) {
        return dataset.getPushesList().stream().anyMatch(push -> push.getOfRestore() && States.running(push));
    }
}
